// /NAME joins the lobby NAME, and /NAME/METHOD calls it. The lobby "notes" keeps what the others tell it.

import { onHibernate } from "cloudflare:durable-objects";
import { DurableObject } from "cloudflare:workers";

export class Lobby extends DurableObject {
  count = this.ctx.storage.kv.get("count") ?? 0;

  constructor(ctx, env) {
    super(ctx, env);
    if (ctx.id.name.startsWith("hooked")) this[onHibernate] = ({ reason }) => ctx.storage.put({ count: this.count, reason });
  }

  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket, message) {
    if (message === "work") this.ctx.waitUntil(scheduler.wait(5000));
    if (message === "edit") setTimeout(() => this.#tell("saved"), 4000);
    socket.send(JSON.stringify(this.add()));
  }

  webSocketClose() {
    return this.#tell("left");
  }

  #tell(text) {
    return this.env.LOBBIES.getByName("notes").note(text);
  }

  add() {
    return [++this.count, this.ctx.storage.kv.get("reason") ?? null];
  }

  note(text) {
    this.ctx.storage.kv.put("notes", [...this.notes(), text]);
  }

  notes() {
    return this.ctx.storage.kv.get("notes") ?? [];
  }
}

export default {
  async fetch(request, env) {
    const [, name, method] = new URL(request.url).pathname.split("/");
    if (name === "version") return Response.json(env.VERSION);
    const lobby = env.LOBBIES.getByName(name);
    return method ? Response.json(await lobby[method]()) : lobby.fetch(request);
  },
};
