// An object or a facet opens a stream that leaves it in some way, writes, tells of that in the stream, and loses the write.

import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

const bytes = (text) => new TextEncoder().encode(text);

/** One that must outlive the seller's process is another function's. */
const hearerOf = (env, name) => (name.startsWith("far") ? env.FAR_HEARERS : env.HEARERS).getByName(name);
let processLife;

async function insist(call) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!error.retryable) throw error;
    }
  }
}

/** The ways for JavaScript to make a stream. Each gives one that begins with "open", and how to add a last chunk. */
const KINDS = {
  source(type) {
    let news;
    const stream = new ReadableStream({ type, start: (controller) => (news = controller).enqueue(bytes("open")) });
    return [stream, (text) => (news.enqueue(bytes(text)), news.close())];
  },
  bytes: () => KINDS.source("bytes"),
  written({ readable, writable }, encode = bytes) {
    const writer = writable.getWriter();
    writer.write(encode("open"));
    return [readable, (text) => void Promise.allSettled([writer.write(encode(text)), writer.close()])];
  },
  transform: () => KINDS.written(new TransformStream()),
  encoder: () => KINDS.written(new TextEncoderStream(), String),
  identity: () => KINDS.written(new IdentityTransformStream()),
  generated(toStream) {
    const { promise, resolve } = Promise.withResolvers();
    return [toStream((async function* () { yield bytes("open"); yield bytes(await promise); })()), resolve];
  },
  from: () => KINDS.generated((chunks) => ReadableStream.from(chunks)),
  response: () => KINDS.generated((chunks) => new Response(chunks).body),
  request: () => KINDS.generated((body) => new Request("http://any/", { method: "POST", body }).body),
  changed(change) {
    const [stream, finish] = KINDS.source();
    return [change(stream), finish];
  },
  piped: () => KINDS.changed((it) => it.pipeThrough(new TransformStream())),
  released: () => KINDS.changed((it) => (it.getReader().releaseLock(), it)),
  async letGo(pipe) {
    let news;
    const stream = new ReadableStream({ start: (controller) => (news = controller).enqueue(bytes("piped")) });
    await pipe(stream).catch(() => {});
    while (stream.locked) await scheduler.wait(1);
    news.enqueue(bytes("open"));
    return [stream, (text) => (news.enqueue(bytes(text)), news.close())];
  },
  refused() {
    const refusing = new TransformStream({ transform: () => Promise.reject(new Error("refused")) });
    return KINDS.letGo((it) => it.pipeThrough(refusing, { preventCancel: true }).getReader().read());
  },
  // The pipe's end never finishes aborting.
  stopped() {
    const stopper = new AbortController();
    const end = new WritableStream({ write: () => stopper.abort(), abort: () => new Promise(() => {}) });
    return KINDS.letGo(async (it) => void it.pipeTo(end, { preventCancel: true, signal: stopper.signal }).catch(() => {}));
  },
  branch: () => KINDS.changed((it) => ((([read, left]) => (Array.fromAsync(read), left))(it.tee()))),
  clone: () => KINDS.changed((it) => new Response(it).clone().body),
  rewritten: () => KINDS.changed((it) => new HTMLRewriter().transform(new Response(it)).body),
};

export class Hearer extends DurableObject {
  heard = "";

  hear(chunk) {
    this.heard += new TextDecoder().decode(chunk);
  }

  async listen(given) {
    try {
      const stream = typeof given === "function" ? await given() : (given.body ?? given);
      for await (const chunk of stream) this.hear(chunk);
    } catch {
      // It ends with its object.
    }
    this.isOver = true;
  }

  fetch(request) {
    return this.listen(request).then(() => new Response());
  }

  async until(what) {
    // A call that had passed the gate of a process that has ended may still be on its way.
    if (what === "now") await scheduler.wait(10);
    else while (what === "over" ? !this.isOver : !this.heard) await scheduler.wait(1);
    return this.heard;
  }

  echo(value) {
    return value;
  }
}

export class Service extends WorkerEntrypoint {
  listen(stream, name) {
    return hearerOf(this.env, name).listen(stream.pipeThrough(new TransformStream()));
  }

  async fetch({ body, url }) {
    this.listenLater(body, url.split("/").pop());
    await this.listening;
    return new Response();
  }

  // It outlives its caller, and passes on what it reads in calls of its own.
  listenLater(stream, name) {
    const hearer = hearerOf(this.env, name);
    const read = async () => {
      for await (const chunk of stream) await hearer.hear(chunk);
    };
    this.listening = read().catch(() => {}).then(() => hearer.listen([]));
    this.ctx.waitUntil(this.listening);
  }
}

