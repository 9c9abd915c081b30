// Gathers what one turn sends to many sockets, so that each message leaves the process once. crates/calls/src/socket/audience.rs is the other end.
//
// A batch is one message on the object's *feed*, a hidden socket that the node has joined, and so it passes workerd's output gate
// as any frame does. A socket's own frames and its batches can overtake each other, so where it changes between the two it is sent a
// *marker*, which says where the frames of a batch belong.

import buffers from "node-internal:buffer";
import { getOwnPropertyDescriptor, sealed, uncurry } from "leasehold:primordials";

/** A turn's first sockets get their frames from workerd, so that one that is sent to by itself keeps its `bufferedAmount`. */
const FIRST_SOCKETS = 4;
const BATCH_BYTES = 1 << 20;
const MOST_DELIVERIES = 1 << 18;
/** With its batch, a larger message might not fit a frame to the node. */
const MOST_MESSAGE_BYTES = 48 << 20;
/** About what workerd sends on a socket before it waits for an answer. */
const WINDOW_BYTES = 192 << 10;
const OPEN = 1;

const Bytes = Uint8Array;
const { isView } = ArrayBuffer;
const encode = TextEncoder.prototype.encode.bind(new TextEncoder());
const compare = buffers.compare.bind(buffers);
const sendNatively = uncurry(WebSocket.prototype.send);
/** At old compatibility dates, each socket has these as its own. */
const reader = (/** @type {string} */ name) => {
  const get = getOwnPropertyDescriptor(WebSocket.prototype, name)?.get;
  return get ? uncurry(get) : (/** @type {any} */ socket) => socket[name];
};
const [stateOf, bufferedIn] = [reader("readyState"), reader("bufferedAmount")];
/** Those that may have an empty message queued, which `bufferedAmount` doesn't show. */
const sentNothing = sealed(/** @type {WeakSet<WebSocket>} */ (new WeakSet()));

/** @param {WebSocket} socket It throws as `send` does, if the socket is another request's. */
export const isOpen = (socket) => stateOf(socket) === OPEN;

/**
 * @param {WebSocket} socket
 * @param {any} message
 */
export const noteIfEmpty = (socket, message) => void ((message === "" || message?.byteLength === 0 || message?.size === 0) && sentNothing.add(socket));

/** The sockets of one object, as far as gathering goes. */
export class Audience {
  seats = 0;
  batches = 0;
  /** The node numbers its feeds, and may give one up before it has arrived. */
  endedFeeds = 0;
  /** @type {(() => WebSocket | undefined) | undefined} Present while there is a feed. */
  findFeed;
  /** @type {WebSocket | undefined} This instance's. */
  feed;
  hasAutoResponse = false;
  /** @type {{ sockets: number } | undefined} */
  turn;
  /** @type {Batch | undefined} */
  batch;
}

/** One socket's part in its audience. */
export class Seat {
  /** The last batch with a frame of its own. */
  lastBatch = 0;
  /** The last that a marker has named. */
  markedBatch = 0;
  isMarked = false;
  /** Whether it has sent a message since its last batch. An automatic response may be about to follow. */
  hasSpoken = false;
  isBeingHandled = false;
  /** @type {Audience["turn"]} The last that sent to it. */
  turn;
  isGathered = false;
  /** Whether it has yet to join this process. The node can already spread to it. */
  isExpected = false;

  /**
   * @param {Audience} audience
   * @param {string} id
   */
  constructor(audience, id) {
    this.audience = audience;
    this.id = id;
    this.number = audience.seats++;
  }
}

/**
 * @param {number[]} bytes
 * @param {number} value
 */
function putVarint(bytes, value) {
  for (; value >= 128; value = Math.floor(value / 128)) bytes[bytes.length] = (value % 128) + 128;
  bytes[bytes.length] = value;
}

/** crates/calls/src/socket/batch.rs has the layout. */
class Batch {
  /** @type {{ isText: boolean, bytes: Uint8Array }[]} */
  messages = [];
  /** Where in those each text is, and the last copy of each buffer. */
  places = sealed(/** @type {Map<unknown, number>} */ (new Map()));
  size = 0;
  /** @type {number[]} */
  deliveries = [];
  /** @type {[Seat, WebSocket][]} */
  marked = [];
  lastSeat = 0;
  lastPlace = 0;

  /**
   * @param {Audience} audience
   * @param {WebSocket} feed
   */
  constructor(audience, feed) {
    this.feed = feed;
    this.number = audience.batches + 1;
    /** An automatic response could overtake a batch that has to queue. */
    this.marksAll = audience.hasAutoResponse && bufferedIn(feed) > WINDOW_BYTES;
  }

  /** @param {any} message */
  find(message) {
    if (typeof message === "string") return this.places.get(message);
    const place = this.places.get(message) ?? this.lastPlace;
    const known = this.messages[place];
    return known && !known.isText && compare(known.bytes, viewOf(message)) === 0 ? place : undefined;
  }

  /** @param {any} message */
  add(message) {
    const isText = typeof message === "string";
    const bytes = isText ? encode(message) : new Bytes(viewOf(message));
    this.size += bytes.length;
    this.places.set(message, this.messages.length);
    return this.messages.push({ isText, bytes }) - 1;
  }

