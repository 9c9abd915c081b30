/**
 * The answer when a call to an object throws. Every write has an idempotency key, so a buyer may repeat one whose outcome is unknown.
 * @param {ObjectError} error
 */
export function failure({ retryable, overloaded, message }) {
  if (!retryable && !overloaded) return Response.json({ error: message }, { status: 500 });
  return Response.json({ error: message }, { status: 503, headers: overloaded ? { "retry-after": "1" } : {} });
}
