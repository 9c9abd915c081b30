// Tells the node what an object is doing besides its calls. crates/objects/src/grant/work.rs is the other end.
//
// workerd knows, since it keeps an object's last request until every timer and all I/O has ended, but it tells nobody.
// It shows in one place: when another request resolves a promise of the object's, what awaits that promise runs at once
// if the object has a request, and otherwise with its next. So each instance awaits a promise, and a look resolves it.
//
// That can't tell a payment from a timer that never stops. So work that is worth a stall is counted too.

// @ts-expect-error The module is internal to workerd, and has no published types.
import sockets from "cloudflare-internal:sockets";
import workers from "cloudflare-internal:workers";
import hooks from "node-internal:async_hooks";
import { RECEIVED, say } from "leasehold:library";
import { apply, construct, sealed } from "leasehold:primordials";
import { intercept, watched } from "leasehold:watching";
import { hasOwnTimeouts, runningTag } from "leasehold:ways";

/** What has taken longer is a job, and not likely to end while callers wait. */
const PROMISED_FOR_MS = 30_000;
/** How long Cloudflare keeps an object for one operation. */
const OUTBOUND_KEEPS_MS = 15 * 60_000;
/** A timer that is this late has gone with a facet that was reset. */
const LOST_TIMER_MS = 5000;

const { now } = Date;
const startTimer = setTimeout.bind(globalThis);
const flags = Cloudflare.compatibilityFlags;
const canLook = flags?.handle_cross_request_promise_resolution;
const anyWorkKeeps = flags?.durable_object_io_tasks_prevent_eviction;

/** Has a value in an alarm's handler, and in all that follows from it. */
const ofAlarm = new hooks.AsyncLocalStorage();

/** @typedef {Set<{ began: number, mayNeedAlarm: boolean }>} Pending */

class SealedSet extends Set {}
sealed(SealedSet.prototype);
class SealedMap extends Map {}
sealed(SealedMap.prototype);

/** That of one instance. */
class Work {
  /** What it has given to `waitUntil`, and its unanswered outbound requests, oldest first. */
  promised = /** @type {Pending} */ (new SealedSet());
  /** While it is in a block, it can't answer a look. workerd ends one within `PROMISED_FOR_MS`. */
  blocks = /** @type {Pending} */ (new SealedSet());
  /** When each timer is due, by tag and id. They are counted only where a look can't see them. */
  timers = /** @type {Map<unknown, number>} */ (new SealedMap());
  wentOut = 0;
  /** When the alarm that is running began, or 0. */
  alarmBegan = 0;
  /** @type {(() => void) | undefined} Stops counting that alarm as promised. Missing once that is done. */
  demoteAlarm;
  alarmsPausedUntil = 0;
  /** @type {number | undefined} When it may start one more alarm, now that it is leaving. */
  lastAlarmAt;
  /** @type {((value?: unknown) => void) | undefined} Missing from a look until its next request. */
  poke;
  tag = 0;
  /** By name, the last instance of each facet that the glue has wrapped. */
  facets = /** @type {Map<unknown, Work>} */ (new SealedMap());
}

const byTag = sealed(/** @type {Map<number, Work>} */ (new Map()));
/** Facets that the glue has not wrapped, or that have lost their tag, can't be told apart. */
const unnamed = new Work();

function running() {
  const tag = runningTag();
  return tag > 0 ? (byTag.get(tag) ?? unnamed) : undefined;
}

/** @param {Pending} pending */
function begin(pending, mayNeedAlarm = false) {
  const entry = { began: now(), mayNeedAlarm };
  // What a facet had pending when it was reset never ends.
  for (const old of pending.values()) {
    if (entry.began - old.began < 2 * PROMISED_FOR_MS) break;
    pending.delete(old);
  }
  pending.add(entry);
  return () => void pending.delete(entry);
}

/**
 * Whether any of it began in the 30 s up to `then`.
 * @param {Pending} pending
 * @param {number} then
 */
const hasRecent = (pending, then) => pending.values().some(({ began }) => began <= then && then - began < PROMISED_FOR_MS);

function goOut() {
  const work = running();
  if (work) work.wentOut = now();
  return work;
}

/** Counts the running object's work as promised, until the result is called. */
export const promise = () => begin((running() ?? unnamed).promised);

/** The same for its alarm handler, which also keeps it alive. */
export function beginAlarm() {
  const [work, end] = [running() ?? unnamed, promise()];
  work.alarmBegan = now();
  const demote = (work.demoteAlarm = () => ((work.demoteAlarm = undefined), end()));
  return () => ((work.alarmBegan = 0), demote());
}

