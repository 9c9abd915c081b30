// A request's `give-*` headers become its answer's, and each answer is a new random text.
import { DurableObject, WorkerEntrypoint, cache } from "cloudflare:workers";

export class Stock extends DurableObject {
  reads = 0;

  async read(pause) {
    const answer = { count: (await this.ctx.storage.get("count")) ?? 0, reads: ++this.reads };
    await (pause < 0 ? new Promise((resolve) => (this.resume = resolve)) : scheduler.wait(pause));
    return answer;
  }

  fetch(request) {
    return this.ctx.exports.Inner.fetch(request);
  }

  isHolding() {
    return Boolean(this.resume);
  }

  release() {
    this.resume();
    return true;
  }

  async add() {
    const count = ((await this.ctx.storage.get("count")) ?? 0) + 1;
    await this.ctx.storage.put("count", count);
    return count;
  }
}

export class Inner extends WorkerEntrypoint {
  async fetch(request) {
    if (request.headers.has("pass-on")) return passOn(request, this.env, this.ctx);
    const response = await respond(request, this.env);
    response.headers.set("props", JSON.stringify(this.ctx.props));
    return response;
  }

  purge(options) {
    return this.ctx.cache.purge(options);
  }
}

export class Uncached extends WorkerEntrypoint {
  fetch(request) {
    return respond(request, this.env);
  }
}

/** As a gateway, or as a function with the service binding `BACK`. */
async function passOn(request, env, ctx) {
  const { to, props, cf, isMap, next } = JSON.parse(request.headers.get("pass-on"));
  const stub = env[to] ?? (props ? ctx.exports[to]({ props: isMap ? { user: new Map([[1, props]]) } : props }) : ctx.exports[to]);
  const inner = new Request(request, { cf, redirect: "manual" });
  inner.headers.delete("pass-on");
  if (next) inner.headers.set("pass-on", JSON.stringify(next));
  return stub.fetch(inner).catch((error) => new Response(error.message, { status: 599 }));
}

export default {
  async fetch(request, env, ctx) {
    if (request.headers.has("pass-on")) return passOn(request, env, ctx);
    const { pathname } = new URL(request.url);
    if (pathname.startsWith("/through/")) return env.STOCK.getByName(pathname).fetch(request);
    if (request.method === "POST" && pathname === "/add") {
      const count = await env.STOCK.getByName("one").add();
      return Response.json({ count, ...(await ctx.cache.purge({ tags: ["stock"] })) });
    }
    if (request.method === "POST") {
      const options = await request.json();
      const ways = {
        "/purge": () => ctx.cache.purge(options),
        "/invalidate": () => ctx.cache.invalidate(options),
        "/imported": () => cache.purge(options),
        "/inner": () => ctx.exports.Inner.purge(options),
        "/holding": () => env.STOCK.getByName("one").isHolding(),
        "/release": () => env.STOCK.getByName("one").release(),
        "/env": () => Object.keys(env),
      };
      return Response.json(await ways[pathname]());
    }
    return respond(request, env);
  },
};

async function respond(request, env) {
  const given = [...request.headers].filter(([name]) => name.startsWith("give-")).map(([name, value]) => [name.slice(5), value]);
  const { status = 200, size = 36, pause = 0, endless, throws, ...headers } = Object.fromEntries(given);
  if (new URL(request.url).pathname === "/stock") return Response.json(await env.STOCK.getByName("one").read(Number(pause)), { headers });
  await scheduler.wait(Number(pause));
  if (throws) throw new Error(throws);
  if (headers.etag && headers.etag === request.headers.get("if-none-match")) return new Response(null, { status: 304 });
  const text = crypto.randomUUID().padEnd(size, ".");
  const start = (controller) => controller.enqueue(new TextEncoder().encode(text));
  const pull = async (controller) => (endless === "no" ? controller.close() : scheduler.wait(60_000));
  return new Response(endless ? new ReadableStream({ start, pull }) : text, { status: Number(status), headers });
}
