// Uses a known amount of each thing that is counted.

import { DurableObject } from "cloudflare:workers";

export class Box extends DurableObject {
  fill(count) {
    for (let key = 0; key < count; key++) this.ctx.storage.kv.put(`${key}`, "x".repeat(100_000));
  }
  trim(count) {
    for (let key = 0; key < count; key++) this.ctx.storage.kv.delete(`${key}`);
  }
  count() {
    return [...this.ctx.storage.kv.list()].length;
  }
  note() {
    this.ctx.storage.kv.put("note", Math.random());
  }
  async startOver() {
    await this.ctx.storage.deleteAll();
    this.note();
  }
  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }
  webSocketMessage(socket) {
    socket.send(JSON.stringify("x".repeat(50_000)));
  }
}

const actions = {
  box: (env, name, method, count) => env.BOX.getByName(name)[method](Number(count)),
  send: async (_, address) => (await fetch(`http://${address}/`, { method: "POST", body: "x".repeat(70_000) })).status,
  put: (env, count, bytes) => Promise.all(Array.from({ length: count }, (_, key) => env.KV.put(`${bytes}-${key}`, "x".repeat(bytes)))),
  delete: (env, count, bytes) => Promise.all(Array.from({ length: count }, (_, key) => env.KV.delete(`${bytes}-${key}`))),
  async page(env) {
    await env.BOX.getByName("page").count();
    await env.KV.get("a");
    await env.KV.get("b");
    return "x".repeat(998);
  },
};

export default {
  async fetch(request, env) {
    if (request.headers.has("upgrade")) return env.BOX.getByName("socket").fetch(request);
    const [, action, ...rest] = new URL(request.url).pathname.split("/");
    try {
      return Response.json((await actions[action](env, ...rest)) ?? null);
    } catch (error) {
      return new Response(`${error}`, { status: 500 });
    }
  },
};
