// Gives a `fetch` that nobody awaits the time to reach its object.
//
// A request's end cancels its calls. Stock workerd keeps the request until the object has read the body, but here a body
// only gets as far as the node. So the request is kept until the answer. That would also keep the calls of clients
// that have left, and fill the queue of a busy object with them. So the node says when one has: see src/pool/afterwork.rs.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

const LEAST_KEPT_MS = 1000;
/** For a `fetch` that has a body. It is what Cloudflare gives any work after a response. */
const MOST_KEPT_MS = 30_000;
const LOOK_EVERY_MS = 500;

const [startTimer, stopTimer] = [setTimeout.bind(globalThis), clearTimeout.bind(globalThis)];
const { Promise: Wait, Date: Clock } = globalThis;
const { now } = Clock;

/** @type {(work: Promise<unknown>) => void} */
let waitUntil;
let clientLeftAt = 0;

/**
 * Takes the method before afterwork.js wraps it. The program has not asked for this time, so the node need not allow for it.
 * @param {{ waitUntil: typeof waitUntil }} holder Any will do, since the method acts on the running request.
 */
export function keepThrough(holder) {
  waitUntil ??= holder.waitUntil.bind(holder);
}

export function noteClientLeft() {
  clientLeftAt = now();
}

/**
 * The fetches of one run of code share it, since a request may have only so many timers.
 * @type {{ unanswered: number, bodies: number, end(): void } | undefined}
 */
let shared;

function beginWait(isAnswered = false) {
  const [wait, began] = [{ unanswered: 0, bodies: 0, end() {} }, now()];
  const keep = (/** @type {(value?: unknown) => void} */ resolve) => {
    const look = () => {
      if (wait.bodies > 0 && (isAnswered || clientLeftAt < began) && now() - began < MOST_KEPT_MS) timer = startTimer(look, LOOK_EVERY_MS);
      else resolve();
    };
    let timer = startTimer(look, LEAST_KEPT_MS);
    wait.end = () => (stopTimer(timer), resolve());
  };
  waitUntil(new Wait(keep).catch(() => {}));
  return wait;
}

async function stopSharing() {
  await undefined;
  shared = undefined;
}

/**
 * Keeps the running request from ending, and gives what lets it.
 * @param {boolean} hasBody
 */
export function keepRequest(hasBody) {
  try {
    const wait = (shared ??= beginWait());
    void stopSharing();
    wait.unanswered++;
    wait.bodies += +hasBody;
    return () => {
      wait.bodies -= +hasBody;
      if (--wait.unanswered === 0) wait.end();
    };
  } catch {
    // There is no request, and the `fetch` has its own words for that.
    return undefined;
  }
}

/** The same for a request whose own client is known not to have left. */
export function keepAnsweredRequest() {
  try {
    const wait = beginWait(true);
    wait.bodies++;
    return wait.end;
  } catch {
    return undefined;
  }
}
