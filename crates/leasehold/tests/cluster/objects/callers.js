import { DurableObject } from "cloudflare:workers";

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
let isolate;
const here = () => (isolate ??= crypto.randomUUID());

export class Thing extends DurableObject {
  seen = [];

  add() {
    const count = (this.ctx.storage.kv.get("count") ?? 0) + 1;
    this.ctx.storage.kv.put("count", count);
    return count;
  }
  grow() {
    for (let part = 0; part < 16; part++) this.ctx.storage.kv.put(`part ${part}`, crypto.getRandomValues(new Uint8Array(65536)));
    return "grown";
  }
  describe() {
    return { isolate: here(), version: this.env.VERSION, count: this.ctx.storage.kv.get("count") ?? 0 };
  }
  /** It writes nothing itself. */
  addTo(name) {
    return this.env.THINGS.getByName(name).add();
  }
  async addToAndAdd(name) {
    await this.addTo(name);
    return this.add();
  }
  async wait(ms) {
    await sleep(ms);
    return "waited";
  }
  note(step) {
    return this.seen.push(step) && this.seen;
  }
  async keep(request) {
    this.add();
    await request.arrayBuffer();
    return Response.json(this.add());
  }
  fetch(request) {
    if (request.method === "PUT") return this.keep(request);
    if (request.url.endsWith("/endless")) return new Response(new ReadableStream({ pull: async (out) => out.enqueue(await sleep(20).then(() => new Uint8Array(1))) }));
    return Response.json(this.note(Number(new URL(request.url).pathname.slice(1))));
  }
}

export default {
  async fetch(request, env, ctx) {
    const url = new URL(request.url);
    const [, action, name] = url.pathname.split("/");
    const argument = url.searchParams.get("with");
    if (action === "health") return Response.json({ isolate: here() });
    const thing = env.THINGS.getByName(name);
    if (action === "where") return Response.json(await thing.describe());
    if (action === "copy") return env.THINGS.getByName(argument).fetch("http://thing/", { method: "PUT", body: (await thing.fetch("http://thing/endless")).body });
    if (action === "loop") for (await thing.describe(); ; );
    if (action === "wait") {
      await thing.describe();
      return Response.json(await thing.wait(Number(argument)).catch(({ retryable }) => ({ retryable })));
    }
    if (action === "later") {
      const before = await thing.describe();
      ctx.waitUntil(sleep(2 * argument).then(() => thing.add()));
      await sleep(Number(argument));
      return Response.json([before.version, (await thing.describe()).version, env.VERSION]);
    }
    if (action === "addTwice") {
      await thing.add();
      await sleep(Number(argument));
      return Response.json(await thing.add());
    }
    if (action === "addUntilItLeaves") {
      let [adds, count, addsElsewhere] = [0, 0, 0];
      const first = (await thing.describe()).isolate;
      while (addsElsewhere < 5) {
        count = await thing.addTo(argument);
        adds++;
        if ((await thing.describe()).isolate !== first) addsElsewhere++;
      }
      return Response.json({ adds, count });
    }
    if (action === "swarm") {
      // New stubs keep coming while the object is opened, so some find it granted before its first call has arrived.
      const calls = [];
      for (let step = 0; step < 40; step++) {
        calls.push(env.THINGS.getByName(name).add());
        await sleep(0);
      }
      return Response.json((await Promise.allSettled(calls)).filter(({ status }) => status === "fulfilled").length);
    }
    if (action === "order") {
      // The first call opens the object, so the others come before, during and after that.
      const calls = [];
      for (let step = 0; step < 60; step++) {
        calls.push(step % 7 === 3 ? thing.fetch(`http://thing/${step}`) : thing.note(step));
        if (step % 5 === 4) await sleep(1);
      }
      await Promise.all(calls);
      return Response.json(await thing.note(60));
    }
    return Response.json(await thing[action](argument));
  },
};
