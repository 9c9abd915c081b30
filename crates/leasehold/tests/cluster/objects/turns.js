import { DurableObject } from "cloudflare:workers";

const ROWS = 10;
let processLife;

class Store extends DurableObject {
  fill(version) {
    for (let row = 0; row < ROWS; row++) this.ctx.storage.kv.put(`row${row}`, version);
  }

  // The version that all its rows have, or 0 if it has none.
  version() {
    const versions = [...this.ctx.storage.kv.list()].map(([, version]) => version);
    if (versions.length === 0) return 0;
    return versions.length === ROWS && new Set(versions).size === 1 ? versions[0] : -1;
  }

  // While its answer is unfinished, an instance that has been reset keeps its database open.
  fetch() {
    const { readable, writable } = new TransformStream();
    this.ctx.waitUntil(scheduler.wait(60_000).then(() => writable.close()));
    return new Response(readable);
  }

  clear() {
    return this.ctx.storage.deleteAll();
  }

  forget(key) {
    this.ctx.storage.kv.delete(key);
  }

  handle() {
    return () => {};
  }

  turn({ change, version, ending, isSlow }) {
    const { storage, facets } = this.ctx;
    const work = () => {
      if (change === "Replace" || change === "ReplaceTwice") storage.deleteAll();
      if (change === "ReplaceTwice") {
        this.fill(-2);
        storage.deleteAll();
      }
      if (change === "DeleteFacet") facets.delete("copy");
      if (change === "CloneFacet") facets.clone("original", "copy");
      if (ending !== "HeapBeforeWriting") this.fill(version);
      // After a slow turn the event loop polls before it goes on to commit.
      if (isSlow) for (let step = 0; step < 2e7; step++) this.step = step;
      if (ending === "Abort") this.ctx.abort();
      if (ending === "Throw") throw new Error("thrown");
      if (ending.startsWith("Heap")) for (const kept = []; ; ) kept.push(Array.from({ length: 1e5 }, () => 0.5));
      if (ending === "Violate") {
        storage.sql.exec(`CREATE TABLE parent (id INTEGER PRIMARY KEY);
          CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES (1)`);
      }
    };
    return ending === "Throw" ? this.ctx.blockConcurrencyWhile(async () => work()) : work();
  }

  // Each of these has a transaction open while the loop is idle, and none is a lost turn.
  async wait(way, version) {
    const { storage, facets } = this.ctx;
    const slowly = (first) =>
      storage.transaction(async () => {
        this.fill(version);
        first?.();
        await scheduler.wait(20);
        await this.env.ROOTS.getByName("another").version();
      });
    if (way === "after") return storage.deleteAll().then(() => slowly());
    if (way === "before") return Promise.all([slowly(), storage.deleteAll()]).then(() => {});
    if (way === "around") return slowly(() => facets.delete("copy"));
    if (way === "plain") return slowly();
    const busily = (first) => slowly(() => void (first?.(), this.spin())).finally(() => (this.isSpinning = false));
    if (way === "busy") return busily();
    if (way === "busyAround") return busily(() => facets.delete("copy"));
  }

  transact(acts, { isAborted, isBusy }) {
    const { facets } = this.ctx;
    let kept;
    const steps = {
      write: () => this.fill(10),
      delete: () => facets.delete("copy"),
      clone: () => facets.clone("original", "copy"),
      thereAndBack: () => (facets.clone("copy", "spare"), facets.delete("copy"), facets.clone("spare", "copy")),
      start: () => this.store("copy").fill(20),
      tryToStart: () => Promise.try(steps.start).catch(() => {}),
      keep: () => void (kept = this.store("copy")),
      startKept: () => kept.fill(20),
    };
    return this.ctx.storage.transaction(async () => {
      for (const act of acts) await steps[act]();
      if (isBusy) this.spin();
      await scheduler.wait(20);
      await this.env.ROOTS.getByName("another").version();
      this.isSpinning = false;
      if (isAborted) this.ctx.abort();
    });
  }

