// Tells the node which answered requests are still at work, and how many calls they are waiting for.
// runtime/src/pool/arrears is the other end.
//
// Only here is it known which request made a call. Nothing is counted until some request has used `waitUntil`.

import { hearAnswersWith, runningEvent } from "leasehold:logs";
import { sealed } from "leasehold:primordials";
import { watchCallsWith } from "leasehold:stubs";

/**
 * @typedef {object} Account What one request has begun.
 * @property {string} target Its method and URL, from its answer on.
 * @property {number} answeredAt
 * @property {number} works What it has given to `waitUntil` that has yet to end.
 * @property {number} owed Calls that are not known to have ended.
 * @property {number} owingSince
 */

/** Of the requests that owe calls, and as many of the others. */
const SAMPLE = 64;
const LONGEST_TARGET = 600;
/** Work that workerd has cancelled never ends. */
const LONGEST_WORK_MS = 30_000;

const { now } = Date;
const { stringify } = JSON;
const { Request: NativeRequest } = globalThis;
const accounts = sealed(/** @type {WeakMap<object, Account>} */ (new WeakMap()));
/** The oldest first. */
const working = sealed(/** @type {Set<Account>} */ (new Set()));
let isCounting = false;

function runningAccount() {
  const request = runningEvent();
  if (!(request instanceof NativeRequest)) return undefined;
  let account = accounts.get(request);
  if (!account) accounts.set(request, (account = { target: "", answeredAt: 0, works: 0, owed: 0, owingSince: 0 }));
  return account;
}

/** @param {Account} account */
function enlist(account) {
  if (!account.target || account.works === 0) return;
  if (!working.has(account)) forgetCancelled();
  working.add(account);
}

function forgetCancelled() {
  for (const account of working) {
    if (now() - account.answeredAt < LONGEST_WORK_MS) return;
    working.delete(account);
  }
}

/** @param {any} [result] Without one, the call counts for as long as its request is at work. */
function noteCall(result) {
  const account = runningAccount();
  if (!account) return;
  if (account.owed++ === 0) account.owingSince = now();
  const end = () => void account.owed--;
  result?.then?.(end, end);
}

/** @param {Request} request */
function noteAnswer(request) {
  const account = accounts.get(request);
  if (!account || account.target) return;
  account.target = `${request.method} ${request.url}`.slice(0, LONGEST_TARGET);
  account.answeredAt = account.owingSince = now();
  enlist(account);
}

/** Call it as the running request gives something to `waitUntil`. It gives what to call when that ends. */
export function noteWork() {
  if (!isCounting) {
    isCounting = true;
    watchCallsWith(noteCall);
    hearAnswersWith(noteAnswer);
  }
  const account = runningAccount();
  if (!account) return undefined;
  account.works++;
  enlist(account);
  return () => void (--account.works === 0 && working.delete(account));
}

/** Each row stands for so many requests like it, and has what each owes, and for how many milliseconds it has. */
export function reportArrears() {
  forgetCancelled();
  /** @type {Account[][]} */
  const [owing, others] = [[], []];
  for (const account of working) (account.owed > 0 ? owing : others).push(account);
  const rows = [];
  for (const all of [owing, others]) {
    const step = all.length > SAMPLE ? all.length / SAMPLE : 1;
    for (let index = 0; index < all.length; index += step) {
      const { target, owed, owingSince } = all[index | 0];
      rows.push({ target, requests: step, calls: owed, age_ms: owed > 0 ? now() - owingSince : 0 });
    }
  }
  return stringify(rows);
}