  /**
   * @param {Seat} seat
   * @param {WebSocket} socket
   * @param {number} place
   */
  deliver(seat, socket, place) {
    if (seat.lastBatch !== this.number) {
      seat.isMarked = sentNothing.delete(socket) || this.marksAll || seat.hasSpoken || bufferedIn(socket) > 0;
      seat.lastBatch = this.number;
      seat.hasSpoken = seat.isBeingHandled;
      if (seat.isMarked) this.marked.push([seat, socket]);
    }
    const [step, isOther] = [seat.number - this.lastSeat, place !== this.lastPlace];
    putVarint(this.deliveries, (step < 0 ? -2 * step - 1 : 2 * step) * 4 + (seat.isMarked ? 2 : 0) + (isOther ? 1 : 0));
    if (isOther) putVarint(this.deliveries, place);
    this.lastSeat = seat.number;
    this.lastPlace = place;
  }

  encode() {
    /** @type {number[]} */
    const head = [];
    putVarint(head, this.number);
    putVarint(head, this.messages.length);
    for (const { isText, bytes } of this.messages) putVarint(head, 2 * bytes.length + (isText ? 1 : 0));
    const whole = new Bytes(head.length + this.size + this.deliveries.length);
    whole.set(head);
    let at = head.length;
    for (const { bytes } of this.messages) {
      whole.set(bytes, at);
      at += bytes.length;
    }
    whole.set(this.deliveries, at);
    return whole;
  }
}

/** @param {ArrayBuffer | ArrayBufferView} data */
const viewOf = (data) => (isView(data) ? new Bytes(data.buffer, data.byteOffset, data.byteLength) : new Bytes(data));

/** @param {any} message workerd knows best what to make of anything else. */
function canGather(message) {
  if (typeof message === "string") return 3 * message.length <= MOST_MESSAGE_BYTES;
  return (isView(message) || message instanceof ArrayBuffer) && message.byteLength > 0 && message.byteLength <= MOST_MESSAGE_BYTES;
}

/**
 * Says whether the message has been taken. If not, it can be sent natively.
 * @param {Seat} seat
 * @param {WebSocket} socket An open one.
 * @param {unknown} message
 */
export function gather(seat, socket, message) {
  const { audience } = seat;
  const feed = audience.findFeed && (audience.feed ??= audience.findFeed());
  if (!feed || !canGather(message)) return false;
  const turn = audience.turn ?? beginTurn(audience);
  if (seat.turn !== turn) {
    // Broadcasts would otherwise pile up in this process for a slow reader who comes first.
    seat.isGathered = turn.sockets++ >= FIRST_SOCKETS || seat.isExpected || ((seat.turn?.sockets ?? 0) > FIRST_SOCKETS && bufferedIn(socket) > 0);
    seat.turn = turn;
  }
  if (!seat.isGathered) return false;
  let { batch } = audience;
  let place = batch?.find(message);
  if (batch && (batch.deliveries.length >= MOST_DELIVERIES || (place === undefined && batch.size >= BATCH_BYTES))) {
    sendBatch(audience);
    batch = place = undefined;
  }
  batch ??= audience.batch = new Batch(audience, feed);
  batch.deliver(seat, socket, place ?? batch.add(message));
  return true;
}

/** @param {Audience} audience */
function beginTurn(audience) {
  const end = async () => {
    await undefined;
    audience.turn = undefined;
    sendBatch(audience);
  };
  void end();
  return (audience.turn = { sockets: 0 });
}

/** @param {Audience} audience */
export function sendBatch(audience) {
  const { batch } = audience;
  if (!batch) return;
  [audience.batch, audience.batches] = [undefined, batch.number];
  for (const [seat, socket] of batch.marked) mark(seat, socket);
  try {
    sendNatively(batch.feed, batch.encode());
  } catch {
    // The node finds the batch missing, and closes the sockets.
  }
}

/**
 * @param {Seat} seat
 * @param {WebSocket} socket
 */
function mark(seat, socket) {
  seat.markedBatch = seat.lastBatch;
  try {
    sendNatively(socket, `${seat.id} ${seat.lastBatch}`);
  } catch {
    // It has been closed.
  }
}

/**
 * Call it before workerd is given anything for the socket.
 * @param {Seat} seat
 * @param {WebSocket} socket
 */
export function putBatchesFirst(seat, socket) {
  if (seat.lastBatch > seat.audience.batches) sendBatch(seat.audience);
  if (seat.lastBatch > seat.markedBatch) mark(seat, socket);
}

/** @param {Audience} audience Its object has a new instance. An abort may have ended the last in the middle of a turn. */
export function forgetInstance(audience) {
  if (audience.batch) audience.batches = audience.batch.number;
  audience.feed = audience.turn = audience.batch = undefined;
}

/**
 * Gives how many batches have been sent, and how many seats there have been.
 * @param {Audience} audience
 * @param {number} endedFeed If it isn't 0, nothing more is sent on this feed or any before it.
 */
export function countBatches(audience, endedFeed) {
  if (endedFeed > audience.endedFeeds) [audience.endedFeeds, audience.findFeed, audience.feed] = [endedFeed, undefined, undefined];
  return `${audience.batches} ${audience.seats}`;
}