/** @param {() => unknown} handle */
export const runAsAlarm = (handle) => ofAlarm.run(1, handle);

/** @param {Work | undefined} work */
export function timeAlarm(work) {
  const age = work?.demoteAlarm ? now() - work.alarmBegan : Infinity;
  return age < PROMISED_FOR_MS ? `${age}` : null;
}

/**
 * @param {Work | undefined} work
 * @param {number} ms
 */
export function pauseAlarms(work, ms) {
  if (work) work.alarmsPausedUntil = now() + ms;
  return null;
}

/**
 * @param {Work | undefined} work
 * @param {number | null} ms Until one last alarm may start.
 */
export function stopAlarms(work, ms) {
  if (work && ms !== null) work.lastAlarmAt ??= now() + ms;
}

/** @param {Work | undefined} work */
export const forgoLastAlarm = (work) => void (work && (work.lastAlarmAt = Infinity));

/**
 * What becomes of an alarm that is due. Promised work may be waiting for it. So that lifts a pause. What a leaving object has
 * given to `waitUntil` gets one last alarm, once it has had the time to end without.
 * @param {Work | undefined} work
 * @param {boolean | undefined} isLeaving
 * @returns {"start" | "wait" | "refuse"}
 */
export function admitAlarm(work, isLeaving) {
  const isNeeded = () => work && inFamily(work, ({ promised }) => promised.size > 0);
  if (!isLeaving) return work && now() < work.alarmsPausedUntil && !isNeeded() ? "wait" : "start";
  const at = work?.lastAlarmAt ?? Infinity;
  // A refusal uses up a retry, and an object with such work may yet stay.
  if (at === Infinity || !work?.promised.values().some((it) => it.mayNeedAlarm)) return isNeeded() ? "wait" : "refuse";
  if (now() < at) return "wait";
  forgoLastAlarm(work);
  return "start";
}

/** @type {Parameters<typeof intercept>[2]} */
function waitUntil(native, receiver, args) {
  const work = running();
  // A last alarm would leave such work too, with too little time for it.
  if (ofAlarm.getStore()) forgoLastAlarm(work);
  if (work && args.length > 0) args[0] = watched(args[0], () => begin(work.promised, true));
  return apply(native, receiver, args);
}

intercept(workers, "waitUntil", waitUntil);
intercept(sockets, "connect", (...call) => (goOut(), apply(...call)));
intercept(globalThis, "fetch", (...call) => {
  const [answer, work] = [apply(...call), goOut()];
  return work ? answer.finally(begin(work.promised)) : answer;
});

function unseenTimers() {
  const work = running();
  return work === unnamed || !canLook ? work?.timers : undefined;
}

/** @param {number} due */
const mayYetFire = (due) => now() < due + LOST_TIMER_MS;

/**
 * @param {Work["timers"]} timers
 * @param {unknown} key
 * @param {unknown} ms
 */
function noteTimer(timers, key, ms) {
  for (const old of timers.keys()) {
    if (mayYetFire(timers.get(old) ?? 0)) break;
    timers.delete(old);
  }
  timers.set(key, now() + (Number(ms) || 0));
}

for (const kind of ["Timeout", "Interval"]) {
  intercept(globalThis, `set${kind}`, (native, receiver, args) => {
    const [timers, callback] = [unseenTimers(), args[0]];
    if (!timers || typeof callback !== "function") return apply(native, receiver, args);
    args[0] = /** @this {unknown} */ function (/** @type {unknown[]} */ ...values) {
      timers.delete(key);
      if (kind === "Interval") noteTimer(timers, key, args[1]);
      return apply(callback, this, values);
    };
    const id = apply(native, receiver, args);
    const key = `${runningTag()} ${id}`;
    noteTimer(timers, key, args[1]);
    return id;
  });
  intercept(globalThis, `clear${kind}`, (native, receiver, args) => {
    apply(native, receiver, args);
    unseenTimers()?.delete(`${runningTag()} ${args[0]}`);
  });
}
intercept(scheduler, "wait", (native, receiver, args) => {
  const [waiting, timers] = [apply(native, receiver, args), unseenTimers()];
  if (!timers) return waiting;
  noteTimer(timers, waiting, args[0]);
  return waiting.finally(() => timers.delete(waiting));
});

