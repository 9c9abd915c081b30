// /CASE runs one case in a handler, and gives its result as JSON.

import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

export class Desk extends DurableObject {
  log = [];
  gate = Promise.withResolvers();

  constructor(ctx, env) {
    super(ctx, env);
    if (ctx.id.name.startsWith("slow")) void ctx.blockConcurrencyWhile(() => scheduler.wait(ctx.id.name === "slowest" ? 8000 : 3000));
  }

  fetch(request) {
    const { pathname } = new URL(request.url);
    const note = () => Response.json(this.add(pathname));
    return pathname.startsWith("/unawaited") ? request.text().then(note) : note();
  }

  add(entry) {
    this.log.push(entry);
    return [...this.log];
  }

  entries() {
    return this.log;
  }

  wait() {
    this.add("waiting");
    return this.gate.promise;
  }

  release() {
    this.gate.resolve("released");
  }

  fail(length) {
    throw new Error("x".repeat(length));
  }

  reset() {
    this.ctx.abort("the same words");
  }

  /** The flags of errors that have the same message, and of which every second one comes of a reset. */
  tellApart(stubs, mimics) {
    const flags = ({ message, durableObjectReset }) => [message, durableObjectReset ?? false];
    const mimic = (index) => (mimics === "passed" ? stubs[index] : this.env.DESKS.getByName(`${mimics} ${index}`));
    return Promise.all(stubs.map((stub, index) => (index % 2 ? stub.reset() : mimic(index).mimic()).catch(flags)));
  }

  async fetchAndBlock() {
    const stub = this.env.DESKS.getByName("asked twice");
    const fetched = stub.fetch(new Request("http://desk/fetched", { method: "POST", body: "text" })).then(() => "answered", String);
    await this.ctx.blockConcurrencyWhile(() => stub.add("called"));
    return fetched;
  }

  /** Says in what order the calls arrived. */
  async blockAmidCalls(name) {
    const stub = this.env.DESKS.getByName(name);
    await stub.add("opened");
    const calls = [stub.fetch(new Request("http://desk/first", { method: "POST", body: "text" })), stub.fetch("http://desk/second")];
    if (name === "rpc") calls.push(stub.add("rpc"));
    const inBlock = async () => {
      await scheduler.wait(1);
      if (name === "fetch") await stub.fetch("http://desk/block");
      else if (name !== "idle") await stub.add("/block");
    };
    await (name === "transaction" ? this.ctx.storage.transaction(inBlock) : this.ctx.blockConcurrencyWhile(inBlock));
    await Promise.all([...calls, name === "idle" ? stub.add("/last") : stub.fetch("http://desk/last")]);
    return (await stub.add("")).slice(1, -1);
  }

  /** The block makes no call on the stub, and lasts until that stub's RPC has arrived. */
  async fetchCallAndBlock() {
    const [stub, watcher] = [0, 1].map(() => this.env.DESKS.getByName("watched"));
    const fetched = stub.fetch(new Request("http://desk/fetched", { method: "POST", body: "text" })).then(() => "answered", String);
    const called = stub.add("called");
    await this.ctx.blockConcurrencyWhile(async () => {
      while (!(await watcher.add("asked")).includes("called")) await scheduler.wait(100);
    });
    await called;
    return fetched;
  }

  /** The block lasts until a call has arrived, or for 15 s. */
  async fetchCallAndWait() {
    const [stub, watcher] = [0, 1].map(() => this.env.DESKS.getByName("passed"));
    const calls = [stub.fetch(new Request("http://desk/fetched", { method: "POST", body: "text" })), stub.add("called")];
    await this.ctx.blockConcurrencyWhile(async () => {
      for (const end = Date.now() + 15_000; Date.now() < end && !(await watcher.entries()).length; ) await scheduler.wait(100);
    });
    await Promise.all(calls);
    return stub.add("");
  }

  mimic() {
    throw new Error("the same words");
  }

  spin(ms) {
    for (const end = Date.now() + ms; Date.now() < end; );
  }

  take(bytes) {
    return bytes.byteLength;
  }

  async stream() {
    const { readable, writable } = new IdentityTransformStream();
    void writable.getWriter().write(new Uint8Array(1));
    void scheduler.wait(60_000);
    return readable;
  }
}

export class Inner extends WorkerEntrypoint {
  fetch() {
    return new Response("1");
  }

  nothing() {}

  send(stub, url, isKept) {
    post(stub, url, isKept && this.ctx);
  }
}

/** Tells one test's fetches apart, by the number in their requests' queries. */
const markedUrl = ({ url }) => `http://desk/unawaited/${url.split("?")[1]}`;