export class Part extends DurableObject {
  async open({ way, kind = "source", isSized, name, server }) {
    const { SERVICE, KV, R2 } = this.env;
    const hearer = hearerOf(this.env, name);
    const [stream, finish] = await KINDS[kind]();
    this.finish = finish;
    const body = isSized || way === "r2" ? stream.pipeThrough(new FixedLengthStream("openSOLD".length)) : stream;
    if (way === "result" || way === "parent") return body;
    if (way === "response" || way === "fetched") return new Response(body);
    const ways = {
      argument: () => hearer.listen(body),
      request: () => hearer.listen(new Request("http://hearer/", { method: "POST", body })),
      callback: () => hearer.listen(() => body),
      service: () => SERVICE.listen(body, name),
      loopback: () => this.ctx.exports.Service.listenLater(body, name),
      generator: () => this.ctx.exports.Service.fetch(`http://service/${name}`, { method: "POST", body: body.values() }),
      facet: () => this.on(true, "listenLater", [body, name]),
      passed: async () => (await hearer.echo(hearer)).listen(body),
      body: () => hearer.fetch("http://hearer/", { method: "POST", body }),
      outside: () => fetch(`${server}/${name}`, { method: "POST", body }),
      outsideRequest: () => fetch(new Request(`${server}/${name}`, { method: "POST", body })),
      kv: () => KV.put(name, body),
      r2: () => R2.put(name, body),
      cache: () => caches.default.put(`http://cache.test/${name}`, new Response(body, { headers: { "cache-control": "max-age=600" } })),
    };
    this.sent = ways[way]().catch(() => {});
  }

  async sell(ending, isSilent) {
    const { storage } = this.ctx;
    const work = async () => {
      storage.kv.put("sold", true);
      if (ending === "violate") {
        storage.sql.exec(`CREATE TABLE parent (id INTEGER PRIMARY KEY);
          CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES (1)`);
      }
      if (!isSilent) this.finish?.("SOLD");
      for (let step = 0; step < 100; step++) await Promise.resolve();
      if (ending === "abort" || ending === "transaction") this.ctx.abort();
      if (ending === "throw") throw new Error("thrown");
    };
    await (ending === "throw" ? this.ctx.blockConcurrencyWhile(work) : ending === "transaction" ? storage.transaction(work) : work());
    await this.sent;
  }

  // It sells as soon as it has answered, while the answer's head is on its way.
  async fetch(request) {
    if (request.method === "POST") return this.open(await request.json());
    const body = new ReadableStream({ start: (news) => void (this.finish = (text) => (news.enqueue(bytes(text)), news.close())) });
    void scheduler.wait(0).then(() => this.sell("abort"));
    return new Response(body.pipeThrough(new FixedLengthStream("SOLD".length)));
  }

  sellSilently(ending) {
    return this.sell(ending, true);
  }

  // Each `fetch` takes a turn of the loop but no I/O, so its reader has time to commit and the loop is never idle.
  sellSlowly(ending) {
    return this.ctx.storage.transaction(async () => {
      await this.sell("return");
      for (let turn = 0; turn < 100; turn++) await fetch("data:,");
      if (ending === "abort") this.ctx.abort();
    });
  }

  // The transaction has been idle before it sells.
  sellLate() {
    return this.ctx.storage.transaction(async () => {
      this.ctx.storage.kv.put("begun", true);
      await scheduler.wait(20);
      await this.sell("abort");
    });
  }

  listenLater([stream, name]) {
    const hearer = hearerOf(this.env, name);
    const read = async () => {
      for await (const chunk of stream) {
        this.ctx.storage.kv.put("heard", new TextDecoder().decode(chunk));
        await hearer.hear(chunk);
      }
    };
    read().catch(() => {}).then(() => hearer.listen([]));
  }

  // A pump asks for the next chunk before its reader has the last.
  count() {
    let count = 0;
    return new ReadableStream({ pull: (news) => (this.ctx.storage.kv.put("count", ++count), news.enqueue(bytes("+"))) });
  }

  // Only the end of a callback tells of these sales.
  sellAtEnd([callback, ending]) {
    const sell = async () => {
      await scheduler.wait(5);
      this.sell(ending).catch(() => {});
    };
    if (callback === "close") return new WritableStream({ close: sell });
    const { readable, writable } = new TransformStream({ flush: sell });
    writable.close();
    return readable;
  }

  // It tells a stream, and is reset in the same turn.
  async sellAndFail(ending) {
    [, this.finish] = KINDS.source();
    await this.sell(ending);
  }

  counted() {
    return this.ctx.storage.kv.get("count");
  }

  rewriteTwice() {
    const rewrite = (response) => new HTMLRewriter().transform(response);
    const stall = () => scheduler.wait(5000).then(() => "stalled");
    return this.ctx.blockConcurrencyWhile(() => Promise.race([rewrite(rewrite(new Response(""))).text(), stall()]));
  }

  heard() {
    return this.ctx.storage.kv.get("heard");
  }

  isSold() {
    return this.ctx.storage.kv.get("sold") ?? false;
  }
}

export class Seller extends Part {
  on(isFacet, method, argument) {
    return (isFacet ? this.ctx.facets.get("part", () => ({ class: this.ctx.exports.Part })) : this)[method](argument);
  }

