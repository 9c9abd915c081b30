// The steps that earlier runs of an instance took. They come a page at a time, in the order in which they were first reached.

/**
 * @typedef {{ order: number, attempts: number, value?: string, isLarge: boolean, parts?: number, event?: { type: string, sentMs: number }, error?: import("./values.js").Fault }} Outcome
 * @typedef {{ steps: [string, Outcome | null][], next?: number }} Page
 */

export class Past {
  #steps;
  #next;
  #fetchPage;
  /** @type {Promise<void> | undefined} */
  #loading;
  /** @type {Promise<void> | undefined} */
  #releasing;
  /** @type {{ outcome: Outcome, large?: Promise<string>, resolve: () => void }[]} */
  #line = [];

  /**
   * @param {Page} first
   * @param {(from: number) => Promise<Page>} fetchPage
   */
  constructor(first, fetchPage) {
    this.#steps = new Map(first.steps);
    this.#next = first.next;
    this.#fetchPage = fetchPage;
  }

  /**
   * How a step ended, if it has. Steps that are asked for together are answered in the order in which they ended,
   * so a `Promise.race` of them has the same winner in every run.
   * @param {string} key
   * @param {() => Promise<string>} [read] Gives a value that was too large for its page.
   */
  async take(key, read) {
    while (!this.#steps.has(key) && this.#next != null) await (this.#loading ??= this.#load(this.#next));
    const outcome = this.#steps.get(key);
    if (!outcome) return undefined;
    this.#steps.delete(key);
    const large = outcome.isLarge ? read?.() : undefined;
    await new Promise((resolve) => {
      if (this.#line.push({ outcome, large, resolve: () => resolve(undefined) }) === 1) this.#releasing = this.#release();
    });
    return outcome;
  }

  /** @param {string} key Of a step for which `take` gave nothing. */
  hasBegun(key) {
    return this.#steps.has(key);
  }

  /** Waits until every `take` so far has been answered. */
  async settled() {
    while (this.#loading) await this.#loading;
    await this.#releasing;
    await scheduler.wait(0);
  }

  async #release() {
    await undefined;
    // All wait for the large values, or those steps would lose their place.
    for (const { outcome, large } of this.#line) if (large) outcome.value = await large;
    for (const { resolve } of this.#line.splice(0).sort((a, b) => a.outcome.order - b.outcome.order)) resolve();
  }

  /** @param {number} from */
  async #load(from) {
    const { steps, next } = await this.#fetchPage(from);
    for (const [key, outcome] of steps) this.#steps.set(key, outcome);
    this.#next = next;
    this.#loading = undefined;
  }
}
