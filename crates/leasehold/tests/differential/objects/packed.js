// A plain `fetch` travels as an RPC, but only once its process has made one. So these cases begin with that.

import { outcome, outcomes } from "../runner.js";
import { chunks, digest, remote } from "./classes.js";
import fetches from "./fetch.js";
import order from "./order.js";

const { orderWithinAKind, orderAcrossKinds } = order;

const seen = async (request) => [
  [request.method, request.url, request.redirect, request.cf ?? null, [...request.headers], request.body && (await request.text())],
  (await outcome(() => request.headers.set("a", "b"))).threw?.message,
];
const mirror = async (_, request) => Response.json(await seen(request));

async function shape(response) {
  const { url, status, statusText, ok, redirected, type, headers, webSocket, cf } = response;
  const changes = await outcomes(["set", "append", "delete"].map((name) => () => headers[name]("a", "b")));
  const copy = new Response(null, response);
  copy.headers.set("a", "b");
  return [url, status, statusText, ok, redirected, type, headers, webSocket, cf, changes, copy.headers, response.body && (await response.text())];
}

const COMMON = `accept-charset accept-encoding accept-language accept-ranges accept access-control-allow-origin age allow authorization
  cache-control content-disposition content-language content-location content-range content-type cookie date etag expect expires from host
  if-match if-modified-since if-none-match if-range if-unmodified-since last-modified link location max-forwards proxy-authenticate
  proxy-authorization range referer refresh retry-after server set-cookie strict-transport-security user-agent vary via www-authenticate`.split(/\s+/);

