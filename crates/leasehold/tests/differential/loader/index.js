import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";
import { differs, outcome, outcomes, suite } from "../runner.js";

const SOURCE = `import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";
  let calls = 0;
  export default class extends WorkerEntrypoint {
    fetch(request) { return new Response(request.body ?? request.url); }
    count() { return ++calls; }
    given() { return [this.env, this.ctx.props]; }
    ask(...args) { return this.env.ECHO.echo(...args); }
    call(callback) { return callback(2); }
    async out() { return (await fetch("http://outside.invalid/a", { method: "POST", body: "b" })).text(); }
    later(name) { this.ctx.waitUntil(scheduler.wait(50).then(() => this.env.ECHO.note(name))); }
    print(line) { console.log(line); }
  }
  export const named = { fetch: () => new Response("named") };
  export class Counter extends DurableObject {
    add() { const { kv } = this.ctx.storage; kv.put("n", (kv.get("n") ?? 0) + this.ctx.props.step); return kv.get("n"); }
  }`;

const code = (more) => ({ compatibilityDate: "2026-06-01", mainModule: "a.js", modules: { "a.js": SOURCE }, globalOutbound: null, ...more });
const text = async (entrypoint, init) => (await entrypoint.fetch("http://loaded/path", init)).text();
const fresh = () => crypto.randomUUID();

/** What `use` makes of the code under a name, under none, and from `load`. */
const eachWay = ({ LOADER }, more, use = (worker) => text(worker.getEntrypoint())) =>
  outcomes([() => use(LOADER.get(fresh(), async () => code(more))), () => use(LOADER.get(null, () => code(more))), () => use(LOADER.load(code(more)))]);

async function noted(env, name) {
  for (;;) {
    const note = await env.PARENTS.getByName(name).noted();
    if (note) return note;
    await scheduler.wait(20);
  }
}

export class Echo extends WorkerEntrypoint {
  async fetch(request) {
    return new Response(`${request.method} ${request.url} ${await request.text()}`);
  }
  echo(...args) {
    return [this.ctx.props, args];
  }
  note(name) {
    return this.env.PARENTS.getByName(name).note("late");
  }
  tail([{ logs, outcome: ended }]) {
    return this.env.PARENTS.getByName(this.ctx.props.name).note([ended, logs.map((log) => log.message)]);
  }
}

export class Parent extends DurableObject {
  note(value) {
    this.ctx.storage.kv.put("note", value);
    return value;
  }
  noted() {
    return this.ctx.storage.kv.get("note");
  }
  async facet() {
    const start = (step) => () => ({ class: this.env.LOADER.get("facet", code).getDurableObjectClass("Counter", { props: { step } }) });
    const first = await this.ctx.facets.get("a", start(1)).add();
    this.ctx.facets.abort("a", new Error("new code"));
    return [first, await this.ctx.facets.get("a", start(10)).add(), this.ctx.facets.abort("a", new Error("done"))];
  }
  stream() {
    this.note("sent");
    return text(this.env.LOADER.load(code()).getEntrypoint(), { method: "POST", body: new Blob(["body"]).stream() });
  }
}

const KINDS = {
  "src/a.js": `import b from "./b.js"; import c from "./c"; import t from "./t"; import d from "./d"; import j from "./j"; import w from "./w";
    export default { fetch: () => Response.json([b, c, t, d.byteLength, j, w instanceof WebAssembly.Module]) };`,
  "src/b.js": { js: "export default 1" },
  "src/c": { cjs: "module.exports = 2" },
  "src/t": { text: "é" },
  "src/d": { data: new ArrayBuffer(3) },
  "src/j": { json: { a: [4] } },
  "src/w": { wasm: new Uint8Array([0, 97, 115, 109, 1, 0, 0, 0]) },
};
const only = (source, more) => ({ modules: { "a.js": source }, ...more });

