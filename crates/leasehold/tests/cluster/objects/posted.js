import { DurableObject } from "cloudflare:workers";

export class Cart extends DurableObject {
  // The timer keeps its instance.
  stay() {
    setInterval(() => {}, 1000);
  }

  whose() {
    return this.ctx.id.name;
  }

  hoard() {
    this.buffers = Array.from({ length: 4 }, () => new ArrayBuffer(100 << 20));
  }
}

export default {
  async fetch(request, env) {
    const [, name, method] = new URL(request.url).pathname.split("/");
    const outcome = env.CARTS.getByName(decodeURIComponent(name))[method]();
    return Response.json((await outcome.catch(({ retryable }) => ({ retryable }))) ?? null);
  },
};
