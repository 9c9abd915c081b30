// /NAME gives a tally, after raising it to ?count=N. With ?in=JURISDICTION it is that jurisdiction's.

import { DurableObject } from "cloudflare:workers";

export class Tally extends DurableObject {
  // Each step is a commit.
  async raise(to) {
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
      return Response.json(await tallies.getByName(pathname.slice(1)).raise(Number(searchParams.get("count"))));
    } catch ({ retryable }) {
      return Response.json({ retryable }, { status: 500 });
    }
  },
};
