// Exposes the services to tests. `POST /NAME` calls the action of that name with the JSON body's items.

const MIB = 1 << 20;

/** A mebibyte that says which one it is. */
const block = (number) => new Uint32Array(MIB / 4).fill(number + 1);
/** Every fifth value is too large to lie in its row. */
const valueOf = (id) => `${id};`.repeat(id % 5 === 0 ? 20_000 : 3);

function generated(first, count, failAt) {
  const { readable, writable } = new FixedLengthStream(count * MIB);
  const writer = writable.getWriter();
  (async () => {
    for (let number = first; number < first + count; number++) {
      if (number === failAt) return writer.abort(new Error("the source failed"));
      await writer.write(block(number));
    }
    await writer.close();
  })().catch(() => {});
  return readable;
}

async function names(namespace, prefix) {
  const found = [];
  let page;
  do {
    page = await namespace.list({ prefix, cursor: page?.cursor });
    found.push(...(page.keys ?? page.objects).map((item) => Number((item.name ?? item.key).slice(prefix.length))));
  } while (page.cursor);
  return found;
}

async function intact(ids, read) {
  const found = [];
  for (let at = 0; at < ids.length; at += 50) {
    const some = ids.slice(at, at + 50);
    const values = await Promise.all(some.map(read));
    found.push(...some.filter((id, index) => values[index] === valueOf(id)));
  }
  return found;
}

/** Notes that it ran, and then does what its message says. */
async function harm(env, { body, attempts }) {
  const earlier = await env.KV.list({ prefix: `ran/${body.id}/` });
  await env.KV.put(`ran/${body.id}/${earlier.keys.length}`, "", { metadata: attempts });
  const hoard = [];
  while (body.harm === "memory") hoard.push(new Uint8Array(16 * MIB).fill(1));
  if (earlier.keys.length < body.hangs) await scheduler.wait(600_000);
  await env.KV.put(`received/${body.id}`, "");
}

const actions = {
  call: (env, binding, method, ...rest) => env[binding][method](...rest),
  sql: (env, sql) => env.DB.prepare(sql).raw(),
  sqlWith: (env, sql, value) => env.DB.prepare(sql).bind(value).raw(),

  // Each service has a write that takes an id, and an audit that lists the ids it holds.
  // A write may return a ticket, which no other write may be given.
  kvWrite: (env, id) => env.KV.put(`item/${id}`, valueOf(id)),
  kvAudit: async (env) => intact(await names(env.KV, "item/"), (id) => env.KV.get(`item/${id}`)),
  async r2Write(env, id) {
    await env.R2.put(`item/${id}`, valueOf(id));
    const counter = await env.R2.get("counter");
    const ticket = Number((await counter?.text()) ?? 0) + 1;
    const onlyIf = counter ? { etagMatches: counter.etag } : { etagDoesNotMatch: "*" };
    return (await env.R2.put("counter", `${ticket}`, { onlyIf })) && ticket;
  },
  r2Audit: async (env) => intact(await names(env.R2, "item/"), async (id) => (await env.R2.get(`item/${id}`)).text()),
  queueWrite: async (env, id) => void (await env.QUEUE.send({ id })),
  queueAudit: (env) => names(env.KV, "received/"),
  d1Write: (env, id) => env.DB.prepare("INSERT INTO items (id) VALUES (?) RETURNING rowid").bind(id).first("rowid"),
  d1Audit: async (env) => (await env.DB.prepare("SELECT id FROM items").raw()).flat(),

  putBlocks: async (env, key, count, failAt) => (await env.R2.put(key, generated(0, count, failAt))).size,
  begin: async (env, key) => (await env.R2.createMultipartUpload(key)).uploadId,
  putPart: (env, key, id, part, first, count) => env.R2.resumeMultipartUpload(key, id).uploadPart(part, generated(first, count)),
  complete: async (env, key, id, parts) => (await env.R2.resumeMultipartUpload(key, id).complete(parts)).size,
  abort: (env, key, id) => env.R2.resumeMultipartUpload(key, id).abort(),
  /** How many blocks an object has, if they are in order. */
  async readBlocks(env, key, pauseMs = 0) {
    const reader = (await env.R2.get(key)).body.getReader({ mode: "byob" });
    for (let number = 0; ; number++) {
      const { value, done } = await reader.readAtLeast(MIB, new Uint8Array(MIB));
      if (done) return number;
      if (!crypto.subtle.timingSafeEqual(value, block(number))) throw new Error(`block ${number} is wrong`);
      if (number === 0) await scheduler.wait(pauseMs);
    }
  },

  async fill(env, first, count) {
    for (let at = first; at < first + count; at += 100) {
      await env.QUEUE.sendBatch(Array.from({ length: 100 }, (_, index) => ({ body: { n: at + index, pad: "x".repeat(400) } })));
    }
  },
};

export default {
  async fetch(request, env) {
    try {
      const action = actions[new URL(request.url).pathname.slice(1)];
      return Response.json((await action(env, ...(await request.json()))) ?? null);
    } catch (error) {
      return new Response(`${error}`, { status: 500 });
    }
  },

  async queue({ messages }, env) {
    if (messages[0].body.pad) {
      // A batch that comes twice has the same key.
      const sum = messages.reduce((total, { body }) => total + body.n, 0);
      return env.KV.put(`batch/${messages[0].body.n}`, "", { metadata: sum });
    }
    if (messages[0].body.harm) return harm(env, messages[0]);
    // It never throws, even while KV fails over, so no message that reached it is dropped for want of retries.
    const record = (id) => env.KV.put(`received/${id}`, "").catch(() => scheduler.wait(100).then(() => record(id)));
    await Promise.all(messages.map(({ body }) => record(body.id)));
  },
};
