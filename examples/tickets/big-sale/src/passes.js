// A pass says that a buyer's turn has come. It is signed, so checking one asks no object.

const encoder = new TextEncoder();
/** @type {CryptoKey | undefined} A new secret means a new isolate. */
let key;

/**
 * @param {string} text
 * @param {SaleEnv} env
 */
export async function sign(text, env) {
  if (!env.SALE_SECRET) throw new Error("the secret SALE_SECRET is not set");
  key ??= await crypto.subtle.importKey("raw", encoder.encode(env.SALE_SECRET), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const signature = new Uint8Array(await crypto.subtle.sign("HMAC", key, encoder.encode(text)));
  return Array.from(signature, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * It takes as long wherever they differ.
 * @param {string} given
 * @param {string} expected
 */
export function isSame(given, expected) {
  const [a, b] = [encoder.encode(given), encoder.encode(expected)];
  return a.length === b.length && crypto.subtle.timingSafeEqual(a, b);
}
