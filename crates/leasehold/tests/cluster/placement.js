// /NAME gives a tally, after raising it to ?count=N. With ?in=JURISDICTION it is that jurisdiction's.
// With ?spin=N it first computes for that many steps.

import { DurableObject } from "cloudflare:workers";

export class Tally extends DurableObject {
  // Each step is a commit.
  async raise(to, steps) {
    this.sum = 0;
    for (let step = 0; step < steps; step++) this.sum += Math.sqrt(step);
    const { storage } = this.ctx;
    let count = storage.kv.get("count") ?? 0;
    while (count < to) {
      storage.kv.put("count", ++count);
      await storage.sync();
    }
    return count;
  }
}

export default {
  async fetch(request, env) {
    const { pathname, searchParams } = new URL(request.url);
    const tallies = env.TALLIES.jurisdiction(searchParams.get("in") ?? undefined);
    try {
      return Response.json(await tallies.getByName(pathname.slice(1)).raise(Number(searchParams.get("count")), Number(searchParams.get("spin"))));
    } catch ({ retryable }) {
      return Response.json({ retryable }, { status: 500 });
    }
  },
};
