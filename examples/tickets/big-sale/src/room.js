// One of a sale's waiting rooms. It gives each buyer a place in its line, and passes the board's updates on.
//
// An update names the last place that may buy, so all sockets get the same text and nothing is kept for each.

import { DurableObject } from "cloudflare:workers";

/** @typedef {import("./board.js").Update & { sequence: number }} Frame `sequence` counts this room's updates. */

/** @extends {DurableObject<SaleEnv>} */
export class Room extends DurableObject {
  #sql = this.ctx.storage.sql;

  /**
   * @param {DurableObjectState} ctx
   * @param {SaleEnv} env
   */
  constructor(ctx, env) {
    super(ctx, env);
    this.#sql.exec("CREATE TABLE IF NOT EXISTS line (place INTEGER PRIMARY KEY, buyer TEXT NOT NULL UNIQUE)");
    ctx.setWebSocketAutoResponse(new WebSocketRequestResponsePair("ping", "pong"));
  }

  /**
   * A buyer who comes back has the same place, and starts from the latest update.
   * @param {Request} request
   */
  fetch(request) {
    const query = new URL(request.url).searchParams;
    const buyer = query.get("buyer") ?? "";
    const place = this.#placeOf(buyer) ?? this.#sql.exec("INSERT INTO line (buyer) VALUES (?) RETURNING place", buyer).one().place;
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    const latest = this.#latest();
    server.send(JSON.stringify({ room: Number(query.get("room")), place, sequence: latest?.sequence ?? 0 }));
    if (latest) server.send(JSON.stringify(latest));
    return new Response(null, { status: 101, webSocket: client });
  }

  /** @param {import("./board.js").Update} update */
  tell(update) {
    const latest = this.#latest();
    if (latest && latest.number >= update.number) return;
    const frame = { sequence: (latest?.sequence ?? 0) + 1, ...update };
    this.ctx.storage.kv.put("latest", frame);
    const text = JSON.stringify(frame);
    for (const socket of this.ctx.getWebSockets()) {
      try {
        socket.send(text);
      } catch {
        // It is closing.
      }
    }
  }

  /** @param {string} buyer */
  standing(buyer) {
    const place = this.#placeOf(buyer);
    return { place, isAdmitted: place !== null && place <= (this.#latest()?.admitted ?? 0) };
  }

  /** @param {WebSocket} socket */
  webSocketMessage(socket) {
    socket.close(1008, "a waiting room takes only pings");
  }

  /** @param {WebSocket} socket */
  webSocketClose(socket) {
    socket.close();
  }

  /** @param {string} buyer */
  #placeOf(buyer) {
    const [row] = this.#sql.exec("SELECT place FROM line WHERE buyer = ?", buyer).toArray();
    return row ? Number(row.place) : null;
  }

  /** @returns {Frame | undefined} */
  #latest() {
    return this.ctx.storage.kv.get("latest");
  }
}
