// SHA-256 and its HMAC, for signing ids as workerd does.
//
// `idFromName` is synchronous and WebCrypto is not, and a service-worker script can't import
// `node:crypto`. Inputs are a block or two, so speed doesn't matter.

const BLOCK_BYTES = 64;

/**
 * The first 32 bits of the fractions of the roots of the first primes, which are SHA-256's constants.
 * @param {number} count
 * @param {(prime: number) => number} root
 */
function rootFractions(count, root) {
  /** @type {number[]} */
  const primes = [];
  for (let n = 2; primes.length < count; n++) {
    if (primes.every((prime) => n % prime !== 0)) primes.push(n);
  }
  return primes.map((prime) => ((root(prime) % 1) * 2 ** 32) | 0);
}

const ROUND_CONSTANTS = rootFractions(64, Math.cbrt);
const FIRST_STATE = rootFractions(8, Math.sqrt);

/** @type {(word: number, bits: number) => number} */
const rotate = (word, bits) => (word >>> bits) | (word << (32 - bits));

/** @param {number[]} bytes */
export function sha256(bytes) {
  const padded = new Uint8Array(Math.ceil((bytes.length + 9) / BLOCK_BYTES) * BLOCK_BYTES);
  padded.set([...bytes, 0x80]);
  const view = new DataView(padded.buffer);
  view.setUint32(padded.length - 4, bytes.length * 8);

  let state = FIRST_STATE;
  for (let block = 0; block < padded.length; block += BLOCK_BYTES) {
    const w = Array.from({ length: 16 }, (_, i) => view.getInt32(block + 4 * i));
    let [a, b, c, d, e, f, g, h] = state;
    for (let i = 0; i < 64; i++) {
      const [x, y] = [w[i + 1], w[i + 14]];
      const [s0, s1] = [rotate(x, 7) ^ rotate(x, 18) ^ (x >>> 3), rotate(y, 17) ^ rotate(y, 19) ^ (y >>> 10)];
      w.push((w[i] + s0 + w[i + 9] + s1) | 0);
      const t1 = h + (rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[i] + w[i];
      const t2 = (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
      [a, b, c, d, e, f, g, h] = [(t1 + t2) | 0, a, b, c, (d + t1) | 0, e, f, g];
    }
    state = [a, b, c, d, e, f, g, h].map((word, i) => (word + state[i]) | 0);
  }
  return state.flatMap((word) => [24, 16, 8, 0].map((shift) => (word >>> shift) & 0xff));
}

/**
 * @param {number[]} key At most a block.
 * @param {number[]} bytes
 */
export function hmac(key, bytes) {
  /** @param {number} fill */
  const pad = (fill) => Array.from({ length: BLOCK_BYTES }, (_, i) => (key[i] ?? 0) ^ fill);
  return sha256([...pad(0x5c), ...sha256([...pad(0x36), ...bytes])]);
}
