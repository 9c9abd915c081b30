// Speaks to the capture library in the middle of a turn. crates/capture/preload/mailbox.rs is the other end.

import { uncurry } from "leasehold:primordials";

const MAILBOX_BYTES = 64 << 10;
const LABEL = new TextEncoder().encode("leasehold's mail");

export const [CHUNK, HIDDEN_SOURCE, ENTRYPOINT, WHICH_TRANSACTION, RESETTING, ABORTING_FACETS, RECEIVED] = [1, 2, 3, 4, 5, 6, 7];
const ANY_NOTICES = 8;
export const LOADED_CODE = 9;
const CONSTRUCTED = 10;

const Bytes = Uint8Array;
const decode = TextDecoder.prototype.decode.bind(new TextDecoder());
const encodeInto = TextEncoder.prototype.encodeInto.bind(new TextEncoder());
const resize = uncurry(ArrayBuffer.prototype.resize);
const mailbox = new ArrayBuffer(MAILBOX_BYTES - 1, { maxByteLength: MAILBOX_BYTES });
new Uint8Array(mailbox).set(LABEL);
/** The message, the reply, and the position of the notices that follow. */
const words = new Uint32Array(mailbox, LABEL.length, 3);
const NOTICES_AT = LABEL.length + words.byteLength;
const objectId = new Bytes(mailbox, NOTICES_AT, 64);
let noticed = 0;

/** @param {number} message */
function isHeard(message) {
  words[0] = message;
  resize(mailbox, MAILBOX_BYTES);
  resize(mailbox, MAILBOX_BYTES - 1);
  return words[0] === 0;
}

/**
 * The library listens once the process has started an object.
 * @param {number} message
 */
export function say(message) {
  if (!isHeard(message)) throw new Error("The capture library did not answer.");
  return words[1];
}

/**
 * The library then weighs the heap, and knows whose turns the running instance's are.
 * @param {string} hex
 */
export function sayConstructed(hex) {
  encodeInto(hex, objectId);
  isHeard(CONSTRUCTED);
}

/** What the node has posted since the last call. It gives null if any were missed. */
export function takeNotices() {
  // The node posts nothing until the library listens.
  if (!isHeard(ANY_NOTICES)) return "";
  if (words[2] !== noticed) return null;
  noticed = (noticed + words[1]) >>> 0;
  return words[1] ? decode(new Bytes(mailbox, NOTICES_AT, words[1])) : "";
}
