import { differs } from "../runner.js";
import { digest, pattern, unsized } from "./bytes.js";

const FRESH = { "cache-control": "max-age=600" };
const MODIFIED = "Wed, 01 Jan 2020 00:00:00 GMT";

const url = (name) => `https://cache.example/${name}/${crypto.randomUUID()}`;

async function seen(response) {
  if (!response) return response;
  const ignored = ["date", "age", response.status === 416 && "content-length"];
  const headers = [...response.headers].filter(([name]) => !ignored.includes(name));
  return [response.status, response.statusText, headers, await response.text()];
}

async function isKept(name, headers, status = 200, request = {}) {
  const key = url(name);
  await caches.default.put(new Request(key, { headers: request }), new Response("body", { headers, status }));
  return (await caches.default.match(key)) !== undefined;
}

export default {
  async cachePutMatchDelete({ name }) {
    const [cache, key] = [caches.default, url(name)];
    const before = await cache.match(key);
    await cache.put(key, new Response("body", { headers: { ...FRESH, "x-kept": "é" } }));
    const others = [await cache.match(`${key}?query`), await cache.match(key.replace("https", "http"))];
    return [before, await seen(await cache.match(key)), others, await cache.delete(key), await cache.delete(key), await cache.match(key)];
  },
  async cacheIsSharedByAllNodes({ name }) {
    const key = `https://cache.example/${name}`;
    const runs = Number((await (await caches.default.match(key))?.text()) ?? 0) + 1;
    await caches.default.put(key, new Response(`${runs}`, { headers: FRESH }));
    return runs;
  },
  async cacheNamesAreApart({ name }) {
    const key = url(name);
    await (await caches.open("é one")).put(key, new Response("named", { headers: FRESH }));
    const all = [await caches.open("é one"), await caches.open("two"), caches.default];
    return Promise.all(all.map(async (cache) => (await cache.match(key))?.text()));
  },
  cacheDirectives({ name }) {
    const controls = ["no-store", "private, max-age=60", "no-cache, max-age=60", "max-age=0", "s-maxage=60, max-age=0", "s-maxage=0, max-age=60", "public", "MAX-AGE=60"];
    const others = [{}, { expires: "Fri, 01 Jan 2100 00:00:00 GMT" }, { expires: MODIFIED }, { "last-modified": MODIFIED }, { ...FRESH, age: "600" }];
    return Promise.all([...controls.map((value) => ({ "cache-control": value })), ...others].map((headers) => isKept(name, headers)));
  },
  cacheStatuses: ({ name }) => Promise.all([201, 301, 302, 404, 500].map((status) => isKept(name, FRESH, status))),
  async cacheKeepsNothingPersonal({ name }) {
    const authorization = "Bearer x";
    return [
      await isKept(name, { ...FRESH, "set-cookie": "a=1" }),
      await isKept(name, FRESH, 200, { authorization }),
      await isKept(name, { "cache-control": "public, max-age=600" }, 200, { authorization }),
    ];
  },
  cacheStripsAPrivateCookie: differs(false, async ({ name }) => {
    const [key, headers] = [url(name), { "set-cookie": "a=1", "cache-control": "max-age=600, private=Set-Cookie" }];
    await caches.default.put(key, new Response("body", { headers }));
    return (await caches.default.match(key))?.headers.has("set-cookie");
  }),
  cacheHeedsEveryPrivateDirective: differs([false, false, false, false, false], ({ name }) => {
    const controls = ["private=Set-Cookie, private", "private, private=Set-Cookie", "private=true", 'private=""', 'x="open, private'];
    return Promise.all(controls.map((control) => isKept(name, { "cache-control": `max-age=600, ${control}` })));
  }),
  async cacheServesNoPrivateHeader({ name }) {
    const [key, headers] = [url(name), { "x-user": "alice", "cache-control": 'max-age=600, private="Set-Cookie, X-User"' }];
    await caches.default.put(key, new Response("body", { headers }));
    return (await caches.default.match(key))?.headers.get("x-user") ?? null;
  },
  cacheServesNoOtherVariant: differs(["de", "miss", "miss"], async ({ name }) => {
    const key = url(name);
    const asking = (language) => new Request(key, { headers: { "accept-language": language, "accept-encoding": crypto.randomUUID() } });
    await caches.default.put(asking("de"), new Response("de", { headers: { ...FRESH, vary: "Accept-Encoding, Accept-Language" } }));
    return Promise.all([asking("de"), asking("fr"), key].map(async (request) => (await (await caches.default.match(request))?.text()) ?? "miss"));
  }),
  async cacheKeysTakeThePlaceOfUrls({ name }) {
    const [page, alice, bob] = [url(name), url(name), url(name)];
    const keyed = (cacheKey, at = page) => new Request(at, { cf: { cacheKey } });
    await caches.default.put(keyed(alice), new Response("alice", { headers: FRESH }));
    return Promise.all([keyed(alice, url(name)), keyed(bob), page].map(async (request) => (await caches.default.match(request))?.text()));
  },
  cacheKeysOfAnyKindAreApart: differs([undefined, undefined], async ({ name }) => {
    const [page, unique] = [url(name), Math.random()];
    const keyed = (cacheKey) => new Request(page, { cf: { cacheKey } });
    await caches.default.put(page, new Response("anyone's", { headers: FRESH }));
    return Promise.all([unique, `${page}\ud83d`].map(async (key) => (await caches.default.match(keyed(key)).catch(() => {}))?.text()));
  }),
  async cacheKeysThatAreNoStringsLeaveUrlsApart({ name }) {
    const served = async (cacheKey) => {
      const [ann, bob] = [url(name), url(name)].map((page) => new Request(page, { cf: { cacheKey } }));
      await caches.default.put(ann, new Response("Ann's", { headers: FRESH }));
      return Promise.all([ann, bob].map(async (request) => (await caches.default.match(request))?.text()));
    };
    return Promise.all([false, 0, null, ""].map(served));
  },
  async cachePassesOverHeadersForCdnsThatSayNothing({ name }) {
    const kept = (header, value, control) => isKept(name, { "cache-control": control, "last-modified": MODIFIED, [header]: value });
    const headers = ["cdn-cache-control", "cloudflare-cdn-cache-control"];
    return Promise.all(headers.flatMap((header) => ["", "undefined"].flatMap((value) => ["private", "max-age=600"].map((control) => kept(header, value, control)))));
  },
  cacheGivesAPartOnlyOfTheSameBody: differs([206, 206, 200, 200], async ({ name }) => {
    const key = url(name);
    await caches.default.put(key, new Response("0123456789", { headers: { ...FRESH, etag: '"v1"', "last-modified": MODIFIED } }));
    const part = async (wanted) => (await caches.default.match(new Request(key, { headers: { range: "bytes=2-4", "if-range": wanted } }))).status;
    return Promise.all(['"v1"', MODIFIED, '"v0"', 'W/"v1"'].map(part));
  }),
  cacheHeedsHeadersForCdns: differs([false, false, true, true], async ({ name }) => [
    await isKept(name, { ...FRESH, "cdn-cache-control": "no-store" }),
    await isKept(name, { "cdn-cache-control": "max-age=600", "cloudflare-cdn-cache-control": "no-store" }),
    await isKept(name, { "cache-control": "no-store", "cdn-cache-control": "max-age=600" }),
    await isKept(name, { "cdn-cache-control": "no-store", "cloudflare-cdn-cache-control": "max-age=600" }),
  ]),
  cacheDropsWhatARefusedPutReplaces: differs("miss", async ({ name }) => {
    const key = url(name);
    await caches.default.put(key, new Response("old", { headers: FRESH }));
    await caches.default.put(key, new Response("new", { headers: { "cache-control": "no-store" } }));
    return (await (await caches.default.match(key))?.text()) ?? "miss";
  }),
  async cacheEntriesExpire({ name }) {
    const key = url(name);
    await caches.default.put(key, new Response("body", { headers: { "cache-control": "max-age=1" } }));
    await scheduler.wait(1500);
    return [await caches.default.match(key), await caches.default.delete(key)];
  },
  async cacheConditionsAndRanges({ name }) {
    const key = url(name);
    await caches.default.put(key, new Response("0123456789", { headers: { ...FRESH, etag: '"v1"', "last-modified": MODIFIED } }));
    const requests = [
      ...['"v1"', 'W/"v0", W/"v1"', '"v2"', "*"].map((etag) => ({ "if-none-match": etag })),
      ...[MODIFIED, "Tue, 01 Jan 2019 00:00:00 GMT"].map((date) => ({ "if-modified-since": date })),
      ...["bytes=2-4", "bytes=-3", "bytes=8-", "bytes=10-"].map((range) => ({ range })),
    ];
    return Promise.all(requests.map(async (headers) => seen(await caches.default.match(new Request(key, { headers })))));
  },
  async cacheLargeAndEncodedBodies({ name }) {
    const [large, zipped] = [url(name), url(name)];
    await caches.default.put(large, new Response(unsized(pattern(3 << 20), pattern(11)), { headers: FRESH }));
    await caches.default.put(zipped, new Response("zipped", { headers: { ...FRESH, "content-encoding": "gzip" } }));
    const part = await caches.default.match(new Request(large, { headers: { range: "bytes=1000000-1000003" } }));
    const whole = await (await caches.default.match(large)).arrayBuffer();
    return [await digest("MD5", whole), await part.arrayBuffer(), await (await caches.default.match(zipped)).text()];
  },
};
