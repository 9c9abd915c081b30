// /NAME/WAY/N joins the stage NAME as its listener N, or with no upgrade calls the method WAY with that number.

import { DurableObject } from "cloudflare:workers";

export class Stage extends DurableObject {
  life = crypto.randomUUID();

  fetch(request) {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server, [request.url.split("/").pop()]);
    this.ctx.setWebSocketAutoResponse(new WebSocketRequestResponsePair("ping", "pong"));
    server.send("welcome");
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(_, message) {
    for (const socket of this.ctx.getWebSockets()) socket.send(message);
  }

  webSocketClose(socket, code) {
    socket.close();
    this.ctx.storage.kv.put("closes", [...this.about().closes, code]);
  }

  about() {
    return { life: this.life, sockets: this.ctx.getWebSockets().length, closes: this.ctx.storage.kv.get("closes") ?? [] };
  }

  announce(size) {
    const number = (this.ctx.storage.kv.get("sent") ?? 0) + 1;
    this.ctx.storage.kv.put("sent", number);
    const text = `${number}`.padEnd(size);
    for (const socket of this.ctx.getWebSockets()) socket.send(text);
    return number;
  }

  /** Sends in every manner, and gives what each listener must hear, with no padding. */
  async improvise(seed) {
    const random = (below) => ((seed = (Math.imul(seed, 1103515245) + 12345) >>> 0) >>> 8) % below;
    const [sockets, sent, buffer] = [this.ctx.getWebSockets(), {}, new Uint8Array(8)];
    const send = (socket, message, heard) => (socket.send(message), (sent[this.ctx.getTags(socket)] ??= []).push(heard));
    for (let step = 0; step < 150; step++) {
      const some = sockets.filter(() => random(8) > 0).sort(() => random(3) - 1);
      const [one, text] = [sockets[random(sockets.length)], `é${step}`];
      const padded = text.padEnd([0, 0, 0, 600, 70_000][random(5)]);
      const ways = [
        () => some.forEach((it) => send(it, padded, text)),
        () => some.forEach((it, at) => (send(it, text, text), send(it, `${at}`, `${at}`), send(it, padded, text))),
        () => some.forEach((it, at) => send(it, buffer.fill(65 + ((step + (at >> 2)) % 26)).subarray(1, 3), `bytes ${String.fromCharCode(buffer[0]).repeat(2)}`)),
        () => some.forEach((it) => send(it, "", "")),
        () => send(one, padded, text),
        () => send(one, step, `${step}`),
        () => send(one, "", ""),
      ];
      ways[random(ways.length)]();
      if (random(4) === 0) this.ctx.storage.kv.put("step", step);
      if (random(2) === 0) await (random(3) ? null : scheduler.wait(random(3)));
    }
    return sent;
  }

  end() {
    for (const socket of this.ctx.getWebSockets()) {
      socket.send("goodbye");
      socket.close(4000, "over");
    }
  }

  abort() {
    this.ctx.abort();
  }
}

/** It passes on the headers that it got, and shouts what the client says. */
function relay({ webSocket: far, headers }) {
  const [client, near] = Object.values(new WebSocketPair());
  for (const [from, to] of [[near, far], [far, near]]) {
    from.binaryType = "arraybuffer";
    from.accept();
    from.addEventListener("message", ({ data }) => to.send(from === near ? data.toUpperCase() : data));
  }
  far.addEventListener("close", ({ code, reason }) => near.close(code, reason));
  return new Response(null, { status: 101, webSocket: client, headers });
}

export default {
  async fetch(request, env, ctx) {
    const [, name, way, number] = new URL(request.url).pathname.split("/");
    const [stage, plain] = [env.STAGES.getByName(name), `http://stages/${name}/plain/${number}`];
    if (!request.headers.has("upgrade")) return Response.json((await stage[way](Number(number))) ?? null);
    if (way === "relayed") return relay(await stage.fetch(request));
    if (way === "looped") return relay(await ctx.exports.default.fetch(plain, request));
    if (way === "late") return stage.fetch(request).then((it) => scheduler.wait(50).then(() => new Response(null, it)));
    return stage.fetch(request);
  },
};
