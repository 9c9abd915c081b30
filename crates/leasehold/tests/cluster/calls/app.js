// /NAME/METHOD/ARGUMENT calls a method of the room NAME, and /NAME/socket joins it.

import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

const UPGRADE = { headers: { upgrade: "websocket" } };
const times = (count, make) => Array.from({ length: count }, (_, i) => make(i));

export class Room extends DurableObject {
  life = crypto.randomUUID();

  fetch(request) {
    const [, number, encoding] = request.url.match(/^http:\/\/room\/(\d+)\/(.*)/) ?? [];
    if (number) return Response.json(this.next(Number(number)), { headers: encoding ? { "content-encoding": encoding } : {} });
    if (request.url === "http://room/sink") return request.text().then((text) => new Response(text));
    if (request.url === "http://room/source") {
      const { readable, writable } = new IdentityTransformStream();
      void scheduler.wait(100).then(() => new Response("piped").body.pipeTo(writable));
      return new Response(readable);
    }
    if (!request.headers.has("upgrade")) return new Response("here");
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket) {
    socket.send(JSON.stringify(this.about()));
  }

  about() {
    const { name, jurisdiction } = this.ctx.id;
    return { name, jurisdiction, life: this.life, sockets: this.ctx.getWebSockets().length };
  }

  announce(text) {
    for (const socket of this.ctx.getWebSockets()) socket.send(text);
  }

  // Calls other rooms through stubs that it makes and drops.
  async visit(count) {
    for (let i = 0; i < count; i++) {
      await this.env.ROOMS.getByName(`visited ${i % 3}`).about();
      await (await this.env.ROOMS.getByName(`visited ${i % 3}`).fetch("http://room/")).text();
      // One with a signal can't take the lasting connection.
      await (await this.env.ROOMS.getByName(`visited ${i % 3}`).fetch("http://room/", { signal: new AbortController().signal })).text();
    }
    return count;
  }

  async visitWithTimeouts(count) {
    for (let i = 0; i < count; i++) {
      this.ctx.setHibernatableWebSocketEventTimeout([5000, 5000, 0, 604_000_000][i % 4]);
      await this.visit(1);
    }
  }

  keep(stubs) {
    this.kept = stubs;
  }

  async useKept() {
    const [room, badge] = this.kept;
    const { webSocket } = await room.fetch("http://room/", UPGRADE);
    webSocket.accept();
    return [(await room.about()).name, await badge.holder()];
  }

  // Accepts only the number after the last.
  next(number) {
    const last = this.ctx.storage.kv.get("last") ?? 0;
    if (number !== last + 1) throw new Error(`${number} came after ${last}`);
    this.ctx.storage.kv.put("last", number);
    return number;
  }
}

export class Badge extends WorkerEntrypoint {
  holder() {
    return this.ctx.props.holder;
  }

  async nameOf(room) {
    return (await room.about()).name;
  }
}

const scripts = {
  callNothing: () => null,
  give: (room, _, env, ctx) =>
    room.keep([env.ROOMS.getByName(`${room.name}'s friend`), ctx.exports.Badge({ props: { holder: room.name } })]),
  async share(room, pauseMs, _, ctx) {
    const both = async () => [(await room.about()).name, await ctx.exports.Badge.nameOf(room)];
    const names = [await both(), await both()];
    await scheduler.wait(pauseMs);
    return [...names, await both(), await both()].flat();
  },
  // It is quick, since a process that stalls is replaced whole.
  exhaustHeap() {
    for (const all = [], block = Array.from({ length: 1e5 }, () => 0.5); ; ) all.push(block.slice());
  },
  burst: (room, after) => Promise.all(times(40, (i) => room.next(after + 1 + i))).then((all) => all.pop()),
  // RPCs, fetches whose responses are packed, and fetches whose responses must be collected.
  mixedBurst(room, after) {
    const call = (n) => (n % 3 ? room.fetch(`http://room/${n}/${n % 3 > 1 ? "gzip" : ""}`).then((it) => it.json()) : room.next(n));
    return Promise.all(times(40, (i) => call(after + 1 + i))).then((all) => all.pop());
  },
  async pipe(room) {
    const { body } = await room.fetch("http://room/source");
    return (await room.fetch("http://room/sink", { method: "POST", body })).text();
  },
  inEurope: (room, _, env) => env.ROOMS.jurisdiction("eu").getByName(room.name).about(),
};

export default {
  async fetch(request, env, ctx) {
    const [, name, method, argument] = new URL(request.url).pathname.split("/");
    const room = env.ROOMS.getByName(name);
    if (method === "socket") return room.fetch(request);
    const value = argument && JSON.parse(argument);
    try {
      return Response.json((await (scripts[method] ? scripts[method](room, value, env, ctx) : room[method](value))) ?? null);
    } catch (error) {
      return Response.json({ ...error, message: error.message }, { status: 500 });
    }
  },
};
