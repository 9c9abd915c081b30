// Each call waits for ever in its first run, and the test cuts them all.

import { retryable } from "cloudflare:durable-objects";
import { DurableObject, RpcTarget } from "cloudflare:workers";

class Receipt extends RpcTarget {
  total() {
    return 7;
  }
}

class Base extends DurableObject {
  static {
    retryable(this.prototype.set, this.prototype.fetch, this.prototype.overridden, this.prototype.throws, this.prototype.receipt);
  }

  async set(name, value) {
    const runs = (this.ctx.storage.kv.get(name) ?? 0) + 1;
    this.ctx.storage.kv.put(name, runs);
    if (runs === 1) await scheduler.wait(60_000);
    return value;
  }

  add(name) {
    return this.set(name, "added");
  }

  async fetch(request) {
    if (request.headers.has("leasehold-retry")) throw new Error("The glue's header shows");
    return Response.json(await this.set(request.headers.get("name"), await request.text()));
  }

  throws(name) {
    this.ctx.storage.kv.put(name, (this.ctx.storage.kv.get(name) ?? 0) + 1);
    throw Object.assign(new Error("Its own"), { retryable: true });
  }

  async receipt(name) {
    await this.set(name);
    return new Receipt();
  }

  overridden() {}

  runs() {
    return Object.fromEntries(this.ctx.storage.kv.list());
  }
}

export class Cart extends Base {
  reads = 0;

  // These two are marked when they are asked about, and not when the retry comes, as if a deploy had come between.
  get unmarkedSince() {
    const isQuestion = this.ctx.storage.kv.get("unmarkedSince") && !this.wasAsked;
    this.wasAsked ||= isQuestion;
    return isQuestion ? this.set : this.add;
  }

  get fetch() {
    const { fetch } = Base.prototype;
    return this.ctx.id.name === "two" && !this.reads++ ? (request) => fetch.call(this, request) : fetch;
  }

  block() {
    return this.ctx.blockConcurrencyWhile(() => scheduler.wait(25_000));
  }

  overridden(name) {
    return this.add(name);
  }
}

const post = (name, body) => ({ method: "POST", headers: { name }, body });
const json = (answer) => answer.then((response) => response.json());
const calls = {
  marked(cart, name) {
    const seats = [1];
    const call = cart().set(name, { seats });
    seats.push(2);
    return call;
  },
  fetch: (cart, name) => json(cart().fetch("http://cart/", post(name, "text"))),
  request: (cart, name) => json(cart().fetch(new Request("http://cart/", post(name, "text")))),
  async result(cart, name) {
    const receipt = cart().receipt(name);
    await receipt;
    return receipt.total();
  },
  unmarked: (cart, name) => cart().add(name),
  overridden: (cart, name) => cart().overridden(name),
  unmarkedSince: (cart, name) => cart().unmarkedSince(name),
  fetchUnmarkedSince: (cart, name) => json(cart({}, "two").fetch("http://cart/", post(name, "text"))),
  throws: (cart, name) => cart().throws(name),
  off: (cart, name) => cart({ maxRetries: 0 }).set(name),
  callback: (cart, name) => cart().set(name, () => {}),
  stream: (cart, name) => json(cart().fetch("http://cart/", post(name, new Blob(["text"]).stream()))),
  pipelined: (cart, name) => cart().receipt(name).total(),
  tooMany: (cart) => cart({ maxRetries: 11 }),
};

export default {
  async fetch({ url }, env) {
    const cart = (retry, name = "one") => env.CARTS.getByName(name, { retry: { timeoutMs: 60_000, ...retry } });
    if (url.endsWith("runs")) return Response.json({ ...(await cart().runs()), ...(await cart({}, "two").runs()) });
    if (url.endsWith("set")) return Response.json(await cart().set("set", true));
    if (url.endsWith("impatient")) {
      const stub = cart();
      const blocked = stub.block().then(() => "The block ended first");
      const call = stub.fetch("http://cart/", { ...post("impatient", "text"), signal: AbortSignal.timeout(300) });
      return new Response(await Promise.race([blocked, call.catch((error) => error.name)]));
    }
    const run = async (name) => calls[name](cart, name);
    const outcome = async (name) => [name, await run(name).catch((error) => (error.retryable ? "retryable" : error.name))];
    return Response.json(Object.fromEntries(await Promise.all(Object.keys(calls).map(outcome))));
  },
};
