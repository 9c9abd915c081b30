// One for each sale. It keeps the terms, counts the free seats, and tells the waiting rooms.
// Buyers' writes never pass through it.

import { DurableObject } from "cloudflare:workers";

/**
 * @typedef {object} Terms They never change.
 * @property {string} sale
 * @property {number} blocks
 * @property {number} seats In each block.
 * @property {number} rooms
 * @property {number} admitPerSecond
 * @property {number} updateMs The time between two updates.
 * @property {number} seconds How long updates and admissions go on.
 * @property {number} openedAt
 *
 * @typedef {{ versions: number[], free: number[] }} Availability Both by block.
 * @typedef {Availability & { number: number, admitted: number }} Update
 *   It was due at `openedAt + number * updateMs`. Each room's places up to `admitted` may buy.
 */

/** @extends {DurableObject<SaleEnv>} */
export class Board extends DurableObject {
  /** @type {Terms | undefined} */
  #terms = this.ctx.storage.kv.get("terms");
  /** @type {Promise<unknown>} */
  #lastCount = Promise.resolve();
  /** @type {Promise<Availability> | undefined} */
  #nextCount;
  /** @type {Set<number>} The rooms that are still passing on an update. */
  #busyRooms = new Set();

  /**
   * Gives the terms in force, which are those of the first call.
   * @param {Omit<Terms, "openedAt">} wanted
   */
  async open(wanted) {
    if (!this.#terms) {
      this.#terms = { ...wanted, openedAt: Date.now() };
      this.ctx.storage.kv.put("terms", this.#terms);
      await this.ctx.storage.setAlarm(this.#terms.openedAt + wanted.updateMs);
    }
    return this.#terms;
  }

  terms() {
    return this.#terms;
  }

  /**
   * Callers share a count, but only one that begins after their call. So an answer is never older than
   * its request, and however many ask, a block has one question at a time.
   * @returns {Promise<Availability>}
   */
  availability() {
    this.#nextCount ??= this.#lastCount.then(() => {
      const count = this.#count();
      [this.#lastCount, this.#nextCount] = [count.catch(() => {}), undefined];
      return count;
    });
    return this.#nextCount;
  }

  async alarm() {
    const { sale, rooms, admitPerSecond, updateMs, seconds, openedAt } = /** @type {Terms} */ (this.#terms);
    // By the clock, so that an alarm that is late or repeated admits no fewer and no more.
    const number = Math.floor((Date.now() - openedAt) / updateMs);
    if (number * updateMs < seconds * 1000) await this.ctx.storage.setAlarm(openedAt + (number + 1) * updateMs);
    const admitted = Math.floor((Math.min((number * updateMs) / 1000, seconds) * admitPerSecond) / rooms);
    // Each update says everything, so the next makes up for one that fails. A slow room skips some, and delays no other.
    const availability = await this.availability().catch(console.error);
    for (let room = 0; availability && room < rooms; room++) {
      if (this.#busyRooms.has(room)) continue;
      this.#busyRooms.add(room);
      const told = this.env.ROOMS.getByName(`${sale}/${room}`).tell({ number, admitted, ...availability });
      this.ctx.waitUntil(told.catch(console.error).finally(() => this.#busyRooms.delete(room)));
    }
  }

  async #count() {
    const { sale, blocks, seats } = /** @type {Terms} */ (this.#terms);
    const ask = (/** @type {unknown} */ _, /** @type {number} */ block) =>
      this.env.SEAT_MAPS.getByName(`${sale}-${block}`).count();
    const counts = await Promise.all(Array.from({ length: blocks }, ask));
    return { versions: counts.map(({ version }) => version), free: counts.map(({ taken }) => seats - taken) };
  }
}
