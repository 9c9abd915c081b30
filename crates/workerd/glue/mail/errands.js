// What a handler has begun for one message. The mail server deletes a message that is accepted, so the answer waits for these,
// and follows from what became of the forwards, whatever the handler did with their errors.

// @ts-expect-error The module is internal to workerd, and has no published types.
import hooks from "node-internal:async_hooks";
import { passWorkThrough } from "leasehold:watching";

/** Cloudflare's time for work that was given to `waitUntil`. */
const AFTERWORK_MS = 30_000;
const [startTimer, stopTimer] = [setTimeout.bind(globalThis), clearTimeout.bind(globalThis)];

/**
 * The imported `waitUntil` doesn't say which message it is called for.
 * @type {{ getStore(): Errands | undefined, run<T>(errands: Errands, work: () => T): T }}
 */
const running = new hooks.AsyncLocalStorage();
passWorkThrough((work) => running.getStore()?.add(work) ?? work);

/**
 * @param {Promise<unknown>} promise
 * @param {number} ms
 */
async function waitAtMost(promise, ms) {
  /** @type {any} */
  let timer;
  await Promise.race([promise, new Promise((resolve) => (timer = startTimer(resolve, ms)))]);
  stopTimer(timer);
}

/** @typedef {{ messageId?: string, code?: string, message?: string, isFinal?: boolean }} Answer It is final if no later try could work. */

export class Errands {
  /** @type {Promise<unknown>[]} */
  #unfinished = [];
  /** @type {Promise<unknown>[]} */
  #forwarding = [];
  /** @type {Set<Answer & { to: string }>} The forwards that failed, and that no later one has made up for. */
  #owed = new Set();
  #hasForwarded = false;

  /** @param {() => unknown} handler */
  run(handler) {
    return running.run(this, handler);
  }

  /**
   * Gives what `waitUntil` should get, since a `then` may be what starts the work.
   * @template T
   * @param {T} work
   */
  add(work) {
    const promise = Promise.resolve(work);
    this.#unfinished.push(promise.catch(() => {}));
    return promise;
  }

  /**
   * @param {string} to
   * @param {Promise<Answer>} sent
   */
  addForward(to, sent) {
    // It is another try for the same address, or a second choice for one that can never have the message.
    const madeUpFor = [...this.#owed].filter((failure) => failure.to === to || failure.isFinal);
    const noted = sent.then(
      (answer) => {
        if (answer.code) return void this.#owed.add({ ...answer, to });
        this.#hasForwarded = true;
        for (const failure of madeUpFor) this.#owed.delete(failure);
      },
      (error) => this.#owed.add({ message: String(error), to }),
    );
    this.#forwarding.push(noted);
    this.#unfinished.push(noted);
    return sent;
  }

  async finish() {
    while (this.#unfinished.length) await Promise.all(this.#unfinished.splice(0));
  }

  /** Waits as long as the work may go on, and for every forward. Gives the `Outcome` of crates/services/src/email/delivery.rs. */
  async outcome() {
    await waitAtMost(this.finish(), AFTERWORK_MS);
    while (this.#forwarding.length) {
      await Promise.all(this.#forwarding.splice(0));
      // The end of one forward may begin the next.
      await new Promise((resolve) => startTimer(resolve, 0));
    }
    if (!this.#owed.size) return "accepted";
    for (const { to, message } of this.#owed) console.error(`The message was not accepted, since its forward to ${to} failed: ${message}`);
    // Sending it again would only repeat the copies that have gone.
    const isBounce = this.#hasForwarded && [...this.#owed].every((failure) => failure.isFinal);
    return isBounce ? { rejected: "The message reached only some of the addresses that it is forwarded to" } : "failed";
  }
}
