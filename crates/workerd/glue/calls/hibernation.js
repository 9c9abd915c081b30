// Describes an object's hibernatable WebSockets, and makes them again in its next process. crates/objects/src/guests is the other end.
//
// A socket's JavaScript object doesn't outlast its instance, so a hidden tag is its id. The node learns that from a header of
// the response. Descriptions are kept up to date here, since reading them from workerd would wake the object.

import { decode, encode } from "leasehold:values";
import { Audience, Seat, countBatches, forgetInstance, gather, isOpen, noteIfEmpty, putBatchesFirst, sendBatch } from "leasehold:gathering";
import { apply, construct, getPrototypeOf, sealed, uncurry } from "leasehold:primordials";
import { intercept, watched } from "leasehold:watching";
import { asFreeze, promise, timeToAnswer } from "leasehold:work";

/**
 * @typedef {object} Guest
 * @property {string} id
 * @property {Seat} seat
 * @property {string[]} tags
 * @property {string | null} [attachment] Missing if it can't be carried.
 * @property {number} size
 * @property {number | null} [answeredAt] When it last got an automatic response, as of a freeze.
 * @property {"joined" | "expected"} [stopped]
 */

/** @typedef {{ settings: string, autoRequest?: string | null, hasFeed?: boolean, sockets: { id: string, about: string, stopped?: string }[] }} SocketList */

export const SOCKET_HEADER = "leasehold-socket";
const SEAT_HEADER = "leasehold-seat";
const TAG = "__leasehold ";
/** The start of a feed's id. Its number follows. */
const FEED = "feed ";
const FEEDS_TAG = `${TAG}feeds`;
const MOST_TAGS = 10;
const MOST_SOCKETS = 32_768;
/** Of all descriptions together, which lie in the function's heap. */
const MOST_CHARACTERS = 16_000_000;
/** The node reads answers of up to 4 MiB, and JSON may take seven bytes for one. */
const PAGE_CHARACTERS = 250_000;
const CHARACTERS_A_GUEST = 60;
/** Each takes 2 ms or more. */
const MOST_FLUSH_TURNS = 200;
/** What one frame to the node can hold. workerd drops a larger message, and all that follow it, and leaves the socket open. */
const MOST_MESSAGE_BYTES = (64 << 20) - 4096;
const MESSAGE_TOO_BIG = 1009;
const FROZEN_CHECK_MS = 5;
const THAW_CHECK_MS = 50;

const { Response, WebSocketPair: Pair, WebSocketRequestResponsePair: AutoResponse, crypto: nativeCrypto } = /** @type {any} */ (globalThis);
const { parse, stringify } = JSON;
const startTimer = setTimeout.bind(globalThis);
const newId = nativeCrypto.randomUUID.bind(nativeCrypto);
const closeSocket = uncurry(WebSocket.prototype.close);
const readAttachment = uncurry(WebSocket.prototype.deserializeAttachment);
const writeAttachment = uncurry(WebSocket.prototype.serializeAttachment);

/** The sockets of one object. */
class Room {
  guests = sealed(/** @type {Map<string, Guest>} */ (new Map()));
  /** The far ends of those that have yet to be joined. They are missing until the first instance is made. */
  expected = sealed(/** @type {Map<string, WebSocket | undefined>} */ (new Map()));
  audience = new Audience();
  /** @type {WebSocket | undefined} The far end of a feed that was made before the node asked for it. */
  earlyFeed;
  /** Whether its first instance is to have one, since it may send before any socket is back. */
  expectsFeed = false;
  isNew = false;
  /** Whether it outlasts its grant, until it has been listed. */
  isKept = false;
  /** @type {[request?: string, response?: string, timeoutMs?: number | null]} */
  settings = [];
}