  // What it reads from its facet is stored, or goes on in calls of its own.
  async relay(plan) {
    const request = new Request("http://part/", { method: "POST", body: JSON.stringify(plan) });
    const stream = plan.way === "fetched" ? (await this.on(true, "fetch", request)).body : await this.on(true, "open", plan);
    const hearer = hearerOf(this.env, plan.name);
    let heard = "";
    const read = async () => {
      for await (const chunk of stream) {
        heard += new TextDecoder().decode(chunk);
        if (plan.isStored) this.ctx.storage.kv.put("heard", heard);
        else hearer.hear(chunk);
      }
    };
    const reading = read().catch(() => {});
    while (!heard) await scheduler.wait(1);
    await this.on(true, plan.method ?? "sell", plan.ending).catch(() => {});
    await reading;
    await hearer.listen([bytes(heard)]);
  }

  async replaceAndFail() {
    const { storage } = this.ctx;
    await storage.put("old", true);
    await storage.sync();
    await storage.deleteAll();
    storage.sql.exec("CREATE TABLE seats (id PRIMARY KEY); INSERT OR ROLLBACK INTO seats VALUES (1), (1)");
  }

  async stopCounting() {
    const reader = (await this.on(true, "count")).getReader();
    let heard = 0;
    for (let chunk = 0; chunk < 3; chunk++) heard += (await reader.read()).value.length;
    this.ctx.facets.abort("part", "enough");
    return heard;
  }

  countedByFacet() {
    return this.on(true, "counted");
  }

  async awaitEnd({ callback, ending }) {
    const stream = await this.on(true, "sellAtEnd", [callback, ending]);
    await (callback === "close" ? stream.close() : new Response(stream).text());
    this.ctx.storage.kv.put("heard", "SOLD");
  }

  async abortSeller({ ending }) {
    await this.on(true, "isSold");
    const selling = this.on(true, "sellAndFail", ending);
    await selling.catch(() => this.ctx.facets.abort("part", "it failed"));
  }

  async reportFailures() {
    const hearer = this.env.HEARERS.getByName("reports");
    for (let round = 0; round < 20; round++) {
      await this.on(true, "sell", "abort").catch(() => hearer.listen(new Response("!").body));
    }
    return hearer.until("over");
  }

  rewriteTwiceInFacet() {
    return this.on(true, "rewriteTwice");
  }

  processLife() {
    return (processLife ??= crypto.randomUUID());
  }

  life() {
    return (this.born ??= crypto.randomUUID());
  }

  async fetch(request) {
    if (request.url.endsWith("/facet/answers")) return this.on(true, "fetch", request);
    if (request.url.endsWith("/facet/fails")) return new Response(await this.on(true, "sell", "abort").catch(() => "its facet failed"));
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  async webSocketMessage(socket) {
    socket.send(JSON.stringify(await this.on(true, "sell", "abort").catch(() => "its facet failed")));
  }
}

export default {
  async fetch(request, env) {
    if (request.headers.has("upgrade")) return env.SELLERS.getByName("socket").fetch(request);
    const { pathname, search } = new URL(request.url);
    if (pathname.startsWith("/facet/")) {
      const answer = env.SELLERS.getByName(crypto.randomUUID()).fetch(request);
      return new Response(await answer.then((it) => it.text()).catch(() => "no answer"));
    }
    if (request.method === "GET") return Response.json(await env.SELLERS.getByName(search || pathname)[pathname.slice(1)]());
    const plan = await request.json();
    plan.name = (plan.mayRestart ? "far-" : "") + crypto.randomUUID();
    const { way, name, isFacet, ending, meanwhile } = plan;
    const [seller, hearer] = [() => env.SELLERS.getByName(name), hearerOf(env, name)];
    const life = await seller().processLife();
    const askServer = async () => (await fetch(`${plan.server}/${name}`)).text();
    const stored = {
      outside: askServer,
      outsideRequest: askServer,
      kv: () => env.KV.get(name),
      r2: async () => (await env.R2.get(name))?.text(),
      cache: async () => (await caches.default.match(`http://cache.test/${name}`))?.text(),
    }[way];
    if (way === "awaitEnd" || way === "abortSeller") {
      await seller()[way](plan).catch(() => {});
      await hearer.listen([]);
    } else if (way === "parent" || way === "fetched") {
      await seller().relay(plan).catch(() => {});
    } else {
      const returned = await seller().on(isFacet, "open", plan);
      if (returned) hearer.listen(returned).catch(() => {});
      await (stored ? scheduler.wait(20) : hearer.until("open"));
      if (meanwhile) await env.SELLERS.getByName(meanwhile === "its facet" ? name : "another").on(true, "sell", plan.loss ?? "abort").catch(() => {});
      await seller().on(isFacet, plan.method ?? "sell", ending).catch(() => {});
    }
    const isSold = await insist(() => seller().on(isFacet, "isSold"));
    const hasRestarted = life !== (await seller().processLife());
    // A facet that was listening is reset with its parent, and may have stored what it heard.
    const isOver = hasRestarted || (way === "facet" && !isSold);
    const kept = await seller().on(way === "facet", "heard");
    const heard = `${kept} ${await (stored ? stored() : hearer.until(isOver ? "now" : "over"))}`;
    return Response.json({ hasHeard: heard.includes("SOLD"), isSold, hasRestarted });
  },
};
