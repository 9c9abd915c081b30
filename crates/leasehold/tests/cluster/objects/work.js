// Objects that answer, and work on. /NAME/METHOD/ARGUMENT/... calls a method and answers in JSON.

import { DurableObject, waitUntil } from "cloudflare:workers";

export class Clerk extends DurableObject {
  pay(ms) {
    this.ctx.waitUntil(scheduler.wait(ms).then(() => this.ctx.storage.kv.put("state", "paid")));
  }

  payLater(ms) {
    setTimeout(() => this.ctx.storage.kv.put("state", "paid"), ms);
    clearInterval(setInterval(() => {}, 600_000));
  }

  payThroughBank(ms) {
    void this.env.BANKS.getByName("bank").wait(ms).then(() => this.ctx.storage.kv.put("state", "paid"));
  }

  state() {
    return this.ctx.storage.kv.get("state");
  }
}

export class Shop extends DurableObject {
  life = crypto.randomUUID();
  kv = this.ctx.storage.kv;

  order(way, ms, megabytes = 0) {
    const { sql } = this.ctx.storage;
    sql.exec("CREATE TABLE IF NOT EXISTS blobs (bytes)");
    for (let row = 0; row < megabytes; row++) sql.exec("INSERT INTO blobs VALUES (zeroblob(1 << 20))");
    this.kv.put("way", way);
    const paid = () => this.kv.put("state", "paid");
    const pay = () => scheduler.wait(ms).then(paid);
    const ways = {
      promised: () => this.ctx.waitUntil(pay()),
      imported: () => waitUntil(pay()),
      untagged: () => (this.ctx.setHibernatableWebSocketEventTimeout(5000), this.ctx.waitUntil(pay())),
      facet: () => this.clerk().pay(ms),
      facetTimer: () => this.clerk().payLater(ms),
      facetCall: () => this.clerk().payThroughBank(ms),
      facetIdle: () => this.clerk().pay(0),
      facetAborted: () => this.clerk().payLater(ms).then(() => this.ctx.facets.abort("clerk", "dismissed")),
      bankCall: () => void this.env.BANKS.getByName("bank").wait(ms).then(paid),
      endless: () => void setInterval(() => this.ctx.waitUntil(scheduler.wait(2 * ms)), ms),
      outbound: () => void fetch(`${this.env.BANK}/${ms}`).then((answer) => answer.text()).then(paid),
      call: () => void this.env.SHOPS.getByName("bank").wait(ms).then(paid),
      timer: () => void pay(),
      block: () => void this.ctx.blockConcurrencyWhile(() => scheduler.wait(ms / 2)).then(() => scheduler.wait(ms / 2)).then(paid),
      callInBlock: () => void scheduler.wait(50).then(() => this.ctx.blockConcurrencyWhile(() => this.env.BANKS.getByName("bank").wait(ms))).then(paid),
      untaggedBlock: () => (this.ctx.setHibernatableWebSocketEventTimeout(5000), void scheduler.wait(50).then(() => this.ctx.blockConcurrencyWhile(pay))),
      alarm: () => (this.kv.put("ms", ms), this.ctx.storage.setAlarm(Date.now())),
      alarms: () => (this.kv.put("each", ms), this.ctx.storage.setAlarm(Date.now())),
      webhook: () => this.ctx.waitUntil(new Promise((resolve) => (this.hear = resolve)).then(paid)),
      batch: () => (this.kv.delete("state"), ways.webhook(), this.ctx.storage.setAlarm(Date.now() + ms)),
      batches: () => this.lifeOfIdle().then((life) => this.ctx.waitUntil(this.twoBatchesAfter(life).then(paid))),
      billing: () => ways.alarm(),
      outboundBilling: () => ways.alarm(),
      ticking: () => void setInterval(() => {}, ms),
      none: paid,
    };
    return Promise.resolve(ways[way]()).then(() => this.life);
  }

  async alarm({ retryCount }) {
    if (retryCount > 0) this.kv.put("retries", retryCount);
    if (this.kv.get("way").startsWith("batch")) return this.webhook();
    if (/billing/i.test(this.kv.get("way"))) return this.bill();
    if (this.kv.get("each")) return this.ringAgain();
    await this.ctx.storage.setAlarm(Date.now() + 3_600_000);
    await scheduler.wait(this.kv.get("ms"));
    this.kv.put("state", "paid");
  }

  async lifeOfIdle() {
    return (await this.env.SHOPS.getByName("idle").state()).life;
  }