/** Each renews the limit on CPU time. The node sees when one arrives, but not when it runs. */
export const countMessage = () => void say(RECEIVED);
const { addEventListener: listen } = WebSocket.prototype;
const countingMessages = (/** @type {any} */ socket) => (apply(listen, socket, ["message", countMessage]), socket);
intercept(WebSocket.prototype, "accept", (native, socket, args) => apply(native, countingMessages(socket), args));
const Socket = new Proxy(WebSocket, { construct: (...call) => (goOut(), countingMessages(construct(...call))) });
Socket.prototype.constructor = /** @type {any} */ (globalThis).WebSocket = Socket;

let isWatching = false;

/**
 * Call it as an object's instance is made.
 * @param {DurableObjectState} ctx
 * @param {Work | undefined} earlier That of its last instance, whose facets may live on.
 */
export function watchWork(ctx, earlier) {
  if (!isWatching) intercept(ctx, "waitUntil", waitUntil);
  isWatching = true;
  const work = new Work();
  if (earlier) {
    work.facets = earlier.facets;
    untag(earlier);
  }
  work.tag = runningTag();
  byTag.set(work.tag, work);
  if (canLook) void answerLooks(work);
  return work;
}

/**
 * The same for a facet's.
 * @param {DurableObjectState} ctx
 * @param {{ parent?: number, name?: string }} mark
 */
export function watchFacet(ctx, { parent = 0, name }) {
  const siblings = byTag.get(parent)?.facets;
  siblings?.set(name, watchWork(ctx, siblings.get(name)));
}

/** @param {Work} work */
function untag(work) {
  if (byTag.get(work.tag) === work) byTag.delete(work.tag);
}

/**
 * Whether `test` holds for an instance, or for any facet below it.
 * @param {Work} work
 * @param {(work: Work) => unknown} test
 * @returns {boolean}
 */
const inFamily = (work, test) => !!test(work) || work.facets.values().some((facet) => inFamily(facet, test));

/** @param {Work | undefined} work */
export const forgetWork = (work) => void (work && inFamily(work, untag));

/** @param {Work} work */
function poke(work) {
  const resolve = work.poke;
  work.poke = undefined;
  resolve?.();
}

/** @param {Work} work */
async function answerLooks(work) {
  for (;;) await new Promise((resolve) => (work.poke = resolve));
}

const freezes = sealed(/** @type {WeakSet<any>} */ (new WeakSet()));

/**
 * Marks the block that freezes an object. That never ends, and would pass for the work of any neighbour with facets.
 * @param {Promise<unknown>} result
 */
export const asFreeze = (result) => (freezes.add(result), result);

/** @param {unknown} result That of a block's callback. */
export function watchBlock(result) {
  const work = running();
  return work && !freezes.has(result) ? watched(result, () => begin(work.blocks)) : result;
}

/**
 * @param {Work} work
 * @param {boolean} hasFacets
 * @param {(work: Work) => unknown} test
 */
const anyOf = (work, hasFacets, test) => inFamily(work, test) || ((hasFacets || hasOwnTimeouts()) && inFamily(unnamed, test));

const turn = () => new Promise((resolve) => startTimer(resolve, 1));

/** A timer fires only once all that was ready has run, so whatever the first let through has run before the second. */
export const timeToAnswer = () => turn().then(turn);

/**
 * @param {Work} work
 * @param {{ hasFacets: boolean, agoMs: number }} asked Work that was promised since `agoMs` doesn't count as such.
 * @param {() => Promise<unknown>} answered Gives `timeToAnswer`, which many looks can share.
 * @returns {Promise<"promised" | "background" | "unseen" | null>}
 */
export async function look(work, { hasFacets, agoMs }, answered) {
  inFamily(work, poke);
  // Another look of the same batch may have poked it.
  await answered();
  const any = (/** @type {(work: Work) => unknown} */ test) => anyOf(work, hasFacets, test);
  const then = now() - agoMs;
  // An unnamed block may be another object's.
  if (hasRecent(work.blocks, then) || any(({ promised }) => hasRecent(promised, then))) return "promised";
  if (inFamily(work, (it) => it.poke) || work.promised.size > 0 || any(({ blocks }) => hasRecent(blocks, now()))) return "background";
  if (any(({ timers }) => timers.values().some(mayYetFire))) return "background";
  return canLook && !hasFacets ? null : "unseen";
}

/**
 * Whether Cloudflare would keep the object for its work. Before the flag, only outbound requests, connections and a running alarm count.
 * @param {Work} work
 * @param {boolean} hasFacets
 */
export const keepsObject = (work, hasFacets) => anyWorkKeeps || anyOf(work, hasFacets, ({ wentOut, alarmBegan }) => [wentOut, alarmBegan].some((began) => now() - began < OUTBOUND_KEEPS_MS));
