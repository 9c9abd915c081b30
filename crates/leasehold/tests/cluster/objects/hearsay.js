import { DurableObject } from "cloudflare:workers";

// As a cache of answers would be, which on Cloudflare holds only what is saved.
let lastSold;

export class Stall extends DurableObject {
  sell(seat) {
    this.ctx.storage.kv.put("sold", seat);
    return seat;
  }

  async fetch(request) {
    return new Response(this.sell(await request.text()));
  }

  async buy(way, seat, sink) {
    const [seats, began] = [this.env.STALLS.getByName("seats"), Date.now()];
    if (way === "call") this.sell(seat);
    lastSold = await (way === "fetch" ? (await seats.fetch("http://seats/", { method: "POST", body: seat })).text() : seats.sell(seat));
    const waited = Date.now() - began;
    if (way === "outbound") await fetch(`http://${sink}/MARK`);
    if (way === "error") throw new Error(`${waited}`);
    return waited;
  }

  async spread(seat, sink) {
    this.sell(seat);
    await Promise.all(Array.from({ length: 16 }, (_, name) => this.env.STALLS.getByName(`${name}`).tell(sink)));
  }

  async tell(sink) {
    if (sink) await fetch(`http://${sink}/MARK`);
  }

  async overhear(seat) {
    const isSold = () => lastSold === seat;
    while (!isSold()) await scheduler.wait(1);
    return 0;
  }
}

export default {
  async fetch(request, env) {
    const [, way, sink] = new URL(request.url).pathname.split("/");
    const seat = crypto.randomUUID();
    if (way === "spread") return new Response(await env.STALLS.getByName("seats").spread(seat, sink));
    const bought = env.STALLS.getByName("cart").buy(way, seat, sink).catch((error) => Number(error.message));
    return Response.json(await (way === "neighbour" ? env.STALLS.getByName("neighbour").overhear(seat) : bought));
  },
};
