// The code that loader.js loads.

import { connect } from "cloudflare:sockets";
import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

let [calls, heard] = [0, false];

export default class extends WorkerEntrypoint {
  async count(waitMs) {
    if (waitMs) await scheduler.wait(waitMs);
    return ++calls;
  }
  spin() {
    for (;;);
  }
  hoard() {
    for (const all = []; ; ) all.push(Array.from({ length: 1e5 }, Math.random));
  }
  async ask(url) {
    return (await fetch(url)).text();
  }
  async askSecurely(address) {
    const socket = connect(address, { secureTransport: "on" });
    await socket.writable.getWriter().write(new TextEncoder().encode("GET / HTTP/1.0\r\n\r\n"));
    return new Response(socket.readable).text();
  }
  listen(stream) {
    this.ctx.waitUntil(stream.getReader().read().then(({ done }) => (heard = !done)));
  }
  hasHeard() {
    return heard;
  }
  /** Asks for the node's notices as the glue does. */
  getsNotices() {
    const mailbox = new ArrayBuffer(65535, { maxByteLength: 65536 });
    new Uint8Array(mailbox).set(new TextEncoder().encode("leasehold's mail\x08"));
    mailbox.resize(65536);
    return new Uint8Array(mailbox)[16] === 0;
  }
}

export class Part extends DurableObject {
  open() {
    return new ReadableStream({ start: (controller) => void (this.news = controller) });
  }
  sell(isLost) {
    this.ctx.storage.kv.put("sold", true);
    this.news?.enqueue(new Uint8Array(1));
    if (isLost) this.ctx.abort("lost");
  }
  isSold() {
    return this.ctx.storage.kv.get("sold") ?? false;
  }
  inner(method) {
    return this.ctx.facets.get("inner", () => ({ class: this.ctx.exports.Part }))[method]();
  }
  halfATransaction() {
    return this.ctx.storage.transaction(async () => {
      this.sell();
      this.ctx.facets.delete("inner");
      await this.inner("isSold");
      await scheduler.wait(200);
      this.ctx.abort("lost");
    });
  }
}