/** By namespace and id. */
const rooms = sealed(/** @type {Map<string, Room>} */ (new Map()));
const guests = sealed(/** @type {Map<string | undefined, Guest>} */ (new Map()));
/** Of the instances that have a grant. */
const keys = sealed(/** @type {WeakMap<object, string>} */ (new WeakMap()));
const otherEnds = sealed(/** @type {WeakMap<WebSocket, WebSocket>} */ (new WeakMap()));
const runningHandlers = sealed(/** @type {WeakMap<WebSocket, number>} */ (new WeakMap()));
/** The objects that are to stay frozen, each with whether it has been flushed. */
const frozen = sealed(/** @type {Map<string, boolean>} */ (new Map()));
let characters = 0;
/** Until an object of this process has had a feed, no send is looked at. */
let hasFeeds = false;
/** It spares each send a look at its socket's tags. */
const seats = sealed(/** @type {WeakMap<WebSocket, Seat | null>} */ (new WeakMap()));
/** @type {Record<"accept" | "all" | "block", ReturnType<typeof uncurry>> & { tags: (socket: unknown) => string[], tagged: (tag: string) => WebSocket[] }} */
let native;

/** @param {string} key */
function roomOf(key) {
  if (!rooms.has(key)) rooms.set(key, new Room());
  return /** @type {Room} */ (rooms.get(key));
}

/** @param {unknown} socket */
function idOf(socket) {
  try {
    const [first] = native.tags(socket);
    return first?.startsWith(TAG) ? first.slice(TAG.length) : undefined;
  } catch {
    // It is not hibernatable.
    return undefined;
  }
}

/** @param {WebSocket} socket One of the running object's. */
function seatOf(socket) {
  let seat = seats.get(socket);
  if (seat === undefined) seats.set(socket, (seat = guests.get(idOf(socket))?.seat ?? null));
  return seat;
}

/** @param {WebSocket} socket */
export const isFeed = (socket) => hasFeeds && !seatOf(socket) && idOf(socket)?.startsWith(FEED);

/** @param {WebSocket} socket Its message is about to be handled. */
export function noteSpeaker(socket) {
  const seat = hasFeeds && seatOf(socket);
  if (seat) seat.hasSpoken = true;
}

/**
 * @param {Guest} guest
 * @param {string | null | undefined} attachment
 */
function describe(guest, attachment) {
  const size = CHARACTERS_A_GUEST + guest.tags.join().length + (attachment?.length ?? 0);
  characters -= guest.size;
  const fits = attachment !== undefined && size <= PAGE_CHARACTERS && characters + size <= MOST_CHARACTERS;
  guest.attachment = fits ? attachment : undefined;
  characters += guest.size = fits ? size : 0;
}

/** @param {unknown} socket */
function noteAttachment(socket) {
  const guest = guests.get(idOf(socket));
  if (!guest) return;
  try {
    const value = readAttachment(socket);
    describe(guest, value === null ? null : encode(value));
  } catch {
    describe(guest, undefined);
  }
}

/** @param {DurableObjectState} ctx */
function noteSettings(ctx) {
  const [key, auto] = [keys.get(ctx), ctx.getWebSocketAutoResponse()];
  const room = key === undefined ? undefined : rooms.get(key);
  if (!room) return;
  room.settings = [auto?.request, auto?.response, ctx.getHibernatableWebSocketEventTimeout()];
  room.audience.hasAutoResponse = Boolean(auto);
}

/**
 * @param {Room} room
 * @param {string} id
 * @param {string[]} tags
 */
function addGuest(room, id, tags) {
  /** @type {Guest} */
  const guest = { id, seat: new Seat(room.audience, id), tags, attachment: undefined, size: 0, answeredAt: null, stopped: undefined };
  room.guests.set(id, guest);
  guests.set(id, guest);
  return guest;
}

/** @type {any} */ (globalThis).WebSocketPair = Pair.prototype.constructor = new Proxy(Pair, {
  construct(...call) {
    const pair = /** @type {any} */ (construct(...call));
    otherEnds.set(pair[0], pair[1]);
    otherEnds.set(pair[1], pair[0]);
    return pair;
  },
});
intercept(WebSocket.prototype, "serializeAttachment", (method, socket, args) => (apply(method, socket, args), noteAttachment(socket)));
intercept(WebSocket.prototype, "send", (method, /** @type {any} */ socket, args) => {
  if (hasFeeds) {
    const [mayGather, seat] = [isOpen(socket), seatOf(socket)];
    if (seat && mayGather && gather(seat, socket, args[0])) return undefined;
    if (seat) putBatchesFirst(seat, socket);
  }
  if (isTooBig(args[0])) return closeSocket(socket, MESSAGE_TOO_BIG, "The Durable Object sent too large a message.");
  apply(method, socket, args);
  return noteIfEmpty(socket, args[0]);
});
intercept(WebSocket.prototype, "close", (method, /** @type {any} */ socket, args) => {
  const seat = seats.get(socket);
  // Another request's socket throws here, before anything has changed.
  if (seat && (isOpen(socket) || seat.lastBatch > 0)) putBatchesFirst(seat, socket);
  return apply(method, socket, args);
});

