// Speaks to the capture library in the middle of a turn. crates/capture/preload/mailbox.rs is the other end.

import { uncurry } from "leasehold:primordials";

const MAILBOX_BYTES = 64 << 10;
const LABEL = new TextEncoder().encode("leasehold's mail");

export const [CHUNK, HIDDEN_SOURCE, ENTRYPOINT, WHICH_TRANSACTION, RESETTING, ABORTING_FACETS, RECEIVED] = [1, 2, 3, 4, 5, 6, 7];

const resize = uncurry(ArrayBuffer.prototype.resize);
const mailbox = new ArrayBuffer(MAILBOX_BYTES - 1, { maxByteLength: MAILBOX_BYTES });
new Uint8Array(mailbox).set(LABEL);
/** The message, and the reply. */
const words = new Uint32Array(mailbox, LABEL.length, 2);

/**
 * The library listens once the process has started an object.
 * @param {number} message
 */
export function say(message) {
  words[0] = message;
  resize(mailbox, MAILBOX_BYTES);
  resize(mailbox, MAILBOX_BYTES - 1);
  if (words[0] !== 0) throw new Error("The capture library did not answer.");
  return words[1];
}
