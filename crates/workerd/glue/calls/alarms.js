// Lets an alarm that is due wait in the glue, without seeming to have begun.
//
// To workerd it is running by then. So `getAlarm()` would give null, and deleting it or setting another would not stop it.

import { apply, getPrototypeOf, sealed } from "leasehold:primordials";
import { intercept } from "leasehold:watching";

const STEP_MS = 50;
const PUT_OFF_MS = 15_000;
const REPLACED = "This alarm was deleted or set again before it began.";

const startTimer = setTimeout.bind(globalThis);

/** @typedef {{ time: number, isReplaced: boolean }} Waiting */

/** By its object's storage, and by each transaction on that. */
const waiting = sealed(/** @type {WeakMap<any, Waiting>} */ (new WeakMap()));
const watchedPrototypes = sealed(/** @type {WeakSet<object>} */ (new WeakSet()));

/** @type {Parameters<typeof intercept>[2]} */
function replacing(native, storage, args) {
  const [result, alarm] = [apply(native, storage, args), waiting.get(storage)];
  if (alarm) alarm.isReplaced = true;
  return result;
}

/** @type {Parameters<typeof intercept>[2]} */
function reading(native, storage, args) {
  const [result, alarm] = [apply(native, storage, args), waiting.get(storage)];
  return alarm && !alarm.isReplaced ? result.then(() => alarm.time) : result;
}

/**
 * No wait begins or ends inside a transaction, which shuts out all other events.
 * @type {Parameters<typeof intercept>[2]}
 */
function transacting(native, storage, args) {
  const [work, alarm] = [args[0], waiting.get(storage)];
  if (alarm && typeof work === "function") {
    args[0] = (/** @type {object} */ transaction) => {
      watchAlarms(transaction);
      waiting.set(transaction, alarm);
      return work(transaction);
    };
  }
  return apply(native, storage, args);
}

/** @param {object} storage An object's, or a transaction. */
export function watchAlarms(storage) {
  const prototype = getPrototypeOf(storage);
  if (watchedPrototypes.has(prototype)) return;
  watchedPrototypes.add(prototype);
  intercept(prototype, "getAlarm", reading);
  intercept(prototype, "setAlarm", replacing);
  intercept(prototype, "deleteAlarm", replacing);
  intercept(prototype, "transaction", transacting);
  if (Cloudflare.compatibilityFlags.delete_all_deletes_alarm) intercept(prototype, "deleteAll", replacing);
}

/**
 * Gives the first verdict that is not to wait. If the alarm is replaced meanwhile it throws, since workerd then tries it
 * again only if that change was rolled back.
 * @template {string} Verdict
 * @param {DurableObjectStorage} storage
 * @param {number} time That for which it was set.
 * @param {() => Verdict} judge
 */
export async function awaitVerdict(storage, time, judge) {
  const alarm = { time, isReplaced: false };
  waiting.set(storage, alarm);
  try {
    for (;;) {
      await new Promise((resolve) => startTimer(resolve, STEP_MS));
      if (alarm.isReplaced) throw new Error(REPLACED);
      const verdict = judge();
      if (verdict !== "wait") return verdict;
    }
  } finally {
    waiting.delete(storage);
  }
}

/**
 * For a wait that may have no end. workerd gives up an alarm that has run too long or failed too often, so it is set anew.
 * @param {DurableObjectStorage} storage
 */
export const putOff = (storage) => storage.setAlarm(Date.now() + PUT_OFF_MS);
