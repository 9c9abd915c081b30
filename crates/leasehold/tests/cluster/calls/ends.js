// Streams and sockets that break. A receiver notes what it saw in an object, and /seen?name=NAME reads that.

import { connect } from "cloudflare:sockets";
import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

const encode = (text) => new TextEncoder().encode(text);
const outcome = (reading) => reading.then((text) => `read ${text}`, () => "threw");

/** Says when the first bytes have come, so that the sender can break off after that. */
async function receive(request, env) {
  const box = env.BOXES.getByName(new URL(request.url).searchParams.get("name"));
  const read = async () => {
    let text = "";
    for await (const chunk of request.body) await box.note(`begun ${(text += new TextDecoder().decode(chunk))}`);
    return `${text} of ${request.headers.get("content-length")}`;
  };
  await box.note(await outcome(read()));
}

/** Five bytes, and then an error once the receiver has them. */
function failing(box, { readable, writable }) {
  const writer = writable.getWriter();
  const feed = async () => {
    await writer.write(encode("first"));
    while ((await box.seen()) !== "begun first") await scheduler.wait(10);
    await writer.abort(new Error("on purpose"));
  };
  feed().catch(() => {});
  return readable;
}

async function send(request, env, ctx) {
  const { name, from, to, outside } = Object.fromEntries(new URL(request.url).searchParams);
  const [box, url] = [env.BOXES.getByName(name), `http://box/receive?name=${name}`];
  const sources = {
    client: () => request.body,
    stream: () => failing(box, new IdentityTransformStream()),
    sized: () => failing(box, new FixedLengthStream(10)),
    response: async () => (await env.BOXES.getByName("source").fetch(`http://box/give?name=${name}`)).body,
    endless() {
      const { readable, writable } = new IdentityTransformStream();
      const writer = writable.getWriter();
      void writer.write(encode("first")).then(() => scheduler.wait(60_000)).then(() => writer.close());
      return readable;
    },
    short() {
      const pull = async (stream) => {
        if ((await box.seen()) === "begun first") return stream.close();
        return scheduler.wait(10).then(() => pull(stream));
      };
      return new ReadableStream({ expectedLength: 10, start: (stream) => stream.enqueue(encode("first")), pull });
    },
    rpc: () => env.BOXES.getByName("source").give(name),
  };
  const init = { method: "PUT", body: await sources[from]() };
  const sinks = {
    object: () => box.fetch(url, init),
    request: () => box.fetch(new Request(url, init)),
    answered: () => box.fetch(`${url}&early`, init),
    service: () => env.INNER.fetch(url, init),
    loopback: () => ctx.exports.Inner.fetch(url, init),
    outside: () => fetch(outside, init),
  };
  const response = await sinks[to]();
  return from === "endless" ? response : new Response(await response.text());
}

export class Box extends DurableObject {
  messages = 0;

  async fetch(request) {
    const { pathname, searchParams } = new URL(request.url);
    if (pathname === "/send") return send(request, this.env, this.ctx);
    if (pathname === "/gzip") return request.text().then(() => new Response("x".repeat(1000), { headers: { "content-encoding": "gzip" } }));
    if (pathname === "/redirect") return request.text().then(() => Response.redirect("http://box/gzip", 307));
    if (pathname === "/give") return new Response(this.give(searchParams.get("name")));
    if (pathname === "/socket") {
      const [client, server] = Object.values(new WebSocketPair());
      this.ctx.acceptWebSocket(server);
      return new Response(null, { status: 101, webSocket: client });
    }
    const { readable, writable } = new IdentityTransformStream();
    const writer = writable.getWriter();
    writer.write(encode("begun")).catch(() => {});
    const received = receive(request, this.env).then(() => void writer.close().catch(() => {}));
    if (!searchParams.has("early")) await received;
    return new Response(readable);
  }

  give(name) {
    return failing(this.env.BOXES.getByName(name), new IdentityTransformStream());
  }

  /** It takes its time, so that later messages have to wait. */
  webSocketMessage() {
    return this.ctx.blockConcurrencyWhile(() => scheduler.wait(5).then(() => this.messages++));
  }

  webSocketClose() {
    this.note(`closed after ${this.messages}`);
  }

  reset() {
    this.ctx.abort();
  }

  note(text) {
    this.ctx.storage.kv.put("seen", text);
  }

  seen() {
    return this.ctx.storage.kv.get("seen") ?? "nothing";
  }
}

export class Inner extends WorkerEntrypoint {
  async fetch(request) {
    const received = receive(request, this.env);
    this.ctx.waitUntil(received);
    return received.then(() => new Response());
  }
}

export default {
  async fetch(request, env, ctx) {
    const { pathname, searchParams } = new URL(request.url);
    const box = env.BOXES.getByName(searchParams.has("inObject") ? "sender" : `${searchParams.get("name")}`);
    if (pathname === "/seen") return new Response(await box.seen());
    // A handler stays in the way of a socket that it didn't get from the object itself.
    if (pathname === "/passed") return ctx.exports.default.fetch(request.url.replace("/passed", "/socket"), request);
    if (pathname === "/manual") {
      const response = await box.fetch("http://box/gzip", { method: "PUT", body: request.body, encodeResponseBody: "manual" });
      return Response.json([...(await response.bytes()).subarray(0, 2)]);
    }
    if (pathname === "/large") {
      const large = new Request("http://box/redirect", { method: "PUT", body: "x".repeat(2_000_000) });
      return new Response(await box.fetch(large).then(() => "followed", String));
    }
    if (pathname === "/compute") for (const end = Date.now() + 25_000; ; ) if (Date.now() > end) return new Response();
    if (pathname === "/reset") return box.reset().catch(() => new Response());
    if (pathname === "/tcp") return new Response(await outcome(new Response(connect(searchParams.get("to")).readable).text()));
    // Without this a request ends with its client, and so do its calls.
    if (pathname === "/send") ctx.waitUntil(scheduler.wait(25_000));
    return pathname === "/send" && !searchParams.has("inObject") ? send(request, env, ctx) : box.fetch(request);
  },
};
