// The Analytics Engine binding.

const { ArrayBuffer, JSON, String, TypeError } = globalThis;

/**
 * @param {{ node: Fetcher }} arguments
 * @param {(work: Promise<unknown>) => void} waitUntil
 */
export function make({ node }, waitUntil) {
  /** @param {any} blob */
  const text = (blob) => (blob instanceof ArrayBuffer || ArrayBuffer.isView(blob) ? new TextDecoder().decode(blob) : String(blob ?? ""));
  const size = (/** @type {string[]} */ texts) => new TextEncoder().encode(texts.join("")).length;
  /**
   * @param {boolean} holds
   * @param {string} rule
   */
  const check = (holds, rule) => {
    if (!holds) throw new TypeError(`writeDataPoint(): ${rule}.`);
  };
  return new (class AnalyticsEngine {
    /** @param {{ indexes?: unknown[], blobs?: unknown[], doubles?: unknown[] }} [point] */
    writeDataPoint(point) {
      const [indexes, blobs] = [point?.indexes, point?.blobs].map((list) => (list ?? []).map(text));
      const doubles = (point?.doubles ?? []).map(Number);
      check(indexes.length <= 1 && size(indexes) <= 96, "a point has one index at most, of up to 96 bytes");
      check(blobs.length <= 20 && size(blobs) <= 16384, "a point has 20 blobs at most, of up to 16 KiB together");
      check(doubles.length <= 20, "a point has 20 doubles at most");
      waitUntil(node.fetch("http://node/", { method: "POST", body: JSON.stringify({ indexes, blobs, doubles }) }).catch(() => {}));
    }
  })();
}
