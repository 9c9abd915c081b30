// /NAME/METHOD/MS calls a method and answers in JSON. A stream is read to its end, and answered with its length.

import { DurableObject } from "cloudflare:workers";

export class Desk extends DurableObject {
  kv = this.ctx.storage.kv;
  begun = 0;

  state() {
    return { version: this.env.VERSION, begun: this.begun, rung: this.kv.get("rung") ?? 0, cut: this.kv.get("cut") ?? 0 };
  }

  confirmed = Promise.withResolvers();

  confirm() {
    this.confirmed.resolve();
    return this.env.VERSION;
  }

  async slow() {
    this.begun++;
    await this.confirmed.promise;
    return 1;
  }

  #ticks() {
    this.begun++;
    let isConfirmed = false;
    void this.confirmed.promise.then(() => (isConfirmed = true));
    const pull = async (out) => {
      await scheduler.wait(100);
      if (isConfirmed) out.close();
      else out.enqueue(new Uint8Array(1));
    };
    return new ReadableStream({ pull });
  }

  stream() {
    return this.#ticks();
  }

  fetch() {
    return new Response(this.#ticks());
  }

  ring(ms) {
    this.kv.put("ms", ms);
    return this.ctx.storage.setAlarm(Date.now());
  }

  async alarm() {
    this.begun++;
    if (this.kv.get("ringing")) this.kv.put("cut", this.state().cut + 1);
    this.kv.put("ringing", true);
    await scheduler.wait(this.kv.get("ms"));
    this.kv.put("ringing", false);
    this.kv.put("rung", this.state().rung + 1);
    await this.ctx.storage.setAlarm(Date.now());
  }
}

export default {
  async fetch(request, env) {
    const [, name, method, ms] = new URL(request.url).pathname.split("/");
    const desk = env.DESKS.getByName(name);
    const answer = method === "fetch" ? (await desk.fetch(request)).body : await desk[method](Number(ms));
    return Response.json(answer instanceof ReadableStream ? (await new Response(answer).bytes()).length : (answer ?? null));
  },
};
