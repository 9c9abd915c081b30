import { outcomes } from "../runner.js";
import { digest, pattern, unsized } from "./bytes.js";

const names = (page) => page.keys.map((key) => key.name);
const entry = ({ value, metadata }) => ({ value, metadata });

export default {
  async kvValueTypes({ env: { KV }, name }) {
    await KV.put(name, '{"é":[1,null]}');
    const stream = await new Response(await KV.get(name, "stream")).text();
    return [await KV.get(name), await KV.get(name, "json"), await KV.get(name, { type: "arrayBuffer" }), stream];
  },
  async kvBodyKinds({ env: { KV }, name }) {
    const bodies = ["", new Uint8Array([0, 255]).buffer, pattern(9).subarray(4), unsized(pattern(3), pattern(5))];
    const read = [];
    for (const body of bodies) {
      await KV.put(name, body);
      read.push(await KV.get(name, "arrayBuffer"));
    }
    return read;
  },
  async kvMissingAndDeleted({ env: { KV }, name }) {
    await KV.put(name, "here", { metadata: 1 });
    const before = await KV.get(name);
    await KV.delete(name);
    await KV.delete(`${name}-never`);
    return [before, await KV.get(name), entry(await KV.getWithMetadata(name)), await KV.get(`${name}-never`, "json")];
  },
  async kvMetadata({ env: { KV }, name }) {
    const read = [];
    for (const metadata of [{ "clé": "☃\n", list: [1.5] }, "text", 0, false, null, undefined]) {
      await KV.put(name, "v", { metadata });
      read.push(entry(await KV.getWithMetadata(name)), (await KV.list({ prefix: name, limit: 1 })).keys);
    }
    return read;
  },
  async kvOddKeys({ env: { KV }, name }) {
    const keys = ["a/b", "a%2Fb", "a+b c", "?x=1#y", "../..", "/", "\0", "😀", "\uffff", "x".repeat(512 - name.length)];
    await Promise.all(keys.map((key) => KV.put(name + key, key)));
    await KV.put("bulk/get", "not the endpoint");
    const values = await Promise.all(keys.map((key) => KV.get(name + key)));
    return [values, names(await KV.list({ prefix: name })), names(await KV.list({ prefix: `${name}a+b ` })), await KV.get("bulk/get")];
  },
  async kvLargeValues({ env: { KV }, name }) {
    const sums = [];
    for (const length of [32 << 10, (32 << 10) + 1, 4 << 20, (9 << 20) + 7]) {
      await KV.put(name, pattern(length), { metadata: length });
      const { value, metadata } = await KV.getWithMetadata(name, "stream");
      sums.push(metadata, await digest("MD5", await new Response(value).arrayBuffer()));
    }
    return sums;
  },
  kvSizeLimits: ({ env: { KV }, name }) =>
    outcomes([
      () => KV.put(name, new Uint8Array((25 << 20) + 1)),
      () => KV.put(name, "v", { metadata: "m".repeat(1022) }),
      () => KV.put(name, "v", { metadata: "m".repeat(1023) }),
      () => KV.put("k".repeat(513), "v"),
      () => KV.list({ prefix: "k".repeat(513) }),
    ]),
  async kvExpiration({ env: { KV }, name }) {
    await KV.put(`${name}-at`, "v", { expiration: 2_100_000_000 });
    await KV.put(`${name}-ttl`, "v", { expirationTtl: 600 });
    await KV.put(`${name}-was`, "v", { expirationTtl: 600 });
    await KV.put(`${name}-was`, "v");
    const [at, ttl, was] = (await KV.list({ prefix: `${name}-` })).keys;
    return [at, Math.round((ttl.expiration - Date.now() / 1000) / 100), was];
  },
  kvBadTimes: ({ env: { KV }, name }) =>
    outcomes([
      ...[0, -1, 59].map((expirationTtl) => () => KV.put(name, "v", { expirationTtl })),
      () => KV.put(name, "v", { expiration: 1000 }),
      () => KV.get(name, { cacheTtl: 29 }),
      () => KV.get(name, { cacheTtl: 30 }),
    ]),
  async kvListPages({ env: { KV }, name }) {
    await Promise.all(Array.from({ length: 150 }, (_, index) => KV.put(`${name}/${index}`, "")));
    const pages = [];
    let page;
    do {
      page = await KV.list({ prefix: `${name}/`, limit: 50, cursor: page?.cursor });
      pages.push({ ...page, keys: names(page), cursor: typeof page.cursor });
    } while (!page.list_complete);
    return pages;
  },
  kvListLimits: ({ env: { KV }, name }) =>
    outcomes([() => KV.list({ limit: 1001 }), () => KV.list({ cursor: "!" }), () => KV.list({ prefix: name, limit: 0 })]),
  async kvBulkGet({ env: { KV }, name }) {
    await KV.put(`${name}z`, '{"n": 1}', { metadata: { m: 1 } });
    await KV.put(`${name}a`, "0");
    const keys = [`${name}z`, `${name}-none`, `${name}a`, `${name}z`];
    return [await KV.get(keys), await KV.get(keys, "json"), await KV.getWithMetadata(keys, { type: "json", cacheTtl: 40 })];
  },
  async kvBulkRefusals({ env: { KV }, name }) {
    await KV.put(name, new Uint8Array([0xff, 0x41]));
    const many = Array.from({ length: 101 }, (_, index) => `${index}`);
    const requests = [[[name]], [[name], "json"], [[name], "stream"], [[]], [many], [[""]], [[".."]], [[name], { cacheTtl: 1 }]];
    return outcomes(requests.map((request) => () => KV.get(...request)));
  },
};
