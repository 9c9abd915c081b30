// /NAME joins the lobby NAME, and /NAME/METHOD calls it. The lobby "notes" keeps what the others tell it.

import { onHibernate } from "cloudflare:durable-objects";
import { DurableObject } from "cloudflare:workers";

export class Lobby extends DurableObject {
  count = this.ctx.storage.kv.get("count") ?? 0;

  constructor(ctx, env) {
    super(ctx, env);
    if (ctx.id.name.startsWith("hooked")) this[onHibernate] = (info) => this.#save(info);
  }

  async #save({ reason }) {
    const { count } = this;
    if (this.ctx.id.name.endsWith("slow")) await this.#tell("saving").then(() => scheduler.wait(3000));
    if (this.ctx.id.name.endsWith("brief")) await this.#tell("saving").then(() => scheduler.wait(500));
    if (this.ctx.id.name.endsWith("called")) await this.#tell("saving").then(() => this.env.LOBBIES.getByName(this.ctx.id.name).note("back"));
    if (this.ctx.id.name.includes("pair")) await this.#partner().notes().then(() => scheduler.wait(300));
    await this.ctx.storage.put({ count, reason });
  }

  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    if (this.ctx.id.name === "plain") {
      server.accept({ allowHalfOpen: true });
      server.addEventListener("message", ({ data }) => this.webSocketMessage(server, data));
      server.addEventListener("close", () => this.webSocketClose());
    } else this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket, message) {
    if (message === "chatter") return scheduler.wait(300);
    if (message === "kick") return socket.close(4000);
    if (message === "work") this.ctx.waitUntil(scheduler.wait(5000));
    if (message === "edit") setTimeout(() => this.#tell("saved"), 4000);
    if (message === "offer") this.ctx.waitUntil(new Promise((resolve) => (this.agree = resolve)).then(() => this.#tell("sold")));
    if (message === "agree") this.agree?.();
    if (message === "tick") setInterval(() => {}, 1000);
    if (message === "dismiss") this.ctx.waitUntil(scheduler.wait(4000).then(() => socket.close(4000)));
    if (message === "flood") this.isFlooded = true;
    socket.send(JSON.stringify(this.add()));
    for (let left = message === "flood" ? 40 : 0; left > 0; left--) socket.send(new Uint8Array(1e6));
  }

  async webSocketClose() {
    if (this.isFlooded) await scheduler.wait(2500);
    await this.#tell("left");
  }

  /** Calls a lobby in each of the first runs of its hook. */
  interrupt(name = "hooked-slow", runs = 1) {
    const call = async () => {
      for (let run = 0; run < runs; run++) {
        while ((await this.env.LOBBIES.getByName("notes").notes()).length === run) await scheduler.wait(100);
        await this.env.LOBBIES.getByName(name).add();
      }
    };
    this.ctx.waitUntil(call());
    return null;
  }

  interruptTwice() {
    return this.interrupt("hooked-brief", 2);
  }

  #partner() {
    return this.env.LOBBIES.getByName(this.ctx.id.name === "hooked-pair-a" ? "hooked-pair-b" : "hooked-pair-a");
  }

  /** Leaves its facet's answer unread. The answer is kept, so that no collection ends the facet's request. */
  async glance() {
    this.unread = await this.ctx.facets.get("page", () => ({ class: this.ctx.exports.Page })).fetch("http://page/");
    return this.unread.status;
  }

  #tell(text) {
    return this.env.LOBBIES.getByName("notes").note(text);
  }

  add() {
    return [++this.count, this.ctx.storage.kv.get("reason") ?? null];
  }

  version() {
    return this.env.VERSION;
  }

  note(text) {
    this.ctx.storage.kv.put("notes", [...this.notes(), text]);
  }

  notes() {
    return this.ctx.storage.kv.get("notes") ?? [];
  }
}

export class Page extends DurableObject {
  fetch() {
    return new Response("hello");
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
