// The ticket shop, with desks in its processes. Each desk has one job at a time, which a deploy could cut.

import { DurableObject } from "cloudflare:workers";
import shop from "./shop.js";

export * from "./shop.js";

const JOB_MS = 4000;

export class Desk extends DurableObject {
  #finish = () => this.ctx.storage.kv.put("finished", true);

  async fetch(request) {
    const step = request.url.split("/").at(-1);
    const { kv } = this.ctx.storage;
    if (step === "payment") this.ctx.waitUntil(scheduler.wait(JOB_MS).then(this.#finish));
    if (step === "webhook") this.ctx.waitUntil(new Promise((resolve) => (this.confirm = resolve)).then(this.#finish));
    if (step === "confirm") this.confirm?.();
    if (step === "alarm") await this.ctx.storage.setAlarm(Date.now());
    if (step === "stream") return new Response(ReadableStream.from(this.#chunks()));
    return Response.json(kv.get("finished") === true && !(kv.get("alarms") > 1));
  }

  async alarm() {
    this.ctx.storage.kv.put("alarms", (this.ctx.storage.kv.get("alarms") ?? 0) + 1);
    await scheduler.wait(JOB_MS);
    this.#finish();
  }

  async *#chunks() {
    for (let chunk = 0; chunk < 8; chunk++) yield await scheduler.wait(JOB_MS / 8).then(() => new Uint8Array(1));
    this.#finish();
  }
}

export default {
  fetch(request, env) {
    const [, kind, name] = new URL(request.url).pathname.split("/");
    return kind === "desks" ? env.DESKS.getByName(name).fetch(request.url) : shop.fetch(request, env);
  },
};
