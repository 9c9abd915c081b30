// One part of a hall. Each is a seat map of its own, so that a sale's writes don't all wait for one thread.

import { SeatMap } from "../../src/seat-map.js";

export class Block extends SeatMap {
  #counted = { version: 0, taken: 0 };

  /** How many seats are held or sold, at which version of the ledger. */
  count() {
    const { sql } = this.ctx.storage;
    const version = Number(sql.exec("SELECT max(version) AS last FROM ledger").one().last);
    if (version !== this.#counted.version) {
      this.#counted = { version, taken: Number(sql.exec("SELECT count(*) AS taken FROM seats").one().taken) };
    }
    return this.#counted;
  }
}
