import { DurableObject } from "cloudflare:workers";

const code = (env) => ({ compatibilityDate: "2026-12-01", mainModule: "a.js", modules: { "a.js": env.SOURCE } });
const named = (env, name) => env.LOADER.get(name, () => code(env));

export class Parent extends DurableObject {
  facet(method, ...args) {
    return this.ctx.facets.get("part", () => ({ class: named(this.env, "part").getDurableObjectClass("Part") }))[method](...args);
  }
  loaded(method, ...args) {
    return named(this.env, this.ctx.id.name).getEntrypoint()[method](...args);
  }
  async hearFacet(isLost) {
    const reading = (await this.facet("open")).getReader().read();
    const hearing = reading.then(({ done }) => this.ctx.storage.kv.put("heard", !done));
    await Promise.allSettled([hearing, this.facet("sell", isLost)]);
  }
  async afterHearing() {
    return [await this.facet("isSold"), this.ctx.storage.kv.get("heard") ?? false];
  }
  async tellLoaded(isLost) {
    let news;
    await this.loaded("listen", new ReadableStream({ start: (controller) => void (news = controller) }));
    this.ctx.storage.kv.put("sold", true);
    news.enqueue(new Uint8Array(1));
    if (isLost) this.ctx.abort("lost");
    while (!(await this.loaded("hasHeard"))) await scheduler.wait(5);
  }
  async afterTelling() {
    return [this.ctx.storage.kv.get("sold") ?? false, await this.loaded("hasHeard")];
  }
}

const actions = {
  call: (env, method, ...args) => named(env, "one").getEntrypoint()[method](...args),
  object: (env, name, method, ...args) => env.PARENTS.getByName(name)[method](...args),
  load: (env, more) => env.LOADER.load({ ...code(env), ...more }).getEntrypoint().count(),
  get: (env, more) => env.LOADER.get(crypto.randomUUID(), () => ({ ...code(env), ...more })).getEntrypoint().count(),
  changingFlag(env) {
    const names = ["nodejs_als", "python_made_up"];
    return actions.load(env, { compatibilityDate: "2026-01-01", compatibilityFlags: [{ toString: () => names.shift() }] });
  },
  async churn(env) {
    const count = (name, waitMs) => named(env, name).getEntrypoint().count(waitMs);
    const held = named(env, "held").getEntrypoint();
    const slow = held.count(1500);
    for (let i = 0; i < 800; i++) await Promise.all([count(i % 2 ? crypto.randomUUID() : null), count("hot")]);
    return { slow: await slow, held: await held.count(), again: await count("held"), hot: await count("hot") };
  },
};

export default {
  async fetch(request, env) {
    const [action, ...args] = await request.json();
    try {
      return Response.json({ returned: (await actions[action](env, ...args)) ?? null });
    } catch (error) {
      return Response.json({ thrown: error.message });
    }
  },
};
