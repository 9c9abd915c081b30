import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

export class Shop extends DurableObject {
  add() {
    this.ctx.storage.kv.put("count", this.count() + 1);
    return this.count();
  }

  count() {
    return this.ctx.storage.kv.get("count") ?? 0;
  }

  compute(steps = 6e7) {
    let sum = 0;
    for (let step = 0; step < steps; step++) sum = (sum * 31 + step) | 0;
    return sum;
  }

  async spin() {
    for (;;) {
      this.sum = this.compute(2e7);
      // So the other object is called even while the test's client has no turn on a core.
      await Promise.all([scheduler.wait(0), this.env.SHOPS.getByName("b").count()]);
    }
  }

  // 200 MB.
  hoard() {
    return Array.from({ length: 25 }, () => Array.from({ length: 1e6 }, () => 0.5)).length;
  }

  sell() {
    return this.ctx.exports.Receipts.sendOnceOpened();
  }
}

export class Receipts extends WorkerEntrypoint {
  sendOnceOpened() {
    const shop = (name) => this.env.SHOPS.getByName(name);
    const send = async () => {
      // A call may fail as its object is reset.
      while (!(await shop("gate").count().catch(() => 0))) await scheduler.wait(50);
      await shop("inbox").add();
    };
    this.ctx.waitUntil(send());
  }
}

export default {
  async fetch(request, env) {
    const [, name, method, times] = new URL(request.url).pathname.split("/");
    if (name === "hoard") return Response.json(Shop.prototype.hoard());
    const answers = await Promise.all(Array.from({ length: Number(times ?? 1) }, () => env.SHOPS.getByName(name)[method]()));
    return Response.json(answers[0] ?? null);
  },
};
