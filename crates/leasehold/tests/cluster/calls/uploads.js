// Large bodies on their way to an object.

import { DurableObject } from "cloudflare:workers";

const LENGTH = 3_000_000;

export class Sink extends DurableObject {
  waiting = 0;
  paths = [];
  gate = Promise.withResolvers();

  /** Such stubs have no order but that in which `fetch` is called. */
  async callInTurn(passed) {
    const facet = this.ctx.facets.get("facet", () => ({ class: this.ctx.exports.Sink }));
    const orders = [];
    for (const stub of [passed, facet]) {
      const bodies = [new Uint8Array(LENGTH), new Blob([new Uint8Array(LENGTH)]).stream().pipeThrough(new FixedLengthStream(LENGTH))];
      const calls = bodies.map((body, index) => stub.fetch(put(index, body)));
      const [paths] = await Promise.all([stub.fetch("http://sink/paths"), ...calls]);
      orders.push(await paths.json());
    }
    return orders;
  }

  async fetch({ url, body }) {
    const { pathname } = new URL(url);
    this.paths.push(pathname);
    if (pathname === "/paths") return Response.json(this.paths.slice(-3));
    if (pathname === "/waiting") return Response.json(this.waiting);
    if (pathname === "/release") return new Response(this.gate.resolve());
    if (pathname === "/held") await (this.waiting++, this.gate.promise);
    const count = async () => {
      let bytes = 0;
      for await (const chunk of body) bytes += chunk.length;
      return `${bytes}`;
    };
    if (pathname === "/early") {
      const { readable, writable } = new IdentityTransformStream();
      const writer = writable.getWriter();
      count().catch(() => "threw").then((text) => writer.write(text)).then(() => writer.close());
      return new Response(readable);
    }
    const bytes = await count();
    return pathname === "/redirect" ? Response.redirect("http://sink/count", 307) : new Response(bytes);
  }
}

const put = (path, body) => new Request(`http://sink/${path}`, { method: "PUT", body });

const cases = {
  held: (sink, request) => sink.fetch(request),
  heldAnew: (sink, request) => sink.fetch(put("held", request.body)),
  order: async (sink, _, env) => Response.json(await env.SINKS.getByName("caller").callInTurn(sink)),
  bytes: (sink) => sink.fetch(put("redirect", new Uint8Array(LENGTH))),
  blob: (sink) => sink.fetch("http://sink/redirect", put("other", new Blob(["x".repeat(LENGTH)]))),
  /** The stream has nothing to give until its request has been answered. */
  async late(sink) {
    const { readable, writable } = new FixedLengthStream(LENGTH);
    const response = await sink.fetch(put("early", readable));
    const [, text] = await Promise.all([new Blob([new Uint8Array(LENGTH)]).stream().pipeTo(writable), response.text()]);
    return new Response(text);
  },
  /** More than one read's worth is there at once, and the rest never comes. */
  broken(sink) {
    const { readable, writable } = new FixedLengthStream(LENGTH);
    const writer = writable.getWriter();
    void writer.write(new Uint8Array(LENGTH / 2)).then(() => writer.abort());
    return sink.fetch(put("count", readable)).catch(() => new Response("threw"));
  },
};

/** Each gives a body of `LENGTH` bytes, or fails half way. */
const sources = {
  pipe: (breaks) => fill(new IdentityTransformStream(), breaks),
  sizedPipe: (breaks) => fill(new FixedLengthStream(LENGTH), breaks),
  *generator(breaks) {
    yield new Uint8Array(LENGTH / 2);
    if (breaks) throw new Error("broken");
    yield new Uint8Array(LENGTH / 2);
  },
  async *asyncGenerator(breaks) {
    yield* sources.generator(breaks);
  },
};

function fill({ readable, writable }, breaks) {
  const writer = writable.getWriter();
  void writer.write(new Uint8Array(breaks ? LENGTH / 2 : LENGTH)).then(() => (breaks ? writer.abort() : writer.close()));
  return readable;
}

for (const [name, source] of Object.entries(sources)) {
  cases[name] = async (sink) => {
    const send = async (breaks) => (await sink.fetch("http://sink/count", { method: "PUT", body: source(breaks) })).text();
    return Response.json([await send(false), await send(true).catch(() => "threw")]);
  };
}

export default {
  fetch(request, env) {
    const run = cases[new URL(request.url).pathname.slice(1)] ?? cases.held;
    return run(env.SINKS.get(env.SINKS.idFromName("sink")), request, env);
  },
};
