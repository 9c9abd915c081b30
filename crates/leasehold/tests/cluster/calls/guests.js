// /NAME/KIND joins the hall NAME with a socket of some kind, or with no upgrade calls its method KIND. A number for that may follow.

import { DurableObject } from "cloudflare:workers";

export class Hall extends DurableObject {
  life = crypto.randomUUID();
  atBirth = this.ctx.getWebSockets().length;
  born = this.env.BIRTH_MS && this.ctx.blockConcurrencyWhile(() => scheduler.wait(this.env.BIRTH_MS));
  limited = this.env.TIMEOUT_MS && this.ctx.setHibernatableWebSocketEventTimeout(this.env.TIMEOUT_MS);

  count(name) {
    const count = (this.ctx.storage.kv.get(name) ?? 0) + 1;
    this.ctx.storage.kv.put(name, count);
    return count;
  }

  fetch(request) {
    const kind = request.url.split("/").pop();
    if (kind === "facet") return this.ctx.facets.get("side", () => ({ class: this.ctx.exports.Hall })).fetch("http://side/seat", request);
    const [client, server] = Object.values(new WebSocketPair());
    if (kind === "plain") server.accept();
    else this.ctx.acceptWebSocket(server, kind === "tagged" ? [..."0123456789"] : ["all", kind]);
    this.ctx.setWebSocketAutoResponse(new WebSocketRequestResponsePair("ping", '"pong"'));
    server.serializeAttachment({ heard: 0, odd: new Map([[new Date(5), [1n, new Uint8Array([7])]]]) });
    if (kind === "growing") server.serializeAttachment(Array(100).fill({ filter: "x".repeat(300) }));
    if (kind !== "unwritten") this.count("joins");
    return new Response(null, { status: 101, webSocket: client, headers: { "a-first": "1", "z-last": "2" } });
  }

  async webSocketMessage(socket, message) {
    if (message === "hang") return socket.send("null"), scheduler.wait(600_000);
    if (message === "later") return socket.send("null"), void setTimeout(() => socket.send("null"), 600_000);
    if (message === "huge") return socket.send(new Uint8Array(65 << 20)), socket.send("null");
    if (message === "pay") return socket.send("null"), await scheduler.wait(3000), socket.send('"paid"');
    if (message === "flood") return this.flood(socket);
    const { heard, odd } = socket.deserializeAttachment();
    socket.serializeAttachment({ heard: heard + 1, odd });
    if (message === "slowly") await this.env.HALLS.getByName("neighbour").pause();
    const [[date, [big, bytes]]] = odd;
    const pinged = this.ctx.getWebSocketAutoResponseTimestamp(socket);
    socket.send(JSON.stringify({ ...this.about(), heard, odd: `${date.getTime()} ${big + 1n} ${bytes.at(0)}`, tags: this.ctx.getTags(socket), pinged }));
  }

  async flood(socket) {
    for (let frame = 0; frame < 100; frame++) {
      await scheduler.wait(10);
      socket.send(JSON.stringify([this.count("sent"), "x".repeat(1000)]));
    }
  }

  async webSocketClose(socket, code) {
    const kind = this.ctx.getTags(socket)[1];
    if (kind === "lingering") {
      for (const other of this.ctx.getWebSockets("seat")) other.send('"leaving"');
      await scheduler.wait(7000);
    }
    this.ctx.storage.kv.put("closes", [...this.about().closes, [kind, code]]);
  }

  pause() {
    return scheduler.wait(50);
  }

  about() {
    const { kv } = this.ctx.storage;
    const sockets = this.ctx.getWebSockets("all").map((socket) => this.ctx.getTags(socket)[1]);
    return { version: this.env.VERSION, life: this.life, atBirth: this.atBirth, sockets, joins: kv.get("joins"), sent: kv.get("sent"), closes: kv.get("closes") ?? [] };
  }

  edit(size) {
    const number = this.count("sent");
    for (const socket of this.ctx.getWebSockets()) socket.send(`${number}`.padEnd(size));
  }

  async announceAfter(ms) {
    await scheduler.wait(ms);
    setTimeout(() => this.announce(), 200);
  }

  announce() {
    for (const socket of this.ctx.getWebSockets()) socket.send('"news"');
  }
}

function relay({ webSocket: far }) {
  const [client, near] = Object.values(new WebSocketPair());
  for (const [from, to] of [[near, far], [far, near]]) {
    from.accept();
    from.addEventListener("message", ({ data }) => to.send(data));
  }
  far.addEventListener("close", ({ code, reason }) => near.close(code, reason));
  return new Response(null, { status: 101, webSocket: client });
}

function compute(rounds) {
  let sum = 0;
  for (let left = rounds; left > 0; left -= 1e6) for (let i = 0; i < 1e6; i++) sum = (Math.imul(sum, 31) + i) | 0;
  return sum;
}

export default {
  async fetch(request, env) {
    const [, name, kind, number] = new URL(request.url).pathname.split("/");
    const hall = env.HALLS.getByName(name);
    if (kind === "compute") return Response.json(compute(Number(number)));
    if (kind === "relayed") return relay(await hall.fetch(request));
    if (kind === "relayedFurther") return relay(await env.SELF.fetch(`http://halls/${name}/seat`, request));
    if (kind === "headers") return Response.json([...(await hall.fetch(request.url, { headers: { upgrade: "websocket" } })).headers]);
    return request.headers.has("upgrade") ? hall.fetch(request) : Response.json((await hall[kind](Number(number))) ?? null);
  },
};
