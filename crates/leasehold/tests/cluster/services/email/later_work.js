import { DurableObject, waitUntil } from "cloudflare:workers";

const [GOOD, BAD, BUSY] = ["owner@example.net", "nobody@example.org", "busy@example.org"];
const later = (work) => scheduler.wait(100).then(work);
/** The node answers in turn, so this ends after any forward that came before it. */
const read = (message) => new Response(message.raw).text();
const slowly = (message) => read(message).then(() => scheduler.wait(3000));
const tryToForward = (message, to = BAD) => message.forward(to).catch(() => later());

export class Agent extends DurableObject {
  take(message) {
    message.forward(BAD).catch(console.log);
    return scheduler.wait(2500);
  }
}

const handlers = {
  "fails before the return": (message, ctx) => (ctx.waitUntil(message.forward(BAD)), read(message)),
  "fails and is only logged": (message, ctx) => (ctx.waitUntil(message.forward(BAD).catch(console.log)), read(message)),
  "fails with nobody waiting": (message) => (void message.forward(BAD).then(console.log), read(message)),
  "fails and is reported slowly": (message) => (waitUntil(message.forward(BAD).catch(() => later())), read(message).then(later)),
  "fails among settled work": (message) => (waitUntil(Promise.allSettled([message.forward(BAD), scheduler.wait(1000)])), read(message)),
  "fails and is logged with nobody waiting": (message) => (void message.forward(BAD).catch(console.log), read(message)),
  async "is slow, and only reports it"(message) {
    message.forward(BAD).catch(console.log);
    await slowly(message);
  },
  "is slow, and leaves it to a helper": (message) => (waitUntil(tryToForward(message)), slowly(message)),
  async "is logged after one that works"(message) {
    await message.forward(GOOD);
    message.forward(BAD).catch(console.log);
    await read(message).then(() => later());
  },
  async "is logged beside one that works"(message) {
    message.forward(BAD).catch(console.log);
    await message.forward(GOOD).then(() => later());
  },
  async "flags it, and tries another"(message) {
    let hasFailed = false;
    message.forward(BAD).catch(() => (hasFailed = true));
    await read(message).then(() => scheduler.wait(500));
    if (hasFailed) await message.forward(GOOD);
  },
  "lends it to an object": (message, _, env) => env.AGENTS.getByName("one").take({ forward: (to) => message.forward(to) }),
  "awaits it and catches it": (message) => tryToForward(message),
  "finds one busy, and later archives it": (message) => (void tryToForward(message, BUSY), read(message).then(() => later(() => message.forward(GOOD)))),
  "finds one busy beside one that works": (message) => Promise.allSettled([BUSY, GOOD].map((to) => message.forward(to))),
  "tries a busy one again": (message) => tryToForward(message, "greylisted@example.org").then(() => message.forward("greylisted@example.org")),
  "gives bad headers": (message) => message.forward(GOOD, { "x y": "z" }).catch(console.log),
  "chains one that fails, with nobody waiting": (message) => void message.forward(GOOD).then(() => tryToForward(message, BUSY)),
  async "falls back as Cloudflare's manual does"(message) {
    try {
      await message.forward(BAD);
    } catch {
      await later();
      await message.forward(GOOD).catch(() => message.setReject("Gone"));
    }
  },
  "awaits two that fail": (message) => Promise.all([BAD, BAD].map((to) => message.forward(to))).catch(() => later()),
  "awaits what other work logs"(message) {
    const sent = message.forward(BAD);
    waitUntil(sent.catch(console.log));
    return sent.catch(() => later());
  },
  "awaits it among others": (message) => Promise.allSettled([message.forward(BAD), later()]).then(() => later()),
  "awaits it with a time limit": (message) => Promise.race([message.forward(BAD), scheduler.wait(60_000)]).catch(() => later()),
  async "awaits its helper late"(message) {
    const tried = tryToForward(message);
    await read(message).then(() => later());
    await tried;
  },
  async "awaits its catch late"(message) {
    const caught = message.forward(BAD).catch(console.log);
    await slowly(message);
    await caught;
  },
  "awaits it through callbacks": (message) => new Promise((resolve) => void message.forward(BAD).catch(() => resolve())),
  async "awaits it through callbacks, and works on"(message) {
    await new Promise((resolve) => void message.forward(BAD).catch(() => resolve()));
    await later();
  },
  async "awaits it with no stack traces"(message) {
    const ownTraces = { stackTraceLimit: 0, prepareStackTrace: () => "" };
    Object.assign(Error, ownTraces);
    await tryToForward(message);
    if (Object.entries(ownTraces).some(([name, value]) => Error[name] !== value)) throw new Error("They were changed");
  },
  async "catches it late"(message) {
    const sent = message.forward(BAD);
    await read(message);
    await sent.catch(() => {});
  },
  async "catches it beside other work"(message) {
    const sent = message.forward(BAD);
    [0, 1000].forEach((time) => waitUntil(scheduler.wait(time)));
    await sent.catch(() => waitUntil(Promise.resolve()));
  },
  "takes the first that works": (message) => Promise.any([GOOD, BAD].map((to) => message.forward(to))),
  "begins and fails after the return": (message, ctx) => ctx.waitUntil(later(() => message.forward(BAD))),
  "fails in imported work": (message) => waitUntil(later(() => waitUntil(later(() => message.forward(BAD))))),
  "fails beside one that works": (message, ctx) => [BAD, GOOD].forEach((to) => ctx.waitUntil(message.forward(to))),
  "has a second choice": (message) => waitUntil(message.forward(BAD).catch(() => message.forward(GOOD))),
  "takes whichever works": (message) => Promise.any([BAD, GOOD].map((to) => message.forward(to))),
  async "tries another after a while"(message) {
    await Promise.race([message.forward(BAD), scheduler.wait(1000).then(() => Promise.reject())]).catch(() => message.forward(GOOD));
  },
  "rejects later": (message) => waitUntil(message.forward(BAD).catch(() => message.setReject("Gone"))),
  "reads later": (message) => waitUntil(later(async () => message.setReject((await read(message)).slice(-7)))),
  "fails in other work": (message, ctx) => (ctx.waitUntil(Promise.reject(new Error("No count"))), message.forward(GOOD)),
};

export default { email: (message, env, ctx) => handlers[message.headers.get("subject")](message, ctx, env) };
