// Gives `run()` its steps' outcomes, saved or new, in the order in which they were saved, and one in each turn of the event loop.
// So whatever follows from one outcome has happened before the next comes, and a race has the same winner in every run.

/**
 * @typedef {{ order: number, attempts: number, value?: string, isLarge: boolean, parts?: number, event?: { type: string, sentMs: number }, error?: import("./values.js").Fault }} Outcome
 * @typedef {{ steps: [string, Outcome | null][], next?: number }} Page
 * @typedef {{ read?: () => Promise<string>, resolve: (outcome: Outcome) => void }} Taker `read` gives a value that was too large to come with its outcome.
 * @typedef {{ order: number, number: number, place: number, isAwaited: boolean, isGiven?: boolean, outcome?: Outcome, taker?: Taker }} Saved
 */

/** It joins an outer step's key to an inner one's name. No step's own name can have it. */
export const INSIDE = "\t";
/** Past this much text, outcomes are fetched again when their turn comes. */
const KEPT_LENGTH = 1 << 20;
/** Code outside steps may take a while to reach the step whose turn it is, and changed code may never. */
const [GAP_MS, GAP_LOOK_MS, MOST_GAPS] = [3000, 10, 2];
/** The same while the run has a race open, which would otherwise get another winner. */
const RACE_GAP_MS = 60_000;

export class Past {
  /** @type {Map<string, Saved | null>} Null for a step that has begun and not ended. */
  #steps = new Map();
  /** @type {Saved[]} */
  #line = [];
  #place = 0;
  /** @type {{ outcome: Outcome, taker: Taker }[]} Those that this run has brought about, which come after all the saved ones. */
  #fresh = [];
  #takers = 0;
  #gaps = 0;
  #raceGaps = 0;
  races = { open: 0 };
  #isGiving = false;
  #fetchPage;
  #stir;

  /**
   * @param {(from: number) => Promise<Page>} fetchPage
   * @param {() => void} stir Keeps the run from seeming quiet.
   */
  constructor(fetchPage, stir) {
    this.#fetchPage = fetchPage;
    this.#stir = stir;
  }

  /** @param {Page} first Pages go by when steps began, so the next to have ended may be on any. */
  async load(first) {
    let length = 0;
    for (let /** @type {number | undefined} */ page = 1; page != null; ) {
      /** @type {Page} */
      const { steps, next } = page === 1 ? first : await this.#fetchPage(page);
      for (const [index, [key, outcome]] of steps.entries()) {
        length += (outcome?.value ?? outcome?.error?.message ?? "").length;
        // A replay skips the inside of a saved step.
        const saved = outcome && { order: outcome.order, number: page + index, place: 0, isAwaited: !key.includes(INSIDE), outcome: length > KEPT_LENGTH ? undefined : outcome };
        this.#steps.set(key, saved);
        if (saved) this.#line.push(saved);
      }
      page = next;
    }
    this.#line.sort((a, b) => a.order - b.order).forEach((saved, place) => (saved.place = place));
  }

  /** Waits until the code has been given every outcome that it has asked for. */
  async caughtUp() {
    while (this.#isGiving) await this.pause(1);
  }

  /** @param {string} key */
  hasBegun(key) {
    return this.#steps.has(key);
  }

  /**
   * How a step ended, in its turn, if an earlier run has ended it.
   * @param {string} key
   * @param {Taker["read"]} [read]
   * @returns {Promise<Outcome> | undefined}
   */
  take(key, read) {
    const saved = this.#steps.get(key);
    if (!saved) return undefined;
    this.#place = Math.min(this.#place, saved.place);
    return new Promise((resolve) => {
      saved.taker = { read, resolve };
      void this.#give();
    });
  }

  /**
   * Waits for the turn of an outcome that has just come. The node sends those in order.
   * @param {Outcome} outcome
   * @param {Taker["read"]} [read]
   */
  inTurn(outcome, read) {
    return new Promise((resolve) => {
      this.#fresh.push({ outcome, taker: { read, resolve } });
      void this.#give();
    });
  }

  async #give() {
    this.#takers++;
    if (this.#isGiving) return;
    this.#isGiving = true;
    // Steps that are reached together must all have been asked for.
    if (this.#fresh.length === 0) await this.pause(0);
    for (; this.#takers > 0; this.#takers--) {
      const next = (await this.#nextSaved()) ?? this.#fresh.shift();
      const { outcome, taker } = /** @type {{ outcome: Outcome, taker: Taker }} */ (next);
      if (outcome.isLarge) outcome.value = await taker.read?.();
      Object.assign(/** @type {object} */ (next), { outcome: undefined, taker: undefined, isGiven: true });
      taker.resolve(outcome);
      await this.pause(0);
    }
    this.#isGiving = false;
  }

  #patienceMs() {
    if (this.races.open > 0 && this.#raceGaps < MOST_GAPS) return RACE_GAP_MS;
    return this.#gaps < MOST_GAPS ? GAP_MS : 0;
  }

  /** The earliest that has been asked for, with its outcome. */
  async #nextSaved() {
    for (let waitedMs = 0; this.#place < this.#line.length; ) {
      const saved = this.#line[this.#place];
      if (!saved.taker && saved.isAwaited && waitedMs < this.#patienceMs()) {
        await this.pause(GAP_LOOK_MS);
        waitedMs += GAP_LOOK_MS;
        if (waitedMs === GAP_MS) this.#gaps++;
        if (waitedMs === RACE_GAP_MS) this.#raceGaps++;
        continue;
      }
      this.#place++;
      saved.isAwaited = false;
      if (!saved.taker) continue;
      if (!saved.outcome) await this.#reload(saved.number);
      return saved;
    }
    return undefined;
  }

  /** @param {number} from */
  async #reload(from) {
    for (const [key, outcome] of (await this.#fetchPage(from)).steps) {
      const saved = this.#steps.get(key);
      if (saved && !saved.isGiven && outcome) saved.outcome = outcome;
    }
  }

  /** @param {number} ms The run does not seem quiet meanwhile, if that is under a second. */
  async pause(ms) {
    try {
      this.#stir();
      await scheduler.wait(ms);
    } catch {
      // The program has used up its timers, and a question takes a turn too.
      await this.#fetchPage(2 ** 32 - 1);
    }
  }
}
