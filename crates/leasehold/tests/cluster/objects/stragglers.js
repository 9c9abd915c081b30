// /NAME/METHOD calls a method and answers in JSON. Each job writes as it goes, and lasts until its desk is confirmed.

import { DurableObject } from "cloudflare:workers";

export class Desk extends DurableObject {
  kv = this.ctx.storage.kv;
  life = crypto.randomUUID();
  confirmed = Promise.withResolvers();

  state() {
    const { kv } = this;
    return { version: this.env.VERSION, life: this.life, count: kv.get("count") ?? 0, begun: kv.get("begun") ?? 0, paid: kv.get("paid") ?? 0 };
  }

  #raise(key) {
    this.kv.put(key, this.state()[key] + 1);
  }

  add() {
    this.#raise("count");
    return this.state();
  }

  spin() {
    for (;;);
  }

  confirm() {
    this.confirmed.resolve();
    return this.add();
  }

  async call() {
    this.#raise("begun");
    await this.confirmed.promise;
    await this.env.DESKS.getByName("ledger").add();
    this.#raise("paid");
  }

  /** It goes back to a write that it made after it was confirmed, and says how to undo that. */
  async regret() {
    await this.call();
    const bookmark = await this.ctx.storage.getCurrentBookmark();
    this.add();
    const undo = await this.ctx.storage.onNextSessionRestoreBookmark(bookmark);
    this.add();
    return undo;
  }

  restore(bookmark) {
    return this.ctx.storage.onNextSessionRestoreBookmark(bookmark);
  }

  payment() {
    this.ctx.waitUntil(this.call());
  }

  slowPayment() {
    this.ctx.waitUntil(scheduler.wait(12_000).then(() => this.#raise("paid")));
  }

  timer() {
    const timer = setInterval(() => {}, 1000);
    void this.confirmed.promise.then(() => (clearInterval(timer), this.#raise("paid")));
  }

  pausing() {
    this.#raise("begun");
    const lines = async function* () {
      yield new Uint8Array(1);
      await scheduler.wait(6000);
      yield new Uint8Array(1);
    };
    return ReadableStream.from(lines());
  }

  dawdle() {
    return scheduler.wait(30);
  }

  ring() {
    return this.ctx.storage.setAlarm(Date.now());
  }

  alarm() {
    return this.call();
  }

  stream() {
    let isPaid = false;
    void this.call().then(() => (isPaid = true));
    const pull = async (out) => {
      await scheduler.wait(100);
      this.add();
      if (isPaid) out.close();
      else out.enqueue(new Uint8Array(1));
    };
    return new ReadableStream({ pull });
  }

  fetch(request) {
    if (!request.headers.has("upgrade")) return new Response(this.stream());
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket) {
    socket.send(JSON.stringify(this.confirm()));
  }
}

export default {
  async fetch(request, env) {
    const [, name, method, ...parameters] = new URL(request.url).pathname.split("/");
    const desk = env.DESKS.getByName(name);
    if (method === "socket") return desk.fetch(request);
    const answer = method === "fetch" ? (await desk.fetch(request)).body : await desk[method](...parameters);
    return Response.json(answer instanceof ReadableStream ? (await new Response(answer).bytes()).length : (answer ?? null));
  },
};
