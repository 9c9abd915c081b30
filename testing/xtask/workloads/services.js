// `GET /OPERATION?id=&bytes=&count=&tag=&together=` does an operation, `together` times at once,
// and answers `true` if every result was right.

import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

export class Echo extends WorkerEntrypoint {
  echo(value) {
    return value;
  }
  fetch(request) {
    return new Response(request.url);
  }
}

/** Saves the id of each message that a consumer has seen. It may be moved or evicted at any time. */
export class Tally extends DurableObject {
  ids = new Set();
  constructor(ctx, env) {
    super(ctx, env);
    this.sql = ctx.storage.sql;
    this.sql.exec("CREATE TABLE IF NOT EXISTS batches (ids, retried)");
    for (const { ids } of this.sql.exec("SELECT ids FROM batches")) for (const id of JSON.parse(ids)) this.ids.add(id);
    this.restored = this.ids.size;
  }
  add(ids, retried) {
    this.sql.exec("INSERT INTO batches VALUES (?, ?)", JSON.stringify(ids), retried);
    for (const id of ids) this.ids.add(id);
  }
  echo(value) {
    return value;
  }
  fetch(request) {
    return new Response(request.url);
  }
  size() {
    return this.ids.size;
  }
  /** From the saved rows alone. */
  arrivals() {
    const rows = this.sql.exec("SELECT ids, retried FROM batches").toArray();
    const retried = rows.reduce((sum, row) => sum + row.retried, 0);
    return JSON.stringify({ ids: rows.flatMap((row) => JSON.parse(row.ids)), retried, restored: this.restored });
  }
}

/** Incompressible, and the same in every process. */
const noise = new Map();
function value({ id, bytes }) {
  if (!noise.has(bytes)) {
    let state = 1;
    const next = () => ((state ^= state << 13), (state ^= state >>> 17), (state ^= state << 5));
    noise.set(bytes, new Uint32Array(bytes / 4).map(next));
  }
  const words = noise.get(bytes).slice();
  words[0] = id;
  return words.buffer;
}

const key = ({ tag, id }) => `${tag}/${id}`;
const same = (found, item) => found?.byteLength === item.bytes && crypto.subtle.timingSafeEqual(found, value(item));
const ascending = (names, count) => names.length === count && names.every((name, at) => at === 0 || names[at - 1] < name);
const text = ({ id, bytes }) => `${id}`.padEnd(bytes, "x");
const messageIds = ({ id, count }) => Array.from({ length: count }, (_, at) => id * count + at);
const url = (item) => `https://bench.example/${key(item)}`;
const fetches = async (stub, item) => (await (await stub.fetch(url(item))).text()) === url(item);
const echoes = async (stub, item) => (await stub.echo(key(item))) === key(item);

const operations = {
  health: () => true,
  objectFetch: (env, item) => fetches(env.TALLIES.getByName("hot"), item),
  objectRpc: (env, item) => echoes(env.TALLIES.getByName("hot"), item),
  bindingFetch: (env, item) => fetches(env.ECHO, item),
  bindingRpc: (env, item) => echoes(env.ECHO, item),

  kvPut: (env, item) => env.KV.put(key(item), value(item)).then(() => true),
  kvGet: async (env, item) => same(await env.KV.get(key(item), "arrayBuffer"), item),
  kvList: async (env, { tag, count }) => ascending((await env.KV.list({ prefix: `${tag}/`, limit: count })).keys.map((it) => it.name), count),
  kvDelete: (env, item) => env.KV.delete(key(item)).then(() => true),
  // A list is never cached. It is in order, so a key comes first under its own prefix.
  kvGone: async (env, item) => (await env.KV.list({ prefix: key(item), limit: 1 })).keys[0]?.name !== key(item),

  r2Put: async (env, item) => (await env.R2.put(key(item), value(item))).size === item.bytes,
  r2Get: async (env, item) => same(await (await env.R2.get(key(item)))?.arrayBuffer(), item),
  r2Head: async (env, item) => (await env.R2.head(key(item)))?.size === item.bytes,
  r2List: async (env, { tag, count }) => ascending((await env.R2.list({ prefix: `${tag}/`, limit: count })).objects.map((it) => it.key), count),
  r2Delete: (env, item) => env.R2.delete(key(item)).then(() => true),
  r2Gone: async (env, item) => (await env.R2.head(key(item))) === null,

  async queueSend(env, item) {
    const bodies = messageIds(item).map((id) => ({ tag: item.tag, id, bytes: item.bytes, text: text({ id, bytes: item.bytes }) }));
    await (item.count === 1 ? env.QUEUE.send(bodies[0]) : env.QUEUE.sendBatch(bodies.map((body) => ({ body }))));
    return true;
  },
  queueHas: async (env, { tag, count }) => (await env.TALLIES.getByName(tag).size()) >= count,

  d1Create: (env) => env.DB.exec("CREATE TABLE IF NOT EXISTS items (tag, id, text, PRIMARY KEY (tag, id))").then(() => true),
  d1Insert: async (env, item) => (await env.DB.prepare("INSERT INTO items VALUES (?, ?, ?)").bind(item.tag, item.id, text(item)).run()).meta.changes === 1,
  d1Select: async (env, item) => (await env.DB.prepare("SELECT text FROM items WHERE tag = ? AND id = ?").bind(item.tag, item.id).first("text")) === text(item),
  async d1Scan(env, { tag, bytes, count }) {
    const { results } = await env.DB.prepare("SELECT id, text FROM items WHERE tag = ? LIMIT ?").bind(tag, count).all();
    return results.length === count && results.every((row) => row.text === text({ id: row.id, bytes }));
  },

  cachePut: (_, item) => caches.default.put(url(item), new Response(value(item), { headers: { "cache-control": "max-age=600" } })).then(() => true),
  async cacheMatch(_, item) {
    const found = await caches.default.match(url(item));
    if (!found) throw new Error("a miss, which is allowed but doesn't count");
    return same(await found.arrayBuffer(), item);
  },
};

export default {
  async fetch(request, env) {
    const { pathname, searchParams } = new URL(request.url);
    const [id, bytes, count, together] = ["id", "bytes", "count", "together"].map((name) => Number(searchParams.get(name)));
    if (pathname === "/arrivals") return new Response(await env.TALLIES.getByName(searchParams.get("tag")).arrivals());
    try {
      const [operation, tag, results] = [operations[pathname.slice(1)], searchParams.get("tag"), []];
      for (let at = 0; at < together; at++) results.push(operation(env, { id: id * together + at, bytes, count, tag }));
      return new Response(`${(await Promise.all(results)).every((result) => result === true)}`);
    } catch (error) {
      return new Response(`${error}`, { status: 500 });
    }
  },

  async queue({ messages }, env) {
    const intact = messages.filter(({ body }) => body.text === text(body));
    const save = ([tag, some]) =>
      env.TALLIES.getByName(tag).add(
        some.map(({ body }) => body.id),
        some.filter(({ attempts }) => attempts > 1).length,
      );
    await Promise.all([...Map.groupBy(intact, ({ body }) => body.tag)].map(save));
  },
};