/** Nobody awaits this `fetch`, but a `keeper` is given it. */
function post(stub, url, keeper) {
  const sent = stub.fetch(url, { method: "POST", body: "text" });
  if (keeper) keeper.waitUntil(sent);
}

const cases = {
  async keptMethod(desk) {
    const stub = desk("kept");
    await stub.add("opened");
    await stub.add("through the gateway");
    const { add } = stub;
    const early = [stub.fetch("http://desk/fetched", { signal: new AbortController().signal }), add("kept")];
    const [, before] = await Promise.all(early);
    // The node no longer waits for the first calls by then.
    await scheduler.wait(15_500);
    await stub.add("fresh");
    return [before, await add("kept again").then((log) => log.at(-1), String)];
  },

  async largeError(desk, length) {
    const other = desk(`beside ${length}`);
    await other.add("opened");
    const waiting = other.wait().catch(String);
    await other.add("after");
    const error = await desk("thrower").fail(Number(length)).catch(({ message }) => message.slice(0, 100));
    await other.release();
    return [error, await waiting];
  },

  resets: (desk, mimics) => desk("judge").tellApart(Array.from({ length: 200 }, (_, index) => desk(`${mimics} ${index}`)), mimics),

  /** Each request takes turns with the others, and then stays until it is released. */
  async overlap(desk, _, env) {
    // With this option a `fetch` is not plain, and so needs a connection.
    for (let i = 0; i < 100; i++) await (await env.INNER.fetch("http://inner/", { signal: null })).text();
    return desk("overlap").wait();
  },

  waiting: async (desk) => (await desk("overlap").add("asked")).filter((it) => it === "waiting").length,
  release: async (desk) => (await desk("overlap").release()) ?? null,

  /** Makes large calls on an object that is computing, without waiting for them, until one fails. */
  async flood(desk, _, env) {
    const bytes = new ArrayBuffer(8 << 20);
    let failure;
    const spun = desk("overlap").spin(12_000);
    await env.INNER.nothing();
    for (let sent = 0; sent < 64 && !failure; sent++) {
      desk("overlap").take(bytes).catch(({ overloaded, message }) => (failure = { overloaded, message }));
      // This follows on the same connection, so the bytes don't pile up in this process.
      await env.INNER.nothing();
    }
    await spun;
    return failure ?? null;
  },

  fetchAndBlock: (desk) => desk("blocked").fetchAndBlock(),

  fetchCallAndBlock: (desk) => desk("blocked").fetchCallAndBlock(),

  fetchCallAndWait: (desk) => desk("blocked").fetchCallAndWait(),

  blockAmidCalls: (desk, name) => desk("blocked").blockAmidCalls(name),

  unawaited(desk, kind, _, request) {
    const body = { none: null, text: "text", bytes: new Uint8Array(5), stream: new Blob(["text"]).stream() }[kind];
    void desk(kind).fetch(markedUrl(request), { method: "POST", body });
    return null;
  },

  post(desk, name, _, request, ctx) {
    post(desk(name), markedUrl(request), name.endsWith("kept") && ctx);
    return null;
  },

  awaitedPost(desk, name, _, request) {
    const sent = desk(name).fetch(markedUrl(request), { method: "POST", body: "text" });
    return Promise.all([sent, desk("overlap").add("waiting")]).then(() => null);
  },

  async postOnPassedStub(desk, name, env, request) {
    await env.INNER.send(desk(name), markedUrl(request), name.endsWith("kept"));
    return null;
  },

  /** The body is there to be read before the handler's answer closes it. */
  passOn(desk, kind, _, request, ctx) {
    const init = { method: "POST", body: request.body };
    const args = kind === "itself" ? [markedUrl(request), request] : [new Request(markedUrl(request), init)];
    ctx.waitUntil(desk(kind).fetch(...args));
    return null;
  },

  async hasArrived(desk, kind, _, request) {
    const { pathname } = new URL(markedUrl(request));
    for (let tries = 0; tries < 20; tries++) {
      if ((await desk(kind).add("asked")).includes(pathname)) return true;
      await scheduler.wait(10);
    }
    return false;
  },

  /** More than a request may have timers. */
  async fanOut(desk) {
    const fetches = Array.from({ length: 10_001 }, () => desk("many").fetch("no URL").catch(() => {}));
    await Promise.all([scheduler.wait(1), ...fetches]);
    return null;
  },

  async cutStream(desk) {
    const reader = (await desk("streamer").stream()).getReader();
    await reader.read();
    await desk("overlap").add("waiting");
    return reader.read().then(() => "ended", ({ retryable }) => retryable ?? false);
  },
};

export default {
  async fetch(request, env, ctx) {
    const [, name, argument] = new URL(request.url).pathname.split("/");
    return Response.json(await cases[name]((id) => env.DESKS.getByName(id), argument, env, request, ctx));
  },
};
