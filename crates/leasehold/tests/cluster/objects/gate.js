// /WAY/SINK writes, and then sends a mark out in that way, to that address.

import { connect } from "cloudflare:sockets";
import { DurableObject } from "cloudflare:workers";

const bytes = (text) => new TextEncoder().encode(text);
let [spinners, spinning, hasEnded] = [0, false, false];

export class Sender extends DurableObject {
  // The commit takes long enough for a node to act on bytes that are sent ahead of it.
  write() {
    this.ctx.storage.kv.put("key", "x".repeat(1.9e6) + Math.random());
    return bytes("MARK");
  }

  stream(type) {
    const start = async (out) => {
      out.enqueue(bytes("open"));
      await scheduler.wait(300);
      out.enqueue(this.write());
      await scheduler.wait(100);
      out.close();
    };
    return new ReadableStream({ type, start: (out) => void start(out) });
  }

  async send(way, sink) {
    const post = async (body) => void (await fetch(`http://${sink}/`, { method: "POST", body }));
    const socket = () => connect(sink).writable;
    const through = (transform) => this.stream().pipeThrough(transform);
    if (way === "body") await post(this.stream());
    if (way === "piped-body") await post(through(new IdentityTransformStream()));
    if (way === "socket") await this.stream().pipeTo(socket());
    if (way === "byte-socket") await this.stream("bytes").pipeTo(socket());
    if (way === "transformed-socket") await through(new TransformStream()).pipeTo(socket());
    if (way === "teed-socket") await this.stream().tee()[0].pipeTo(socket());
    if (way === "facet") await this.ctx.facets.get("f", () => ({ class: this.ctx.exports.Sender })).send("socket", sink);
  }

  // The chunk is piped in the same run of JavaScript that makes the write and undoes it.
  async abortAfterPiping(way, sink) {
    let out;
    const stream = new ReadableStream({ start: (controller) => void (out = controller) });
    const socket = connect(sink);
    void (way === "abort-to" ? stream.pipeTo(socket.writable) : stream.pipeThrough(socket));
    out.enqueue(bytes("open"));
    await scheduler.wait(1000);
    out.enqueue(this.write());
    for (let step = 0; step < 100; step++) await Promise.resolve();
    this.ctx.abort();
  }

  // Each keeps a timer due while the others compute, so the process is never idle.
  async spin() {
    for (spinners++; spinners < 3; ) await scheduler.wait(1);
    for (spinning = true; !hasEnded; await scheduler.wait(1)) {
      for (let step = 0; step < 5e6; step++) this.sum = step;
    }
  }

  // workerd resets an object whose transaction takes 30 s.
  async callDuringTransaction() {
    const spinners = Promise.all(["a", "b", "c"].map((name) => this.env.SENDERS.getByName(name).spin()));
    while (!spinning) await scheduler.wait(100);
    await scheduler.wait(1000);
    await this.ctx.storage.transaction(async () => {
      this.ctx.storage.kv.put("key", Math.random());
      for (let call = 0; call < 20; call++) await this.ctx.storage.sync();
    });
    hasEnded = true;
    await spinners;
  }

  async fetch({ url }) {
    const [, way, sink] = new URL(url).pathname.split("/");
    const { storage } = this.ctx;
    if (way === "sync") {
      storage.kv.put("key", Math.random());
      const began = Date.now();
      await storage.sync();
      return Response.json(Date.now() - began);
    }
    if (way === "transaction") {
      await storage.transaction(async () => {
        this.write();
        await (await this.env.SENDERS.getByName("other").fetch("http://other/sync")).text();
        await storage.sync();
      });
    }
    if (way === "read") return Response.json(typeof storage.kv.get("key"));
    if (way === "busy-transaction") await this.callDuringTransaction();
    if (way.startsWith("abort")) await this.abortAfterPiping(way, sink);
    await this.send(way, sink);
    return new Response();
  }
}

export default { fetch: (request, env) => env.SENDERS.getByName("one").fetch(request) };