export default suite({
  fetch: ({ env }) => eachWay(env),
  largeBody: ({ env }) => eachWay(env, {}, async (it) => (await text(it.getEntrypoint(), { method: "POST", body: new Blob([new Uint8Array(3e6)]).stream() })).length),
  entrypoints: ({ env }) => Promise.all(["named", "default", "missing"].map((name) => eachWay(env, {}, (it) => text(it.getEntrypoint(name))))),
  kindsOfModule: ({ env }) => eachWay(env, { mainModule: "src/a.js", modules: KINDS }),
  namesOfTheMainModule: ({ env }) =>
    Promise.all(["./a.js", "/a.js", "a b#é.js", "x/../a.js"].map((mainModule) => eachWay(env, { mainModule, modules: { [mainModule]: SOURCE } }))),
  envAndProps: ({ env }) => eachWay(env, { env: { a: new Map([[1, 2n]]) } }, async (it) => [...(await it.getEntrypoint(null, { props: { b: 1 } }).given())]),
  entrypointInEnv: ({ env, ctx }) => eachWay(env, { env: { ECHO: ctx.exports.Echo({ props: { a: 1 } }) } }, (it) => it.getEntrypoint().ask(2)),
  serviceInEnv: ({ env }) => eachWay(env, { env: { ECHO: env.ECHO } }, (it) => it.getEntrypoint().ask(2)),
  callback: ({ env }) => eachWay(env, {}, (it) => it.getEntrypoint().call((n) => n * 2)),
  noOutbound: ({ env }) => eachWay(env, {}, (it) => it.getEntrypoint().out()),
  outboundToAnEntrypoint: ({ env, ctx }) => eachWay(env, { globalOutbound: ctx.exports.Echo({}) }, (it) => it.getEntrypoint().out()),
  outboundToAService: ({ env }) => eachWay(env, { globalOutbound: env.ECHO }, (it) => it.getEntrypoint().out()),
  flags: ({ env }) => eachWay(env, only("export default { fetch: () => new Response(typeof Buffer) }", { compatibilityFlags: ["nodejs_compat"] })),
  experimental: ({ env }) => Promise.all([false, true].map((allowExperimental) => eachWay(env, { allowExperimental, compatibilityFlags: ["experimental"] }))),
  glueIsOutOfReach: ({ env }) =>
    Promise.all(["leasehold:host", "leasehold:entry", "cloudflare-internal:workers"].map((name) => eachWay(env, only(`import "${name}"; export default {}`)))),
  brokenCode: ({ env }) => Promise.all(["export default {", "throw new RangeError('top')", "export default {}"].map((source) => eachWay(env, only(source)))),
  noDefaultExport: differs("Handler does not export a fetch() function.", async ({ env }) => (await eachWay(env, only("export const a = {}")))[0].threw.message),
  brokenOptions: ({ env }) =>
    Promise.all([{ modules: {} }, { mainModule: undefined }, { compatibilityDate: "soon" }, { compatibilityFlags: "a" }, { compatibilityFlags: null }].map((more) => eachWay(env, more))),
  brokenArguments: ({ env }) => outcomes([() => env.LOADER.get("a"), () => env.LOADER.load(), () => text(env.LOADER.get(fresh(), () => {}).getEntrypoint())]),
  async aNameIsLoadedOnceForEachBinding({ env }) {
    let loads = 0;
    const [name, counts] = [fresh(), []];
    for (const loader of [env.LOADER, env.LOADER, env.OTHER]) counts.push(await loader.get(name, () => (loads++, code())).getEntrypoint().count());
    return [counts, loads];
  },
  codeThatCouldNotBeHad: differs([false, true], async ({ env }) => {
    const name = fresh();
    const loads = async (getCode) => "returned" in (await outcome(() => env.LOADER.get(name, getCode).getEntrypoint().count()));
    return [await loads(() => Promise.reject(new Error("not now"))), await loads(code)];
  }),
  async waitUntil({ env, ctx }) {
    const name = fresh();
    await env.LOADER.get(name, () => code({ env: { ECHO: ctx.exports.Echo({}) } })).getEntrypoint().later(name);
    return noted(env, name);
  },
  async tails({ env, ctx }) {
    const name = fresh();
    await env.LOADER.load(code({ tails: [ctx.exports.Echo({ props: { name } })] })).getEntrypoint().print("line");
    return noted(env, name);
  },
  facet: ({ env, name }) => env.PARENTS.getByName(name).facet(),
  streamFromAnObject: ({ env, name }) => env.PARENTS.getByName(name).stream(),
});
