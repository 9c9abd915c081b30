import { WorkflowEntrypoint } from "cloudflare:workers";

const flows = {
  /** Tells the test of each step. Its second goes on until the test opens the gate. */
  async order(step, env, id) {
    const tell = async (what) => (await fetch(`${env.SERVER}/${id}/${what}`)).json();
    const first = await step.do("first", async () => (await tell("first"), [env.RELEASE, new Date(7), "x".repeat(20_000)]));
    const stream = await step.do("stream", async () => new Response(id).body);
    await step.do("held", async ({ attempt }) => {
      while (!(await tell(`held-${attempt}`))) await scheduler.wait(100);
    });
    await step.sleep("nap", 10);
    const last = await step.do("last", async () => (await tell("last"), env.RELEASE));
    return [first[0], last, first[1].getTime() + first[2].length, (await new Response(stream).text()) === id];
  },
  spin: (step) => step.do("spin", { retries: { limit: 1, delay: 0 } }, async () => { for (;;); }),
  /** Many at once are too much for one process. */
  heavy: (step) =>
    step.do("hold", async () => {
      const held = Array.from({ length: 1 << 20 }, Math.random);
      await scheduler.wait(500);
      return held.length;
    }),
  /** The loser of its race ends too, and then it is restarted from the last step. */
  async race(step) {
    const [slow, quick] = [step.sleep("slow", 3000).then(() => "slow"), step.do("quick", async () => {}).then(() => "quick")];
    const winner = await Promise.race([slow, quick]);
    const [saved] = await Promise.all([step.do("saved", async () => winner), slow]);
    const many = await Promise.all(Array.from({ length: 1500 }, (_, index) => step.do("many", async () => index)));
    return step.do("last", async () => winner === saved && many.every((value, index) => value === index));
  },
  /** The winner of its race has a result that a replay must ask for. */
  async bulky(step, env, id) {
    const large = step.do("large", async () => "x".repeat(20_000)).then(({ length }) => length);
    const late = step.waitForEvent("late", { type: "go" }).then(() => "late");
    const winner = await Promise.race([large, late]);
    await step.do("send", async () => (await env.FLOW.get(id)).sendEvent({ type: "go" }));
    await late;
    return step.do("last", async () => winner);
  },
  async odd(step) {
    const [match, holes, boxed] = await step.do("odd", async () => ["row A".match(/(?<row>A)/), Object.assign([], { 1: 7, length: 3 }), Object(5)]);
    return [[...match], match.index, match.groups, Object.keys(holes), holes.length, typeof boxed, +boxed];
  },
  /** Two steps each hold one of the same name. */
  async namesakes(step) {
    const charge = (buyer) => step.do(buyer, () => step.do("charge", async () => buyer));
    return [await charge("first"), await charge("last")];
  },
  retried: (step) =>
    step.do("outer", { retries: { limit: 1, delay: 0 } }, async ({ attempt }) => {
      const saved = await step.do("inner", async (ctx) => [ctx.step.name, attempt]);
      await step.sleep("nap", 1);
      if (attempt === 1) throw new Error("once");
      return [attempt, ...saved];
    }),
  /** The first attempt fails while its inner step runs, and the second lets that end. */
  overtaken(step) {
    const [began, mayEnd] = [Promise.withResolvers(), Promise.withResolvers()];
    let charges = 0;
    return step.do("outer", { retries: { limit: 1, delay: 0 } }, async ({ attempt }) => {
      const charge = step.do("charge", { retries: { limit: 0, delay: 0 } }, () => (charges++, began.resolve(), mayEnd.promise));
      await began.promise;
      if (attempt === 1) throw new Error("once");
      await scheduler.wait(100);
      mayEnd.resolve("paid");
      return [await charge, charges];
    });
  },
  /** It is paused between the start of a step and that of one inside. */
  nested: (step, env, id) =>
    step.do("outer", { retries: { limit: 0, delay: 0 }, timeout: 3000 }, async () => {
      await (await env.FLOW.get(id)).pause();
      await step.do("inner", async () => {});
    }),
  async limits(step) {
    const once = { retries: { limit: 0, delay: 0 } };
    const tries = [step.do("large", once, async () => "€".repeat(3 << 20)), step.sleep("long", "2 years")];
    const messages = await Promise.all(tries.map((it) => it.catch((error) => error.message)));
    throw new Error(messages.join(" "));
  },
  unsaved: (step) => step.do("function", async () => () => {}).catch(() => "caught"),
};

export class Flow extends WorkflowEntrypoint {
  run({ payload, instanceId }, step) {
    return flows[payload](step, this.env, instanceId);
  }
}

export default {
  async fetch(request, env) {
    const [, verb, id] = new URL(request.url).pathname.split("/");
    if (verb in flows) return Response.json(await env.FLOW.create({ id, params: verb }));
    const instance = await env.FLOW.get(id);
    if (verb === "again") await instance.restart({ from: { name: "last" } });
    if (verb === "resume" && (await instance.status()).status === "paused") await instance.resume();
    return Response.json(await instance.status());
  },
};
