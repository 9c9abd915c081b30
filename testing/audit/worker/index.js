// Carries out one call from the recorder, and never retries it.

import { waitUntil } from "cloudflare:workers";
import { author, body } from "./bodies.js";
import { inHeader, report, walk } from "./objects.js";

export { Cell, Desk, Door, FacetLog, PairLog, Relay, Sink, SqlLog, Timer, Walker } from "./objects.js";

const PART = 5 * 1024 * 1024;
const TABLE = "CREATE TABLE IF NOT EXISTS log (key TEXT, n INTEGER, token TEXT, PRIMARY KEY (key, n))";
const HEAD = "SELECT n, token AS last FROM log WHERE key = ? ORDER BY n DESC LIMIT 1";

const failure = (error) => ({ error: String(error.message), retryable: error.retryable, overloaded: error.overloaded, refused: error.refused });

/** The function, which has written nothing itself, tells the world what an object has just told it. */
async function passOn({ run, token, host, key, by, witness }, env, view) {
  const fact = { type: "sighting", log: key, by, n: view.n, last: view.last };
  const told = by === "caller kv" ? env.KV.put(`${run}/seen/${token}`, "", { metadata: fact }) : fetch(witness, { method: "POST", body: JSON.stringify({ ...fact, host }) });
  // A failure to tell must not be mistaken for a refusal of the append.
  await told.catch(() => {});
  return view;
}

function answer(env, result) {
  return Response.json({ ok: true, ...result, front: env.VERSION });
}

function objectLog(namespace, env, ctx) {
  return {
    read: ({ key }) => namespace.getByName(key).read(),
    dump: async ({ key }) => ({ tokens: await namespace.getByName(key).dump() }),
    async append(call) {
      const stub = namespace.getByName(call.key);
      const relay = () => env.RELAYS.getByName(String(Math.floor(Math.random() * 8)));
      if (call.by?.startsWith("caller")) return passOn(call, env, await stub.append(call));
      if (call.by === "passed") return relay().use(stub, call);
      if (call.by === "door") return relay().use(ctx.exports.Door({ props: { key: call.key } }), call);
      if (call.by === "lent") return (await relay().lend(call.key)).append(call);
      if (call.by === "forwarded") return env.RELAYS.getByName(`forwarder ${call.relay}`).forward(call);
      if (call.by === "service") return env.DESK.append(call);
      if (call.by === "service fetch") return inHeader(env.DESK, call);
      if (call.by !== "fetch" && call.by !== "stream") return stub.append(call);
      const text = await (await stub.fetch("http://log/", { method: "POST", body: JSON.stringify(call) })).text();
      if (!text) throw new Error("a stream ended cleanly, but early");
      return JSON.parse(text);
    },
    // Many appends on one stub, with no wait between them.
    async burst({ key, parts }) {
      const stub = namespace.getByName(key);
      const made = parts.map((part) => (part.by === "fetch" ? inHeader(stub, part) : stub.append(part)));
      return { answers: await Promise.all(made.map((part) => part.then(({ n, last, version }) => ({ ok: true, n, last, version }), failure))) };
    },
  };
}

async function r2Log(env, key) {
  const file = await env.R2.get(key);
  return { etag: file?.etag, tokens: file ? (await file.json()).tokens : [] };
}