const cases = {
  plainRequests: remote(mirror, async ({ fetch }) => {
    const inits = [
      undefined,
      { method: "POST" },
      { method: "post", body: "" },
      { method: "PUT", body: "é\n\0🎟", headers: new Headers([["x-a", "1"], ["X-A", "é"]]) },
      { method: "PUT", body: "\ud800" },
      { method: "DELETE", body: "x".repeat(65_536), redirect: "manual" },
      { method: "PROPFIND", cf: { colo: "AMS" } },
      { cf: { cacheTtl: 5 } },
      { method: "OPTIONS", cf: { nested: [1] }, headers: { "content-type": "a/b" }, body: "seat" },
    ];
    return Promise.all(inits.map(async (init) => (await fetch(init)).json()));
  }),
  plainUrls: remote(mirror, ({ fetch }) => {
    const paths = ["a//b/", "a/../b", "a/%2e%2E/b", "?", "?a=&&b", "?a=b+c%20d%", "a b#c", "é?é", "a;b=c:d@e'f?g=/?h", "%zz%41"];
    return Promise.all(paths.map((path) => fetch(undefined, path).then(async (it) => [it.url, (await it.json())[0][1]])));
  }),
  untidyUrlsOfRequestsThatAreNotPlain: remote(mirror, ({ fetch }) => {
    const paths = ["a//b/", "/", "https://a.example//b?c=//", "?", "?&a=&&b&", "a//../b//.c#d//", "é//a b?é&&%zz", "a?#b"];
    const ask = (path) => fetch({ method: "PUT", body: new Uint8Array([97]) }, path);
    return Promise.all(paths.map((path) => ask(path).then(async (it) => [it.url, it.clone().url, await it.json()])));
  }),
  untidyUrlOfAStreamedResponse: remote(
    (_, { url }) => new Response(chunks(2, 10), { headers: { url } }),
    ({ fetch }) => fetch(undefined, "a//b?").then(async (it) => [it.url, it.headers.get("url"), await digest(it.body)]),
  ),
  plainRequestsThatAreWrong: remote(mirror, ({ fetch }) =>
    outcomes([{ body: "a" }, { method: "no" }, { headers: { "a b": "c" } }, { redirect: "error" }].map((init) => () => fetch(init))),
  ),
  plainResponses: remote(
    (_, { url }) => {
      const [status, size] = url.split("/").slice(-2).map(Number);
      return new Response(size < 0 ? null : new Uint8Array(size).fill(10), { status, statusText: size === 1 ? "" : undefined });
    },
    ({ fetch }) => {
      const paths = ["200/-1", "200/0", "200/1", "204/-1", "205/-1", "304/-1", "302/2", "404/3", "599/2", "200/65536", "200/65537"];
      return Promise.all(paths.flatMap((path) => ["GET", "HEAD"].map((method) => fetch({ method }, path).then(shape))));
    },
  ),
  plainResponseCloned: remote(() => new Response("twice"), async ({ fetch }) => {
    const response = await fetch();
    return [await shape(response.clone()), await shape(response), Object.keys(response), response.constructor === Response];
  }),
  plainResponseHeaders: remote(
    () => new Response("", { headers: [...COMMON.map((name) => [name, `${name} é`]), ["Set-Cookie", "b"], ["X-Own", ""]] }),
    async ({ fetch }) => shape(await fetch()),
  ),
  plainRequestPassedOn: remote(
    (self, request) => (request.url.endsWith("on") ? mirror(self, request) : self.env.PROBES.getByName("mirror").fetch(`${request.url}on`, request)),
    async ({ fetch }) => (await fetch({ headers: { "x-a": "1" }, cf: { colo: "AMS" } })).json(),
  ),
  plainRequestWithASignal: remote(
    () => scheduler.wait(5000).then(() => new Response()),
    ({ stub, key }) => outcome(() => stub.fetch(new Request(`https://probe.example/${key}/`, { signal: AbortSignal.timeout(50) }))),
  ),
  plainRedirectsRunOnceEach: remote(
    async (self, request) => {
      const step = request.url.split("/").pop();
      self.log.push([step, request.method, await request.text()]);
      const next = { "": ["b", 307], b: ["c", 303] }[step];
      return next ? new Response("moved", { status: next[1], headers: { location: next[0] } }) : Response.json(self.log.splice(0));
    },
    async ({ fetch }) => shape(await fetch({ method: "POST", body: "seat" })),
  ),
  plainBodyEchoed: remote((_, { body }) => new Response(body), async ({ fetch }) => shape(await fetch({ method: "POST", body: "echo".repeat(9000) }))),
  plainBodyAndAStream: remote(
    () => new Response(chunks(20, 100_000)),
    async ({ fetch }) => digest((await fetch({ method: "POST", body: "unread" })).body),
  ),
  plainResponseThatWaitsForItsCaller: remote(
    (self, request) => {
      if (request === "go") return self.writer.write(new Uint8Array([49, 50])).then(() => self.writer.close());
      const { readable, writable } = new FixedLengthStream(2);
      self.writer = writable.getWriter();
      return new Response(readable);
    },
    async ({ fetch, act }) => {
      const response = await fetch();
      return (await Promise.all([shape(response), act("go")]))[0];
    },
  ),
  plainResponseOfAnotherObject: remote(
    (self, { url }) => (url.endsWith("on") ? new Response(chunks(20, 100_000)) : self.env.PROBES.getByName("source").fetch(`${url}on`)),
    async ({ fetch }) => digest((await fetch()).body),
  ),
  plainResponseThatBreaks: remote(
    () => new Response(new ReadableStream({ pull: (controller) => scheduler.wait(20).then(() => controller.error(new Error("broke"))) })),
    async ({ fetch }) => "threw" in (await outcome(async () => (await fetch()).text())),
  ),
  plainFetchOfAnAbortedObject: remote((self) => self.ctx.abort("enough"), ({ fetch }) => outcome(fetch)),
};

const afterAnRpc = (run) =>
  Object.assign(async (context) => {
    const stub = context.env.PROBES.getByName(context.name);
    // If the first attempt to open the lasting connection fails, the next is a second later.
    await stub.echo();
    await scheduler.wait(1100);
    await stub.echo();
    return run(context);
  }, run);

export default Object.fromEntries(Object.entries({ ...cases, ...fetches, orderWithinAKind, orderAcrossKinds }).map(([name, run]) => [`${name}AfterAnRpc`, afterAnRpc(run)]));
