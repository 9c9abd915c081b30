// Tells the node when a handler's answer has an object's WebSocket, unread. crates/runtime/src/visitors.rs is the other end.

import { sealed } from "leasehold:primordials";

const HEADER = "leasehold-ticket";

const { Promise: NativePromise, Response: NativeResponse } = globalThis;
const tickets = sealed(/** @type {WeakMap<object, number>} */ (new WeakMap()));
let issued = 0;

export const newTicket = () => ++issued;

/**
 * @param {WebSocket} socket
 * @param {number} ticket
 */
export const giveTicket = (socket, ticket) => void tickets.set(socket, ticket);

/** @param {WebSocket} socket */
export const voidTicket = (socket) => void tickets.delete(socket);

/**
 * @param {any} request
 * @param {unknown} answer That of the `fetch` handler.
 */
export function showTicket(request, answer) {
  return request?.headers?.has("upgrade") ? NativePromise.resolve(answer).then(withTicket) : answer;
}

/** @param {unknown} response It may have the headers of another, which this handler got by calling itself. */
function withTicket(response) {
  if (!(response instanceof NativeResponse) || !response.webSocket) return response;
  const ticket = tickets.get(response.webSocket);
  if (!ticket && !response.headers.has(HEADER)) return response;
  const copy = new NativeResponse(null, response);
  if (ticket) copy.headers.set(HEADER, `${ticket}`);
  else copy.headers.delete(HEADER);
  return copy;
}
