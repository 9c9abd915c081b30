// Asks the node the same question again and again, and knows when the last answer is out of date.

const PATIENCE_MS = 10_000;
/** A node answers sooner than this even when its peers or the bucket don't. */
const OVERDUE_MS = 3500;

/** @param {string} refusal */
export function signOut(refusal) {
  sessionStorage.removeItem("token");
  sessionStorage.setItem("refusal", refusal);
  location.reload();
}

/** @param {string} path */
export const ask = (path, method = "GET") => askApi(`operator/${path}`, method);

/** @param {string} path */
export async function askApi(path, method = "GET", patienceMs = PATIENCE_MS) {
  const headers = { authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("token") ?? "")}` };
  const signal = AbortSignal.timeout(patienceMs);
  const response = await fetch(`../client/v4/${path}`, { method, headers, signal }).catch(() => {
    throw new Error("this node does not answer");
  });
  if (response.status === 401) signOut(path.startsWith("operator/") ? "That is not the operator's token." : "That token is not accepted.");
  const { result, errors } = await response.json().catch(() => ({}));
  if (!response.ok || result === undefined) throw new Error(errors?.[0]?.message ?? `the node answered ${response.status}`);
  return result;
}

/** @template Answer */
export class Feed {
  /** @type {Answer | undefined} The last answer, however old. */
  value;
  /** @type {string | undefined} Why the last request failed. */
  error;
  /** When the next answer was due to be asked for. */
  #askedAt = 0;
  #run = 0;
  patienceMs = PATIENCE_MS;

  /**
   * @param {() => string | undefined} path
   * @param {number} pauseMs
   * @param {(answer: Answer) => void} [onAnswer]
   */
  constructor(path, pauseMs, onAnswer) {
    this.path = path;
    this.pauseMs = pauseMs;
    this.onAnswer = onAnswer;
  }

  get isOverdue() {
    return performance.now() - this.#askedAt > OVERDUE_MS;
  }

  /** The last answer, if it still speaks for the present. */
  get current() {
    return this.error || this.isOverdue ? undefined : this.value;
  }

  /** @param {string} none What an empty list means, if that is what the node said. */
  ifEmpty(none) {
    if (this.error) return `Not known: ${this.error}.`;
    return this.current ? none : "Waiting for the node…";
  }

  /** Forgets the answers so far, and asks for as long as the page can be seen. */
  restart() {
    [this.value, this.error, this.#askedAt] = [undefined, undefined, performance.now()];
    void this.#follow(++this.#run);
  }

  /** @param {number} run */
  async #follow(run) {
    while (run === this.#run) {
      const path = document.hidden ? undefined : this.path();
      if (path) {
        const outcome = await askApi(`operator/${path}`, "GET", this.patienceMs).catch((error) => error);
        if (run !== this.#run) return;
        this.#askedAt = performance.now() + this.pauseMs;
        this.error = outcome instanceof Error ? outcome.message : undefined;
        if (!this.error) {
          this.value = outcome;
          queueMicrotask(() => this.onAnswer?.(outcome));
        }
      }
      await new Promise((resolve) => setTimeout(resolve, path ? this.pauseMs : 250));
    }
  }
}