/** @param {any} message */
function isTooBig(message) {
  if (typeof message !== "string") return (message?.byteLength ?? message?.size) > MOST_MESSAGE_BYTES;
  return 3 * message.length > MOST_MESSAGE_BYTES && new TextEncoder().encode(message).length > MOST_MESSAGE_BYTES;
}

/** @param {DurableObjectState} anyContext */
function install(anyContext) {
  const { acceptWebSocket, getWebSockets, blockConcurrencyWhile, getTags } = getPrototypeOf(anyContext);
  native = { accept: uncurry(acceptWebSocket), all: uncurry(getWebSockets), block: uncurry(blockConcurrencyWhile), tags: getTags.bind(anyContext), tagged: getWebSockets.bind(anyContext) };
  intercept(anyContext, "acceptWebSocket", (method, /** @type {any} */ ctx, args) => {
    const [socket, tags = []] = args;
    const hasRoom = keys.has(ctx) && Array.isArray(tags) && tags.length < MOST_TAGS;
    return apply(method, ctx, hasRoom ? [socket, [TAG + newId(), ...tags]] : args);
  });
  intercept(anyContext, "getWebSockets", (method, ctx, args) => {
    const all = apply(method, ctx, args);
    for (const feed of hasFeeds ? native.all(ctx, FEEDS_TAG) : []) {
      const at = all.lastIndexOf(feed);
      if (at >= 0) all.splice(at, 1);
    }
    return all;
  });
  intercept(anyContext, "abort", (method, /** @type {any} */ ctx, args) => {
    const room = rooms.get(keys.get(ctx) ?? "");
    if (room) sendBatch(room.audience);
    return apply(method, ctx, args);
  });
  intercept(anyContext, "getTags", (...call) => {
    const tags = apply(...call);
    return tags[0]?.startsWith(TAG) ? tags.slice(1) : tags;
  });
  intercept(anyContext, "getWebSocketAutoResponseTimestamp", (method, ctx, args) => {
    const earlier = guests.get(idOf(args[0]))?.answeredAt;
    return apply(method, ctx, args) ?? (earlier ? new Date(earlier) : null);
  });
  for (const name of ["setWebSocketAutoResponse", "setHibernatableWebSocketEventTimeout"]) {
    intercept(anyContext, name, (method, /** @type {any} */ ctx, args) => (apply(method, ctx, args), noteSettings(ctx)));
  }
}

/**
 * Call it as a granted object's instance is made, before its constructor.
 * @param {DurableObjectState} ctx
 * @param {string} key
 */
export function seatGuests(ctx, key) {
  if (!native) install(ctx);
  const room = rooms.get(key);
  if (room) forgetInstance(room.audience);
  // The node has seen none of its batches, and their sockets have gone too.
  if (room?.earlyFeed) [room.earlyFeed, room.audience.findFeed, room.audience.batches] = [undefined, undefined, 0];
  if (room?.isNew) {
    room.isNew = false;
    const [request, response, timeoutMs] = room.settings;
    if (typeof request === "string") ctx.setWebSocketAutoResponse(new AutoResponse(request, response));
    if (timeoutMs) ctx.setHibernatableWebSocketEventTimeout(timeoutMs);
    room.guests.forEach(({ id, seat, tags, attachment }) => {
      const { 0: far, 1: near } = new Pair();
      try {
        if (attachment) writeAttachment(near, decode(attachment));
      } catch {
        // A value that it referred to twice has become two, and it may now be too large.
        return forgetSockets(key, [id]);
      }
      native.accept(ctx, near, [TAG + id, ...tags]);
      seats.set(near, seat);
      room.expected.set(id, far);
    });
    room.audience.hasAutoResponse = typeof request === "string";
    if (room.expectsFeed && room.guests.size < MOST_SOCKETS) room.earlyFeed = makeFeed(ctx, room.audience, `${FEED}1`);
  } else if (room) {
    // They went with the last instance.
    forgetSockets(key, [...room.expected.keys()]);
  }
  keys.set(ctx, key);
}

