// What an instance does, by the name in its parameters.

import { NonRetryableError } from "cloudflare:workflows";
import { describe } from "../runner.js";

export const caught = (promise) => promise.then((returned) => ({ returned }), ({ name, message }) => ({ name, message }));
const fail = (error) => () => Promise.reject(error);
const ONCE = { retries: { limit: 0, delay: 0 } };

export function oddValues() {
  const loop = { list: [] };
  loop.list.push(loop);
  return [
    undefined, null, -0, NaN, -Infinity, 10n ** 30n, "é\n~", new Date(5), /a/gi, { $: "Date", value: 1 }, { gone: undefined },
    new Map([[{ a: 1 }, new Set([new Date(6)])]]), new Uint8Array([1, 2, 3]).subarray(1), new Float64Array([0.5]).buffer, loop,
    JSON.parse('{"__proto__": 1}'),
  ];
}

/** These end by themselves. */
export const straight = {
  nothing() {},
  event: (_, { timestamp, instanceId, ...rest }) => ({ ...rest, types: [timestamp instanceof Date, typeof instanceId] }),
  async contexts(step) {
    const config = { retries: { limit: 2, delay: "1 minute" }, timeout: 5000 };
    return [await step.do("a", async (ctx) => ctx), await step.do("a", config, async (ctx) => ctx), await step.do("b", async () => {})];
  },
  values: async (step) => describe(await step.do("odd", async () => oddValues())),
  surrogate: async (step) => (await step.do("a", { sensitive: "output" }, async () => "\ud800")) === "\ud800",
  sensitive: (step) => step.do("key", { sensitive: "output" }, async () => "secret"),
  async backoffs(step) {
    const third = async ({ attempt }) => (attempt < 4 ? Promise.reject(new Error(`no ${attempt}`)) : attempt);
    for (const backoff of ["constant", "linear", "exponential"]) await step.do(backoff, { retries: { limit: 3, delay: 5, backoff } }, third);
    return step.do("function", { retries: { limit: 3, delay: ({ ctx, error }) => ctx.attempt + error.message.length } }, third);
  },
  badDelay: (step) => step.do("a", { retries: { limit: 1, delay: () => "soon" } }, fail(new Error("no"))),
  spent: (step) => step.do("a", { retries: { limit: 1, delay: 1 } }, fail(new RangeError("no"))),
  handled: (step) => caught(step.do("a", ONCE, fail(new TypeError("no")))),
  final: (step) => step.do("a", fail(new NonRetryableError("never"))),
  late: (step) => step.do("a", { ...ONCE, timeout: 20 }, () => scheduler.wait(20_000)),
  throws: fail(new SyntaxError("outside")),
  unheard: (step) => step.waitForEvent("w", { type: "never", timeout: 20 }),
  async refusals(step) {
    const work = async () => 1;
    const calls = [
      () => step.do("x".repeat(257), work), () => step.do("a\n", work), () => step.do("a", {}), () => step.do("a", { colour: 1 }, work),
      () => step.do("a", { timeout: 0 }, work), () => step.do("a", { retries: { limit: 1 } }, work), () => step.sleep("s", "soon"),
      () => step.sleepUntil("s", 5),
    ];
    const seen = [];
    for (const call of calls) seen.push(await caught(call()));
    return seen;
  },
  async rollbacks(step) {
    const tell = async ({ ctx, error, output, stepName }) => Promise.reject(new Error(JSON.stringify([ctx.step, ctx.attempt, ctx.config, error.message, output, stepName])));
    await step.do("never undone", async () => 0, { rollback: async () => {} });
    await step.do("a", async () => 1, { rollback: tell, rollbackConfig: { retries: { limit: 1, delay: 1 } } });
    await step.do("b", async () => 2);
    await step.do("c", ONCE, fail(new Error("no")), { rollback: async () => {} });
  },
};

export default {
  ...straight,
  async sleeps(step) {
    const start = await step.do("start", async () => Date.now());
    await step.sleep("a", "0.1 seconds");
    const [woke, end] = [Date.now(), new Date(Date.now() + 1500)];
    // On a machine that stalls, the time may have passed before the sleep begins.
    await caught(step.sleepUntil("b", end));
    // Clocks are read in whole milliseconds.
    return [woke + 1 >= start + 100, Date.now() + 1 >= end];
  },
  parallel: (step) => Promise.all(Array.from({ length: 50 }, (_, index) => step.do("each", async (ctx) => index + ctx.step.count))),
  large: async (step) => (await step.do("a", async () => "é".repeat(400_000))).length,
  async stream(step) {
    const text = await new Response(await step.do("a", async () => new Response("abc".repeat(400_000)).body)).text();
    return text === "abc".repeat(400_000);
  },
  echo: (_, { payload }) => describe(payload.data),
  async listens(step) {
    const heard = [];
    for (const type of ["b", "a", "a"]) heard.push(await step.waitForEvent("w", { type }));
    return heard.map(({ timestamp, ...rest }) => [rest, timestamp instanceof Date]);
  },
  async gated(step) {
    const draws = [await step.do("a", async () => Math.random(), { rollback: async () => {} }), await step.do("b", async () => Math.random())];
    await step.waitForEvent("w", { type: "go", timeout: "6 months" });
    return draws;
  },
};
