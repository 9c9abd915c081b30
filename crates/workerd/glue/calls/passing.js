// Stubs that are passed in calls.
//
// workerd passes a native stub as a token that only the same process can open. So the sender's
// node hands each token back to ask what it stands for, and the receiver's node has its process
// make a token for a proxy to that. crates/calls/src/passing.rs is the other end.

import current from "cloudflare-internal:env";
import workers from "cloudflare-internal:workers";
import { watchAnswers } from "leasehold:answered";
import { fetchOf, nameEntrypoints, ownEntrypoint } from "leasehold:entrypoints";
import { alone, send } from "leasehold:lanes";
import { apply, defineProperty, sealed } from "leasehold:primordials";
import "leasehold:requests";
import { rethrow } from "leasehold:resets";
import { NOTHING, claimExports, proxyStub } from "leasehold:stubs";
import { fetcher, fitsGateway, gateway, keepingUrl, origin } from "leasehold:ways";

/** The method by which a stub of this process is asked what it stands for. */
const IDENTIFY = "__leasehold_identify";
const EXPORTED = "ctx.exports.";
/** Stubs whose last call is remembered. When there are more, the longest unused is forgotten. */
const MAX_ROUTES = 16_384;

/** @typedef {{ target: string, props?: unknown }} Identity */

/** Answers stay in this isolate, so calling `IDENTIFY` from another function reveals nothing. */
const answers = sealed(/** @type {Map<number, Identity | undefined>} */ (new Map()));
let tickets = 0;
/** Each call on a proxy is a request of its own, so its stub's route is kept here. */
const routes = sealed(/** @type {Map<unknown, import("leasehold:lanes").Route>} */ (new Map()));

const bindings = current.getCurrentEnv();
if (bindings?.__leasehold === NOTHING) delete bindings.__leasehold;
/** The bindings that belong in `ctx.exports`, as an exported workflow's does. */
const exported = Object.keys(bindings ?? {}).filter((name) => name.startsWith(EXPORTED)).map((name) => {
  const binding = bindings?.[name];
  delete bindings?.[name];
  return { name: name.slice(EXPORTED.length), binding };
});

/**
 * Prepares `ctx.exports`.
 *
 * It returns something to export, since workerd reads that just after it has made `ctx.exports`.
 * That is filled before the next microtask runs, which is during the first event.
 * @param {unknown} [handlers] The default export, if it may call objects.
 */
export function offer(handlers) {
  const restore = watchAnswers(handlers);
  return {
    get fetch() {
      const exports = current.getCurrentExports();
      claimExports(exports);
      for (const { name, binding } of exported.splice(0)) defineProperty(exports ?? {}, name, { get: () => binding, set() {}, enumerable: true });
      void Promise.resolve(undefined).then(() => (restore?.(), claimExports(exports), nameEntrypoints(exports ?? {})));
      return () => new Response(null, { status: 404 });
    },
  };
}

/**
 * @param {number} ticket
 * @param {Identity} identity
 */
function answer(ticket, identity) {
  if (answers.has(ticket)) answers.set(ticket, identity);
}

/** @param {any} stub */
async function identify(stub) {
  const ticket = ++tickets;
  answers.set(ticket, undefined);
  try {
    await stub[IDENTIFY](ticket);
    return /** @type {Identity} */ (answers.get(ticket));
  } finally {
    answers.delete(ticket);
  }
}

/**
 * What the node may ask.
 * @param {ProxyProps} props
 * @returns {Record<string, Function>}
 */
const translator = ({ target, stub }) => ({
  target: async (/** @type {unknown} */ passed) => new TextEncoder().encode((await identify(passed)).target).buffer,
  props: async (/** @type {unknown} */ passed) => (await identify(passed)).props,
  make: () => proxyStub({ target, stub }),
  ping: () => 0,
});

/** @param {ProxyProps} props */
function routeOf({ target, stub = 0 }) {
  const route = routes.get(stub) ?? { target, stub, lane: undefined };
  routes.delete(stub);
  if (routes.size >= MAX_ROUTES) routes.delete(routes.keys().next().value);
  if (stub) routes.set(stub, route);
  return route;
}

/**
 * Lets workerd follow the rest of a method's path, which it won't do through a remote property.
 * @param {any} remote
 * @returns {Function}
 */
function onward(remote) {
  return new Proxy(() => {}, {
    apply: (_, __, args) => apply(remote, undefined, args).catch(rethrow),
    getOwnPropertyDescriptor: () => ({ configurable: true }),
    get: (_, key) => (key === "then" ? (/** @type {unknown[]} */ ...args) => remote.catch(rethrow).then(...args) : onward(remote[key])),
  });
}

/** The entrypoint behind a stub that was passed on. It forwards one call to the node. */
export class StubProxy extends workers.WorkerEntrypoint {
  /**
   * @param {{ props: ProxyProps, exports: Exports }} ctx
   * @param {unknown} env
   */
  constructor(ctx, env) {
    super(ctx, env);
    const { props, exports } = ctx;
    claimExports(exports);
    const own = ownEntrypoint(props);
    /** @type {(call: (stub: any) => any, way?: ReturnType<typeof keepingUrl>, hasBody?: boolean) => any} */
    const forward = (call, way, hasBody) => (own ? call(own) : send(routeOf(props), call, "proxied", way, hasBody));
    /** @type {Record<string | symbol, Function | undefined>} */
    const handlers = {
      fetch(/** @type {Request} */ request) {
        const cached = own && fetchOf(props.target, props.options?.props, own);
        return (cached ? cached(request) : forward((stub) => stub.fetch(request), keepingUrl(request), request.body !== null)).catch(rethrow);
      },
      async connect(/** @type {Socket} */ near) {
        const { localAddress } = await near.opened;
        const far = forward((stub) => stub.connect(localAddress, { allowHalfOpen: true }));
        await Promise.all([near.readable.pipeTo(far.writable), far.readable.pipeTo(near.writable)]);
      },
    };
    // workerd reads all the handlers first. Only for the method that was called does it ask
    // whether that is an own property.
    let isCalled = false;
    return new Proxy(this, {
      getOwnPropertyDescriptor: () => void (isCalled = true),
      get(_, key) {
        if (!isCalled || typeof key !== "string") return handlers[key];
        if (props.translator) return translator(props)[key];
        if (key === IDENTIFY) return (/** @type {number} */ ticket) => answer(ticket, { target: props.target, props: props.options?.props });
        if (key in Object.prototype) return Reflect.get(Object.prototype, key);
        if (own) return onward(own[key]);
        const address = origin(true) + alone(routeOf(props));
        return onward((fitsGateway(key) ? gateway(address) : fetcher(address, undefined, true))[key]);
      },
    });
  }
}