/**
 * Answers a request with an `Upgrade` header.
 * @param {DurableObjectState} ctx
 * @param {Request} request
 * @param {() => any} handle Calls the object's own handler.
 */
export function upgrade(ctx, request, handle) {
  const [key, id] = [keys.get(ctx), request.headers.get(SOCKET_HEADER)];
  if (key === undefined) return handle();
  if (id?.startsWith(FEED)) return openFeed(ctx, roomOf(key), id);
  if (id !== null) {
    const webSocket = rooms.get(key)?.expected.get(id);
    rooms.get(key)?.expected.delete(id);
    const seat = guests.get(id)?.seat;
    if (seat) seat.isExpected = false;
    const headers = { [SOCKET_HEADER]: id, [SEAT_HEADER]: `${seat?.number}` };
    return new Response(null, webSocket ? { status: 101, webSocket, headers } : { status: 410 });
  }
  const answer = handle();
  return typeof answer?.then === "function" ? answer.then((/** @type {unknown} */ it) => introduce(ctx, key, it)) : introduce(ctx, key, answer);
}

/**
 * Gives its far end.
 * @param {DurableObjectState} ctx
 * @param {Audience} audience
 * @param {string} id
 */
function makeFeed(ctx, audience, id) {
  const { 0: far, 1: near } = new Pair();
  native.accept(ctx, near, [TAG + id, FEEDS_TAG]);
  hasFeeds = true;
  [audience.feed, audience.findFeed] = [near, () => native.tagged(TAG + id)[0]];
  return far;
}

/**
 * @param {DurableObjectState} ctx
 * @param {Room} room
 * @param {string} id
 */
function openFeed(ctx, room, id) {
  if (!(Number(id.slice(FEED.length)) > room.audience.endedFeeds)) return new Response(null, { status: 410 });
  const webSocket = room.earlyFeed ?? makeFeed(ctx, room.audience, id);
  room.earlyFeed = undefined;
  return new Response(null, { status: 101, webSocket, headers: { [SOCKET_HEADER]: id } });
}

/**
 * @param {string} key
 * @param {number} endedFeed
 */
export function countBatchesOf(key, endedFeed) {
  const room = rooms.get(key);
  if (room && endedFeed > 0) room.earlyFeed = undefined;
  return room ? countBatches(room.audience, endedFeed) : null;
}

/**
 * @param {DurableObjectState} ctx
 * @param {string} key
 * @param {any} response
 */
function introduce(ctx, key, response) {
  const socket = otherEnds.get(response?.webSocket);
  const id = socket && idOf(socket);
  if (!id || guests.has(id)) return response;
  response.headers.set(SOCKET_HEADER, id);
  const { seat } = addGuest(roomOf(key), id, native.tags(socket).slice(1));
  seats.set(socket, seat);
  response.headers.set(SEAT_HEADER, `${seat.number}`);
  noteAttachment(socket);
  noteSettings(ctx);
  return response;
}

/**
 * A socket can't go on if a message's handler is cut, since its client would never know.
 * @param {WebSocket} socket
 * @param {unknown} result The handler's.
 */
export function watchHandler(socket, result) {
  const count = (/** @type {number} */ change) => {
    const [running, seat] = [(runningHandlers.get(socket) ?? 0) + change, seats.get(socket)];
    runningHandlers.set(socket, running);
    if (seat) seat.isBeingHandled = running > 0;
  };
  return watched(result, () => {
    const end = promise();
    count(1);
    return () => (count(-1), end());
  });
}

/** @param {WebSocket} socket An inert instance has taken one of its messages. */
export function loseMessage(socket) {
  const guest = guests.get(idOf(socket));
  if (guest) describe(guest, undefined);
}

/**
 * Shuts the object's input gate, which stops its timers too, and lets its sockets send what they have queued.
 * No order gets past that gate, so it looks out for its abort itself.
 * @param {DurableObjectState} ctx
 * @param {string} key
 * @param {() => void} abort
 */
