import { DurableObject, RpcTarget, WorkerEntrypoint } from "cloudflare:workers";

/** Functions that cases run inside a `Probe`, by name. Both sides load the same modules. */
const inside = new Map();

/** Defines a case whose `run` gets a stub, on which `act` and `fetch` run `action` in the object. */
export function remote(action, run) {
  const key = `${inside.size}`;
  inside.set(key, action);
  return (context) => {
    const stub = context.env.PROBES.getByName(context.name);
    const act = (...args) => stub.act(key, ...args);
    const fetch = (init, path = "") => stub.fetch(`https://probe.example/${key}/${path}`, init);
    return run ? run({ ...context, stub, act, fetch, key }) : act();
  };
}

/** As `remote`, but `action` runs in a facet of the object. */
export function inFacet(action, run) {
  const key = `${inside.size}`;
  inside.set(key, action);
  return remote(({ ctx }, ...args) => ctx.facets.get("acting", () => ({ class: ctx.exports.Facet })).act(key, ...args), run);
}

export const friend = (self) => self.env.PROBES.getByName(`${self.ctx.id.name} friend`);

export class Counter extends RpcTarget {
  #count = 0;
  #onDispose;
  hidden = "an own property";

  constructor(onDispose) {
    super();
    this.#onDispose = onDispose;
  }

  add(step = 1) {
    return (this.#count += step);
  }

  get count() {
    return this.#count;
  }

  child() {
    return new Counter();
  }

  [Symbol.dispose]() {
    this.#onDispose?.();
  }
}

export class Probe extends DurableObject {
  log = [];
  nameInConstructor = this.ctx.id.name;

  act(key, ...args) {
    return inside.get(key)(this, ...args);
  }

  fetch(request) {
    return inside.get(new URL(request.url).pathname.split("/")[1])(this, request);
  }

  echo(value) {
    return value;
  }

  whoami() {
    return this.ctx.id.name;
  }

  get answer() {
    return 42;
  }

  get nested() {
    return { deeper: { double: (n) => 2 * n } };
  }

  alarm(info) {
    this.onAlarm?.(info);
  }

  get(key) {
    return `got ${key}`;
  }

  call(value) {
    return `called with ${value}`;
  }

  toJSON(key) {
    this.ctx.storage.kv.put("json", key ?? "none");
    return "remote";
  }

  lastJsonKey() {
    return this.ctx.storage.kv.get("json") ?? "never called";
  }

  catch() {
    return "caught";
  }

  name() {
    return "a method";
  }
}

/** From before RPC: no base class, and `fetch` as a field. */
export class Plain {
  constructor(state) {
    this.state = state;
  }

  fetch = async () => {
    const visits = ((await this.state.storage.get("visits")) ?? 0) + 1;
    await this.state.storage.put("visits", visits);
    return Response.json([visits, Object.keys(this), this.constructor === Plain, this.state.id.name]);
  };

  ping() {}
}

export class OldStore extends Probe {}

export class Unbound extends Probe {}

export class Facet extends DurableObject {
  act(key, ...args) {
    return inside.get(key)(this, ...args);
  }

  whoami() {
    return this.ctx.id.name;
  }

  bump() {
    const count = (this.ctx.storage.kv.get("count") ?? 0) + 1;
    this.ctx.storage.kv.put("count", count);
    return count;
  }
}

export class Broken extends DurableObject {
  constructor(ctx, env) {
    super(ctx, env);
    throw new RangeError("no constructor today");
  }

  ping() {}
}

export class Mute extends DurableObject {}

export class Greeter extends WorkerEntrypoint {
  greet() {
    return `hello ${this.ctx.props.who}`;
  }

  props() {
    return this.ctx.props;
  }

  async connect(socket) {
    const said = await new Response(socket.readable).text();
    await new Response(`${said} at ${(await socket.opened).localAddress}`).body.pipeTo(socket.writable);
  }

  use(stub) {
    return stub.whoami();
  }

  async visit(name) {
    return (await this.env.PLAIN.getByName(name).fetch("https://plain.example/")).status;
  }
}

export async function digest(data) {
  const hash = new Uint8Array(await crypto.subtle.digest("SHA-256", await new Response(data).arrayBuffer()));
  return btoa(String.fromCharCode(...hash));
}

/** A byte stream of `count` chunks, each different. */
export function chunks(count, size) {
  let sent = 0;
  return new ReadableStream({
    type: "bytes",
    pull(controller) {
      if (sent < count) return controller.enqueue(new Uint8Array(size).fill(sent++));
      controller.close();
      controller.byobRequest?.respond(0);
    },
  });
}

export async function until(test) {
  while (!(await test())) await scheduler.wait(10);
  return true;
}
