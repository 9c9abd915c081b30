// Runs its client's code, with tools that sell an object's seats.

import { DurableObject } from "cloudflare:workers";
import { DynamicWorkerExecutor } from "@cloudflare/codemode";

export class Hall extends DurableObject {
  run(code) {
    const { kv } = this.ctx.storage;
    const fns = {
      sold: async () => [...kv.list()].length,
      async sell(seat) {
        if (kv.get(seat)) throw new Error(`${seat} is sold`);
        kv.put(seat, true);
        return seat;
      },
    };
    return new DynamicWorkerExecutor({ loader: this.env.LOADER }).execute(code, [{ name: "hall", fns }]);
  }
}

export default {
  fetch: async (request, env) => Response.json(await env.HALLS.getByName("main").run((await request.text()) || "async () => hall.sold()")),
};