  // While it runs, the loop is never idle.
  async spin() {
    for (this.isSpinning = true; this.isSpinning; ) await scheduler.wait(0);
  }
}

export class Part extends Store {}

export class Root extends Store {
  store(name) {
    return name === "root" ? this : this.ctx.facets.get(name, () => ({ class: this.ctx.exports.Part }));
  }

  async versions(names) {
    return Promise.all(names.map((name) => this.store(name).version()));
  }

  async set(versions) {
    for (const [name, version] of Object.entries(versions)) await this.store(name).fill(version);
  }

  async play(turns, isHeld) {
    const facets = turns.filter(({ store }) => store !== "root").map(({ store }) => this.store(store));
    if (isHeld) this.held = await Promise.all(facets.flatMap((facet) => [facet.fetch("http://facet/"), facet.handle()]));
    const outcomes = await Promise.allSettled(turns.map(async (turn) => this.store(turn.store).turn(turn)));
    return outcomes.map(({ status }) => status === "fulfilled");
  }

  async waitInNewFacet(version) {
    this.ctx.facets.delete("left");
    await this.store("left").wait("plain", version);
  }

  // Tells of a write in a stream, and then undoes it.
  tell() {
    const send = async (controller) => {
      controller.enqueue(new TextEncoder().encode("open "));
      await scheduler.wait(100);
      this.fill(10);
      controller.enqueue(new TextEncoder().encode("written"));
      for (let step = 0; step < 100; step++) await Promise.resolve();
      this.ctx.abort();
    };
    return new Response(new ReadableStream({ start: (controller) => void send(controller) }));
  }

  fetch(request) {
    return request.url.endsWith("/tell") ? this.tell() : super.fetch();
  }

  // Each of these takes SQLite's write lock after a removal, and loses nothing.
  async look(way) {
    const { storage, facets } = this.ctx;
    if (way === "read") {
      await storage.deleteAll();
      storage.sql.exec("DROP TABLE IF EXISTS gone");
    } else if (way === "facet") {
      await this.store("copy").clear();
      facets.abort("copy", "done");
      await this.store("copy").version();
    } else {
      facets.delete("copy");
      await this.store("left").forget("no such key");
      facets.abort("left", "done");
      await this.store("left").version();
    }
  }

  processLife() {
    return (processLife ??= crypto.randomUUID());
  }

  alarm() {}

  // Its alarm is an earlier turn's, and so is the data of the facet that it has made since.
  async emptyThenAbort() {
    await this.ctx.storage.setAlarm(Date.now() + 3_600_000);
    await this.ctx.storage.deleteAll();
    await this.store("left").fill(7);
    await this.ctx.storage.delete("no such key");
    this.ctx.abort();
  }

  async hasAlarm() {
    return (await this.ctx.storage.getAlarm()) !== null;
  }

  async destroy(awaits) {
    await this.ctx.storage.setAlarm(Date.now() + 3_600_000);
    await this.ctx.storage.sync();
    await this.ctx.storage.deleteAll();
    for (let step = 0; step < awaits; step++) await undefined;
    this.ctx.abort();
  }
}

export default {
  async fetch(request, env) {
    const [method, ...args] = await request.json();
    const stub = env.ROOTS.getByName("one");
    if (method === "listen") {
      let heard = "";
      try {
        for await (const chunk of (await stub.fetch("http://root/tell")).body) heard += new TextDecoder().decode(chunk);
      } catch {
        // The stream ends with its object.
      }
      return Response.json(heard);
    }
    try {
      const held = method === "play" && args[1] ? [await stub.fetch("http://root/"), await stub.handle()] : [];
      try {
        return Response.json((await stub[method](...args)) ?? null);
      } finally {
        if (held.length) await scheduler.wait(50);
      }
    } catch (error) {
      return new Response(`${error}`, { status: 500 });
    }
  },
};
