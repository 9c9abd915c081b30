// A Workflow that waits for a payment, and an object with an alarm that is far off.
import { DurableObject, WorkflowEntrypoint } from "cloudflare:workers";

export class Flow extends WorkflowEntrypoint {
  async run(_, step) {
    await step.do("reserve", async () => this.env.CLOCK.getByName("one").reserve());
    await step.waitForEvent("paid", { type: "paid" });
    return this.env.CLOCK.getByName("one").state();
  }
}

export class Clock extends DurableObject {
  async reserve() {
    this.ctx.storage.kv.put("reserved", (this.ctx.storage.kv.get("reserved") ?? 0) + 1);
    await this.ctx.storage.setAlarm(4e12);
  }
  async state() {
    return `${this.ctx.storage.kv.get("reserved")} at ${await this.ctx.storage.getAlarm()}`;
  }
  alarm() {}
}

export default {
  async fetch({ url }, env) {
    if (url.endsWith("/begin")) await env.FLOW.create({ id: "order" });
    const order = await env.FLOW.get("order");
    if (url.endsWith("/pay")) await order.sendEvent({ type: "paid", payload: {} });
    return Response.json(await order.status());
  },
};