export function freeze(ctx, key, abort) {
  if (!native) install(ctx);
  const room = roomOf(key);
  const stayFrozen = async () => {
    if (room.isNew) room.guests.forEach((guest) => (guest.stopped = "expected"));
    else await flush(ctx, room);
    if (frozen.has(key)) frozen.set(key, true);
    while (frozen.has(key)) await new Promise((resolve) => startTimer(resolve, THAW_CHECK_MS));
  };
  return native.block(ctx, () => asFreeze(stayFrozen().finally(abort)));
}

/**
 * @param {string} key
 * @param {Promise<unknown>} answer The object's to the order, which comes only if it is reset.
 */
export async function untilFrozen(key, answer) {
  frozen.set(key, false);
  answer.catch(() => {}).finally(() => thaw(key));
  // At old compatibility dates, one request can't resolve another's promise.
  while (frozen.get(key) === false) await new Promise((resolve) => startTimer(resolve, FROZEN_CHECK_MS));
}

/** @param {string} key */
export const thaw = (key) => void frozen.delete(key);

/**
 * @param {DurableObjectState} ctx
 * @param {Room} room
 */
async function flush(ctx, room) {
  const isSending = (/** @type {WebSocket & { bufferedAmount: number }} */ socket) => {
    const guest = guests.get(idOf(socket));
    if (!guest || runningHandlers.get(socket) || socket.readyState !== WebSocket.OPEN) return false;
    // Its gathered messages wait in the node.
    if (room.expected.has(guest.id) && guest.seat.lastBatch > 0) return false;
    if (socket.bufferedAmount > 0) return !room.expected.has(guest.id);
    guest.stopped = room.expected.has(guest.id) ? "expected" : "joined";
    guest.answeredAt = ctx.getWebSocketAutoResponseTimestamp(socket)?.getTime();
    return false;
  };
  let sending = native.all(ctx);
  for (let turn = 0; sending.length > 0 && turn < MOST_FLUSH_TURNS; turn++) {
    await timeToAnswer();
    sending = sending.filter(isSending);
  }
}

/**
 * @param {string} key
 * @param {SocketList} list
 */
export function expectSockets(key, { settings, sockets, hasFeed = false }) {
  closeRoom(key);
  const room = roomOf(key);
  [room.isNew, room.expectsFeed, room.settings] = [true, hasFeed, parse(settings)];
  for (const { id, about } of sockets) {
    const [tags, attachment, answeredAt] = parse(about);
    const guest = Object.assign(addGuest(room, id, tags), { answeredAt });
    guest.seat.isExpected = true;
    describe(guest, attachment);
    room.expected.set(id, undefined);
    if (guest.attachment === undefined) forgetSockets(key, [id]);
  }
}

/** @param {string} key */
export const expectedSockets = (key) => [...(rooms.get(key)?.expected.keys() ?? [])];

/**
 * @param {string} key
 * @param {string[]} ids
 */
export function forgetSockets(key, ids) {
  const room = rooms.get(key);
  for (const id of ids) {
    characters -= room?.guests.get(id)?.size ?? 0;
    room?.expected.delete(id);
    if (room?.guests.delete(id)) guests.delete(id);
  }
}

/** @param {string} key */
export const keepSockets = (key) => void (roomOf(key).isKept = true);

/** @param {string} key Its grant has ended. */
export const revokeSockets = (key) => void (rooms.get(key)?.isKept === false && closeRoom(key));

/** @param {string} key */
function closeRoom(key) {
  countBatchesOf(key, Infinity);
  forgetSockets(key, [...(rooms.get(key)?.guests.keys() ?? [])]);
  rooms.delete(key);
}

/**
 * One page of the sockets that can be carried. The last is empty.
 * @param {string} key
 * @param {number} from
 * @returns {SocketList}
 */
export function listSockets(key, from) {
  const room = rooms.get(key) ?? new Room();
  const sockets = [];
  let size = 0;
  for (const guest of room.guests.values().filter((it) => it.attachment !== undefined).drop(from)) {
    sockets.push({ id: guest.id, about: stringify([guest.tags, guest.attachment, guest.answeredAt]), stopped: guest.stopped });
    if ((size += guest.size) >= PAGE_CHARACTERS) break;
  }
  if (room.isKept && sockets.length === 0) closeRoom(key);
  return { settings: stringify(room.settings), autoRequest: room.settings[0], sockets };
}
