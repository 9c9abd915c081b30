// Gives a `fetch` that nobody awaits the time to reach its object.
//
// A request's end cancels its calls. In stock workerd such a `fetch` has reached its object by then, but here it has
// other processes to pass. So the request is kept until the answer, though not for long: its client may have left.

import workers from "cloudflare-internal:workers";
import { keepRequestsWith } from "leasehold:lanes";
import { isObjectRunning } from "leasehold:ways";

const MOST_KEPT_MS = 1000;

/** Taken before afterwork.js wraps it. The program has not asked for this time, so the node need not allow for it. */
const waitUntil = workers.waitUntil.bind(workers);
const [startTimer, stopTimer] = [setTimeout.bind(globalThis), clearTimeout.bind(globalThis)];
const { Promise: Wait } = globalThis;

/**
 * The fetches of one run of code share it, since a request may have only so many timers.
 * @type {{ unanswered: number, end(): void } | undefined}
 */
let shared;

function beginWait() {
  const wait = { unanswered: 0, end() {} };
  const keep = (/** @type {(value?: unknown) => void} */ resolve) => {
    const timer = startTimer(resolve, MOST_KEPT_MS);
    wait.end = () => (stopTimer(timer), resolve());
  };
  waitUntil(new Wait(keep).catch(() => {}));
  return wait;
}

async function stopSharing() {
  await undefined;
  shared = undefined;
}

keepRequestsWith(() => {
  // An object's calls outlive the event that made them.
  if (isObjectRunning()) return undefined;
  try {
    const wait = (shared ??= beginWait());
    void stopSharing();
    wait.unanswered++;
    return () => void (--wait.unanswered === 0 && wait.end());
  } catch {
    // There is no request, and the `fetch` has its own words for that.
    return undefined;
  }
});