const stores = (env, ctx) => ({
  sql: objectLog(env.SQL, env, ctx),
  facet: objectLog(env.FACETS),
  pairs: objectLog(env.PAIRS, env),
  d1: {
    read: async ({ key }) => (await env.D1.prepare(HEAD).bind(key).first()) ?? { n: 0, last: null },
    dump: async ({ key }) => ({ tokens: (await env.D1.prepare("SELECT token FROM log WHERE key = ? ORDER BY n").bind(key).raw()).flat() }),
    async append({ key, token }) {
      const results = await env.D1.batch([
        env.D1.prepare("INSERT INTO log SELECT ?1, coalesce(max(n), 0) + 1, 'half a batch' FROM log WHERE key = ?1").bind(key),
        env.D1.prepare("UPDATE log SET token = ?2 WHERE key = ?1 AND n = (SELECT max(n) FROM log WHERE key = ?1)").bind(key, token),
        env.D1.prepare(HEAD).bind(key),
      ]);
      return results[2].results[0];
    },
  },
  // A log in one R2 key, kept by conditional puts.
  swap: {
    dump: async ({ key }) => ({ tokens: (await r2Log(env, key)).tokens }),
    async read({ key }) {
      const { tokens } = await r2Log(env, key);
      return { n: tokens.length, last: tokens.at(-1) ?? null };
    },
    async append({ key, token, size }) {
      const { etag, tokens } = await r2Log(env, key);
      const onlyIf = etag ? { etagMatches: etag } : { etagDoesNotMatch: "*" };
      const text = JSON.stringify({ tokens: [...tokens, token], padding: body(token, size) });
      if (!(await env.R2.put(key, text, { onlyIf }))) throw Object.assign(new Error("the condition failed"), { refused: true });
      return { n: tokens.length + 1, last: token };
    },
  },
  cell: {
    put: ({ key, token, size }) => env.CELLS.getByName(key).put(token, size),
    get: async ({ key }) => ({ value: await env.CELLS.getByName(key).get() }),
    sort: async ({ key }) => ({ wrong: await env.CELLS.getByName(key).sort() }),
    exhaust: ({ key }) => env.CELLS.getByName(key).exhaust(),
    remove: ({ key }) => env.CELLS.getByName(key).remove(),
  },
  kv: {
    put: ({ key, token, size }) => env.KV.put(key, body(token, size), { metadata: token }),
    get: async ({ key }) => ({ value: author(await env.KV.get(key, { cacheTtl: 30 })) }),
    list: async ({ key }) => ({ value: (await env.KV.list({ prefix: key })).keys[0]?.metadata ?? null }),
    remove: ({ key }) => env.KV.delete(key),
    async facts({ run, cursor }) {
      const page = await env.KV.list({ prefix: `${run}/seen/`, cursor });
      return { facts: page.keys.map((key) => key.metadata), cursor: page.cursor };
    },
  },
  r2: {
    async put({ key, token, size }) {
      const [text, options] = [body(token, size), { customMetadata: { token } }];
      if (size <= PART) return void (await env.R2.put(key, text, options));
      const upload = await env.R2.createMultipartUpload(key, options);
      await upload.complete([await upload.uploadPart(1, text.slice(0, PART)), await upload.uploadPart(2, text.slice(PART))]);
    },
    async get({ key, ranged }) {
      const file = await env.R2.get(key, ranged ? { range: { offset: 123 } } : {});
      const skipped = file && ranged ? body(file.customMetadata.token, file.size).slice(0, 123) : "";
      const value = author(file && skipped + (await file.text()));
      return { value: file && value !== file.customMetadata.token ? `${value} under ${file.customMetadata.token}` : value };
    },
    list: async ({ key }) => ({ value: (await env.R2.list({ prefix: key, include: ["customMetadata"] })).objects[0]?.customMetadata.token ?? null }),
    remove: ({ key }) => env.R2.delete(key),
    async facts({ run, cursor }) {
      const page = await env.R2.list({ prefix: `${run}/seen/`, cursor, include: ["customMetadata"] });
      return { facts: page.objects.map((file) => JSON.parse(file.customMetadata.text)), cursor: page.cursor };
    },
  },
  cache: {
    put: ({ key, token, size }) => caches.default.put(`http://cache/${key}`, new Response(body(token, size), { headers: { "cache-control": "max-age=3600" } })),
    get: async ({ key }) => ({ value: author(await (await caches.default.match(`http://cache/${key}`))?.text()) }),
    remove: async ({ key }) => void (await caches.default.delete(`http://cache/${key}`)),
  },
  timer: { arm: (call) => env.TIMERS.getByName(call.token).arm(call) },
  walker: {
    begin: (call) => env.WALKERS.getByName(call.job).begin(call),
    witness: (call) => env.R2.put("witness", JSON.stringify(call)).then(() => {}),
  },
  queue: {
    async send({ run, token, fate, delay }) {
      await (fate === "once" ? env.ONCE : env.JOBS).send({ run, fate, due: Date.now() + delay, fact: { type: "message", token } }, { delaySeconds: delay / 1000 });
    },
  },
  sink: { facts: async ({ key, n }) => ({ facts: await env.SINKS.getByName(key).after(n) }) },
  plain: {
    ping() {},
    identify: ({ name }) => ({ id: env.SQL.idFromName(name).toString() }),
    prepare: async () => void (await env.D1.exec(TABLE)),
    linger({ run, token, delay, through }) {
      const work = () => scheduler.wait(delay).then(() => report(env, run, { type: "afterwork", token }));
      if (through === "import") waitUntil(work());
      else ctx.waitUntil(through === "nested" ? scheduler.wait(100).then(() => ctx.waitUntil(work())) : work());
    },
  },
});

export default {
  async fetch(request, env, ctx) {
    if (request.headers.get("Upgrade")) return env.SQL.getByName(new URL(request.url).pathname.slice(1)).fetch(request);
    const call = await request.json();
    try {
      return answer(env, { ...(await stores(env, ctx)[call.store][call.action](call)) });
    } catch (error) {
      const [, view] = /^view (.*)/.exec(error.message) ?? [];
      if (view) return answer(env, JSON.parse(view));
      return Response.json(failure(error));
    }
  },

  async scheduled({ scheduledTime }, env) {
    await env.SINKS.getByName("cron").add({ type: "cron", at: scheduledTime });
    const call = await (await env.R2.get("witness"))?.json();
    if (call && Date.now() < call.until) await walk(call, "cron", scheduledTime, 60);
  },

  async queue(batch, env) {
    const dead = batch.queue === "audit-dead";
    const consume = async (message) => {
      const { run, fate, due, fact } = message.body;
      if (!dead && (fate === "poison" || (fate === "retry" && message.attempts === 1))) return message.retry();
      // With no retries the handler never fails, and is slow enough for faults to catch it.
      if (fate === "once") await scheduler.wait(500);
      await report(env, run, { ...fact, dead, late: due && Date.now() - due }, fate === "once" ? Infinity : undefined);
      message.ack();
    };
    await Promise.all(batch.messages.map(consume));
  },
};
