import { DurableObject } from "cloudflare:workers";

export class Till extends DurableObject {
  sell() {
    const sold = (this.ctx.storage.kv.get("sold") ?? 0) + 1;
    this.ctx.storage.kv.put("sold", sold);
    return sold;
  }
}

export default {
  async fetch(_, env) {
    const tables = await env.ORDERS.prepare("SELECT name FROM sqlite_schema WHERE name = 'orders'").all();
    return Response.json({ sold: await env.TILLS.getByName("front").sell(), isMigrated: tables.results.length > 0, key: env.KEY });
  },
};