  /** Begins once an idle object shows that the deploy has come, however slow that is. */
  async twoBatchesAfter(life) {
    while ((await this.lifeOfIdle()) === life) await scheduler.wait(300);
    for (const ms of [3000, 100]) {
      await this.ctx.storage.setAlarm(Date.now() + ms);
      await new Promise((resolve) => (this.hear = resolve));
    }
  }

  bill() {
    if (this.kv.get("way") === "billing") this.ctx.waitUntil(scheduler.wait(this.kv.get("ms")));
    else void fetch(`${this.env.BANK}/${this.kv.get("ms")}`).then((answer) => answer.text());
    return this.ctx.storage.setAlarm(Date.now() + 200);
  }

  retries() {
    return this.kv.get("retries") ?? 0;
  }

  runs() {
    return this.owed() + this.payments();
  }

  overdue() {
    return this.owed() === 0 && Date.now() - this.kv.get("rang") > 500;
  }

  async changeOverdue(change) {
    if (!this.overdue()) return null;
    const { storage } = this.ctx;
    const said = { change, runs: this.runs(), alarm: await storage.getAlarm() };
    const changes = {
      nothing() {},
      delete: () => storage.deleteAlarm(),
      putOff: () => storage.setAlarm(Date.now() + 3_600_000),
      transaction: () => storage.transaction((transaction) => transaction.deleteAlarm()),
      rollBack: () => storage.transaction((transaction) => transaction.deleteAlarm().then(() => transaction.rollback())),
    };
    await changes[change]();
    this.ctx.waitUntil(scheduler.wait(3000));
    return said;
  }

  /** An alarm that is cut leaves one more owed. */
  async ringAgain() {
    this.kv.put("gap", Math.max(this.gap(), Date.now() - (this.kv.get("rang") ?? Date.now())));
    this.kv.put("owed", this.owed() + 1);
    await scheduler.wait(this.kv.get("each"));
    this.kv.put("owed", this.owed() - 1);
    this.kv.put("payments", this.payments() + 1);
    this.kv.put("rang", Date.now());
    await this.ctx.storage.setAlarm(Date.now());
  }

  /** The longest time between one alarm and the next. */
  gap() {
    return this.kv.get("gap") ?? 0;
  }

  computeFor(ms) {
    for (const ends = Date.now() + ms; Date.now() < ends; );
  }

  keepOrdering(count, way = "timer") {
    const place = async () => {
      for (let order = 0; order < count; order++) await Promise.all([this.env.SHOPS.getByName("cart").owe(way), scheduler.wait(100)]);
    };
    this.ctx.waitUntil(place());
  }

  owe(way) {
    this.kv.put("owed", this.owed() + 1);
    this.ctx.waitUntil((way === "bank" ? this.env.BANKS.getByName("bank").wait(2500) : scheduler.wait(500)).then(() => this.kv.put("owed", this.owed() - 1)));
  }

  webhook() {
    this.hear?.();
  }

  owed() {
    return this.kv.get("owed") ?? 0;
  }

  async notify(name) {
    return (await this.env.SHOPS.getByName(name).fetch("http://shop/", { method: "POST", body: new Uint8Array(1) })).ok;
  }

  fetch() {
    return new Response("noted");
  }

  buy(ms) {
    this.ctx.waitUntil(this.env.SHOPS.getByName("bank").wait(ms).then(() => this.kv.put("payments", this.payments() + 1)));
  }

  computeAndBuy(rounds) {
    let sum = 0;
    for (let round = 0; round < rounds; round++) sum += Math.sin(round);
    this.buy(100);
    return sum;
  }

  ask() {
    return this.env.SHOPS.getByName("bank").payments();
  }

  async authorize(ms, laterMs) {
    await fetch(`${this.env.BANK}/${ms}`);
    void scheduler.wait(laterMs).then(() => this.kv.put("payments", this.payments() + 1));
  }

  hoard(megabytes) {
    (this.hoarded ??= []).push(new Uint8Array(megabytes << 20).fill(1));
  }

  payments() {
    return this.kv.get("payments") ?? 0;
  }

  clerk() {
    return this.ctx.facets.get("clerk", () => ({ class: this.ctx.exports.Clerk }));
  }

  wait(ms) {
    return scheduler.wait(ms);
  }

  async state() {
    const state = this.kv.get("way")?.startsWith("facet") ? await this.clerk().state() : this.kv.get("state");
    return { state: state ?? "unpaid", life: this.life };
  }
}

export default {
  async fetch(request, env) {
    const [, name, method, ...values] = new URL(request.url).pathname.split("/");
    return Response.json((await env.SHOPS.getByName(name)[method](...values.map((it) => (isNaN(it) ? it : Number(it))))) ?? null);
  },
};
