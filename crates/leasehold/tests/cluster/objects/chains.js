// Carts that confirm an order at once, and then pay for it by whatever chain of steps came with it.

import { DurableObject, RpcTarget, WorkerEntrypoint } from "cloudflare:workers";

const post = (target, body) => target.fetch("http://chain/follow", { method: "POST", body: JSON.stringify(body) }).then((answer) => answer.json());

const objectNamed = (env, name) => (name.startsWith("desk") ? env.LEDGERS : env.CARTS).getByName(name);

/** A step is a way to hand the rest of the chain on, or something to do first. */
async function follow(env, id, [step, ...rest]) {
  if (!step) return;
  const [kind, value] = step;
  const cart = () => objectNamed(env, `${value}`);
  const onward = {
    rpc: () => cart().follow(id, rest),
    fetch: () => post(cart(), [id, rest]),
    ledger: () => env.LEDGERS.getByName(`${value}`).follow(id, rest),
    service: () => env.BOOKS.follow(id, rest),
    self: () => post(env.SHOP, [id, rest]),
    async session() {
      using session = await cart().session();
      await scheduler.wait(100);
      await session.follow(id, rest);
    },
  };
  if (onward[kind]) return void (await onward[kind]());
  const first = {
    batch: () => cart().batch(),
    webhook: () => cart().awaitWebhook(id),
    outsideWebhook: () => cart().awaitConfirmation(id),
    wait: () => scheduler.wait(value),
    d1: () => env.DB.prepare("CREATE TABLE IF NOT EXISTS orders (id)").run().then(() => env.DB.prepare("INSERT INTO orders VALUES (?)").bind(id).run()),
    kv: () => env.KV.put(`${id}/${rest.length}`, "ordered"),
    r2: () => env.R2.put(`${id}/${rest.length}`, "ordered"),
    queue: () => env.QUEUE.send(id),
  };
  await first[kind]();
  await follow(env, id, rest);
}

class Session extends RpcTarget {
  constructor(env) {
    super();
    this.env = env;
  }

  follow(id, chain) {
    return follow(this.env, id, chain);
  }
}

export class Cart extends DurableObject {
  order(id, chain) {
    const { kv } = this.ctx.storage;
    const note = (outcome) => kv.put(`${id}`, [...kv.get(`${id}`), outcome]);
    kv.put(`${id}`, kv.get(`${id}`) ?? []);
    this.ctx.waitUntil(follow(this.env, id, chain).then(() => note("paid"), (error) => note(`${error}`)));
  }

  orderAt(cart, id, chain) {
    return this.env.CARTS.getByName(`${cart}`).order(id, chain);
  }

  follow(id, chain) {
    return follow(this.env, id, chain);
  }

  batched = [];

  async batch() {
    const { promise, resolve } = Promise.withResolvers();
    if (this.batched.push(resolve) === 1) await this.ctx.storage.setAlarm(Date.now() + 50);
    await promise;
  }

  alarm() {
    this.batched.splice(0).forEach((resolve) => resolve());
  }

  unconfirmed = new Map();

  async awaitWebhook(id) {
    const confirmed = this.awaitConfirmation(id);
    await this.env.BOOKS.confirmLater(this.ctx.id.name, id);
    await confirmed;
  }

  awaitConfirmation(id) {
    return new Promise((resolve) => this.unconfirmed.set(id, resolve));
  }

  confirm(id) {
    this.unconfirmed.get(id)?.();
  }

  session() {
    return new Session(this.env);
  }

  async fetch(request) {
    return Response.json((await follow(this.env, ...(await request.json()))) ?? null);
  }

  outcomes() {
    return Object.fromEntries(this.ctx.storage.kv.list());
  }
}

export default class extends WorkerEntrypoint {
  follow(id, chain) {
    return follow(this.env, id, chain);
  }

  version() {
    return this.env.VERSION;
  }

  confirmLater(cart, id) {
    this.ctx.waitUntil(scheduler.wait(3000).then(() => objectNamed(this.env, cart).confirm(id)));
  }

  /** /METHOD/CART calls a cart, with the arguments in the body. */
  async fetch(request) {
    const [, method, cart] = new URL(request.url).pathname.split("/");
    const values = request.body ? await request.json() : [];
    return Response.json((await (cart ? objectNamed(this.env, cart) : this)[method](...values)) ?? null);
  }
}
