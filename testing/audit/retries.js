// Calls a key again while its calls fail or hang, so that the record shows when it came back. Each retry is a new call.

import { setTimeout as sleep } from "node:timers/promises";
import { route } from "./timing.js";

const TICK_MS = 50;
/** A call that has taken this long hangs. It is also the time between retries, until a stall nears its limit. */
const PATIENCE_MS = 500;
const [URGENT_AFTER_MS, URGENT_PATIENCE_MS] = [10_000, 150];

export class Retries {
  /** By route, oldest first: the first call since its last success. */
  #waiting = new Map();

  began(call) {
    const since = performance.now();
    if (!this.#waiting.has(route(call))) this.#waiting.set(route(call), { call, since, due: since + PATIENCE_MS });
  }

  ended(call, ok) {
    if (ok) return void this.#waiting.delete(route(call));
    const wait = this.#waiting.get(route(call));
    if (wait && !wait.retried) wait.due = 0;
  }

  /** Makes at most `rate` retries a second, for the longest stalls first, until `isOver` says so, given whether any is left. */
  async run(retry, rate, isOver) {
    while ((await sleep(TICK_MS), !isOver(this.#waiting.size > 0))) {
      const now = performance.now();
      for (const wait of [...this.#waiting.values()].filter(({ due }) => due < now).slice(0, Math.ceil((rate * TICK_MS) / 1000))) {
        Object.assign(wait, { retried: true, due: now + (now - wait.since > URGENT_AFTER_MS ? URGENT_PATIENCE_MS : PATIENCE_MS) });
        retry(wait.call);
      }
    }
  }
}
