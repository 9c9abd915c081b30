// Classes and instances behind Proxies, as libraries for tracing and ORMs make them.

import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";
import { differs, outcome, outcomes } from "../runner.js";
import { remote } from "./classes.js";

/** Its Proxy notes each call that passes it, and any name of the platform's that it is asked for. */
export class Traced extends DurableObject {
  #trace = [];
  field = "private";

  constructor(ctx, env) {
    super(ctx, env);
    const trace = this.#trace;
    return new Proxy(this, {
      get(target, key) {
        const value = target[key];
        if (String(key).startsWith("__")) trace.push(key);
        return typeof value === "function" ? (...args) => (trace.push(key), value.apply(target, args)) : value;
      },
      defineProperty: (_, key) => !trace.push(`define ${key}`),
    });
  }

  get size() {
    return this.#trace.length;
  }

  trace() {
    return this.#trace.splice(0);
  }

  fetch() {
    return Response.json(this.trace());
  }
}

export class Sealed extends DurableObject {
  #secret = "kept";
  isSealed = false;

  constructor(ctx, env) {
    super(ctx, env);
    Object.seal(this).isSealed = true;
  }

  secret() {
    return [this.#secret, this.isSealed];
  }
}

export class Api extends WorkerEntrypoint {
  role() {
    return [this.env.role ?? "none", this.ctx.props];
  }

  fetch() {
    return Response.json(this.role());
  }

  toJSON(...given) {
    return ["remote", given];
  }

  ask(api) {
    return roleOf(api);
  }
}

const withRole = (role) => new Proxy(Api, { construct: (target, [ctx, env]) => new target(ctx, { ...env, role }) });
export const Admin = withRole("admin");
export const Guest = withRole("guest");

export class Delegate extends WorkerEntrypoint {
  constructor(ctx, env) {
    super(ctx, env);
    return new Api(ctx, { ...env, role: "delegate" });
  }
}

const roleOf = async (api) => [await api.role(), await (await api.fetch("https://api.example/")).json()];
const eachRole = (ctx, ask) => Promise.all(["Admin", "Api", "Delegate", "Guest"].map((name) => ask(ctx.exports[name]({ props: { name } }))));

export default {
  instanceBehindAProxy({ ctx, name }) {
    const stub = ctx.exports.Traced.getByName(name);
    return outcomes([() => stub.field, () => stub.missing(), () => stub.size, () => stub.trace(), async () => (await stub.fetch("https://traced.example/")).json()]);
  },
  sealedInstance: ({ ctx, name }) => outcomes(["secret", "toString"].map((key) => () => ctx.exports.Sealed.getByName(name)[key]())),
  wrappedEntrypoints: ({ ctx }) => eachRole(ctx, roleOf),
  wrappedEntrypointsPassedToAnObject: remote((_, api) => roleOf(api), ({ ctx, act }) => eachRole(ctx, act)),
  wrappedEntrypointsPassedToAnEntrypoint: ({ ctx }) => eachRole(ctx, (api) => ctx.exports.Api.ask(api)),
  exportPassedWithoutACall: async ({ ctx }) => JSON.stringify(await outcome(() => ctx.exports.Api.ask(ctx.exports.Guest))).includes("DataCloneError"),
  entrypointAsAValue({ ctx }) {
    const [{ Guest }, stub, names] = [ctx.exports, ctx.exports.Guest({}), []];
    for (const name in stub) names.push(name);
    return [JSON.stringify({ stub }), names, Object.is(Guest.fetch, Guest.fetch), Object.is(stub.fetch, stub.fetch)];
  },
  entrypointsMethodNamedToJson: ({ ctx }) => outcomes([ctx.exports.Guest, ctx.exports.Guest({})].flatMap((stub) => [() => stub.toJSON(), () => stub.toJSON(1)])),
  entrypointsToJsonWithAKey: differs([["remote", ["key"]], { Fetcher: {} }], ({ ctx }) => Promise.all([ctx.exports.Guest, ctx.exports.Guest({})].map((stub) => stub.toJSON("key")))),
  replacerIsGivenAnEntrypoint({ ctx }) {
    const stub = ctx.exports.Guest({});
    return JSON.stringify([stub], (_, value) => (value === stub ? "the stub" : value));
  },
  entrypointsInJson: ({ ctx }) => JSON.stringify([ctx.exports.Guest, { plain: ctx.exports.Guest, made: ctx.exports.Guest({}) }]),
  looksOfAnEntrypoint: ({ ctx }) => [ctx.exports.Guest, ctx.exports.Guest({})].map((stub) => [typeof stub, `${stub}`, "fetch" in stub, Object.keys(stub)]),
};
