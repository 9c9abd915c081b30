// /N calls itself N times, and then says what every kind of call on an object gives.

import { DurableObject, RpcTarget } from "cloudflare:workers";

class Seat extends RpcTarget {
  number() {
    return 7;
  }
}

export class Probe extends DurableObject {
  #secret = "private";
  own = () => "an own property";

  async fetch(request) {
    if (request.url.endsWith("/gzip")) return new Response("x".repeat(500), { headers: { "content-encoding": "gzip" } });
    const headers = Object.fromEntries(request.headers);
    const hasDepth = delete headers["leasehold-object-depth"] && request.headers.has("leasehold-object-depth");
    return Response.json({ hasDepth, request: [request.method, request.url, headers, request.cf, await request.text()] });
  }

  method(...args) {
    return [this.#secret, ...args];
  }

  get value() {
    return this.#secret;
  }

  get nested() {
    return { double: (n) => 2 * n };
  }

  get callback() {
    return (n) => n + 1;
  }

  seat() {
    return new Seat();
  }

  fail() {
    throw new RangeError("no seat");
  }
}

export default {
  async fetch(request, env) {
    const left = Number(new URL(request.url).pathname.slice(1));
    if (left > 0) return env.SELF.fetch(`http://self/${left - 1}`);
    const stub = env.PROBES.getByName("probe");
    const calls = [
      () => stub.method(1, new Date(0)),
      () => stub.value,
      () => stub.nested.double(4),
      async () => (await stub.callback)(1),
      () => stub.seat().number(),
      () => stub.fail(),
      () => stub.own(),
      () => stub.missing(),
      () => stub.alarm(),
      () => stub.ctx,
      () => stub.fetch("no URL"),
      async () => (await (await stub.fetch("http://probe/gzip", { encodeResponseBody: "manual" })).arrayBuffer()).byteLength,
    ];
    const outcomes = await Promise.all(calls.map((call) => (async () => call())().catch((error) => `${error}`)));
    const response = await stub.fetch("http://probe/a//b", { method: "PUT", body: "text", cf: { colo: "AMS" } });
    return Response.json({ outcomes, ...(await response.json()) });
  },
};
