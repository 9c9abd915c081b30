// The binding of one secret in a Secrets Store.

const { Error, Object } = globalThis;
// `text()` may drop a byte order mark.
const decoder = new TextDecoder("utf-8", { fatal: false, ignoreBOM: true });

/** @param {{ node: Fetcher }} arguments */
export function make({ node }) {
  return new (class Fetcher {
    async get() {
      const response = await node.fetch("http://node/");
      const text = decoder.decode(await response.arrayBuffer());
      if (!response.ok) throw Object.assign(new Error(text), { remote: true });
      return text;
    }
  })();
}
