// A message on its way to the node, from `send` or `reply`. crates/services/src/email/compose.rs is the other end.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

/** @param {BodyInit} content */
const base64 = async (content) => new Uint8Array(await new Response(content).arrayBuffer()).toBase64();

/** @param {any} message An `EmailMessage`, or the fields from which to compose one. */
export async function outgoing(message) {
  if (typeof message !== "object" || !message) throw new TypeError("The message must be an EmailMessage, or an object with its fields.");
  const { raw, from, to, cc, bcc, replyTo, subject, text, html, headers, attachments } = message;
  if (raw !== undefined) return { whole: { from, to, raw: await base64(raw) } };
  const list = (/** @type {unknown} */ some) => [some ?? []].flat();
  const files = await Promise.all(list(attachments).map(async (/** @type {any} */ file) => ({ ...file, content: await base64(file.content) })));
  const more = headers instanceof Headers ? [...headers] : Object.entries(headers ?? {});
  return { fields: { from, to: list(to), cc: list(cc), bcc: list(bcc), replyTo: list(replyTo), subject, text, html, headers: more, files } };
}

/** @param {{ messageId?: string, code?: string, message?: string }} answer */
export function receipt({ messageId, code, message }) {
  if (code) throw Object.assign(new Error(message), { code });
  return { messageId };
}
