// A chat room on hibernating WebSockets. It saves each message and then tells every member.

import { DurableObject } from "cloudflare:workers";

const LEDGER_PAGE = 5_000;

/** @typedef {{ ROOMS: DurableObjectNamespace<Room> }} Bindings */

/** @extends {DurableObject<Bindings>} */
export class Room extends DurableObject {
  #sql = this.ctx.storage.sql;

  /**
   * @param {DurableObjectState} ctx
   * @param {Bindings} env
   */
  constructor(ctx, env) {
    super(ctx, env);
    this.#sql.exec("CREATE TABLE IF NOT EXISTS messages (version INTEGER PRIMARY KEY, key INTEGER, text TEXT)");
  }

  /** @param {Request} request */
  fetch(request) {
    const after = new URL(request.url).searchParams.get("after");
    if (after !== null) {
      const query = "SELECT version, key FROM messages WHERE version > ? ORDER BY version LIMIT ?";
      const entries = this.#sql.exec(query, Number(after), LEDGER_PAGE).toArray();
      return Response.json({ version: this.#latest().version, entries });
    }
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  /**
   * A frame with text says something. One without asks for the latest message.
   * @param {WebSocket} socket
   * @param {string | ArrayBuffer} frame
   */
  webSocketMessage(socket, frame) {
    const { key, text } = JSON.parse(String(frame));
    if (text) this.#sql.exec("INSERT INTO messages VALUES (NULL, ?, ?)", key, text);
    const answer = JSON.stringify({ answers: key, ...this.#latest() });
    for (const member of text ? this.ctx.getWebSockets() : [socket]) {
      if (member.readyState === WebSocket.OPEN) member.send(answer);
    }
  }

  webSocketClose() {}

  #latest() {
    return this.#sql.exec("SELECT * FROM messages ORDER BY version DESC LIMIT 1").toArray()[0] ?? { version: 0, key: 0 };
  }
}

/** @type {ExportedHandler<Bindings>} */
export default {
  fetch(request, env) {
    const [, kind, name] = new URL(request.url).pathname.split("/");
    return kind === "health" ? new Response("ok") : env.ROOMS.getByName(name).fetch(request);
  },
};
