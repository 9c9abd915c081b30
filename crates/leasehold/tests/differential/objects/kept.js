// An object's first RPC has a session of its own, and later ones use one that the node keeps. So these cases begin
// with a few calls, and each case of the other files that makes RPCs runs both ways.

import { retryable } from "cloudflare:durable-objects";
import { RpcTarget } from "cloudflare:workers";
import { outcome } from "../runner.js";
import { Counter, Probe, remote, until } from "./classes.js";
import lifecycle from "./lifecycle.js";
import order from "./order.js";
import passing from "./passing.js";
import pipes from "./pipes.js";
import rpc from "./rpc.js";
import streams from "./streams.js";

retryable(Probe.prototype.get);

const range = (length) => Array.from({ length }, (_, i) => i);

async function inTurn(count, action) {
  const results = [];
  for (let i = 0; i < count; i++) results.push(await action(i));
  return results;
}

class Shelf extends RpcTarget {
  constructor(object) {
    super();
    this.object = object;
  }

  put(stub) {
    this.object.kept = stub.dup();
  }

  take() {
    return this.object.kept;
  }
}

const cases = {
  clockBetweenCalls: remote(() => Date.now(), async ({ act }) => {
    const before = await act();
    await scheduler.wait(50);
    return (await act()) - before >= 45;
  }),
  retryableAndOtherMethods: remote(null, ({ stub }) => inTurn(12, (i) => (i % 4 < 3 ? stub.get(i) : stub.call(i)))),
  stubFromOneResultToAnother: remote((self) => new Shelf(self), async ({ act }) => {
    const [first, second] = await Promise.all([act(), act()]);
    await first.put((n) => n + 1);
    return (await second.take())(1);
  }),
  resultOutlivesLaterCalls: remote((_, n) => n ?? new Counter(), async ({ act }) => {
    using counter = await act();
    await inTurn(5, act);
    await scheduler.wait(1600);
    return counter.add();
  }),
  disposerOfPlainData: remote(
    (self, ask) => (ask ? self.log.splice(0).length : { seat: 1, [Symbol.dispose]: () => self.log.push(0) }),
    async ({ act }) => {
      const result = await act();
      const before = await act(true);
      result[Symbol.dispose]();
      return [result.seat, before, await until(() => act(true))];
    },
  ),
  pipeliningThatCrossesTheAnswer: remote(
    (_, n) => ({ n }),
    ({ act }) => inTurn(20, (n) => ((result) => scheduler.wait(n % 5).then(() => result.n))(act(n))),
  ),
  resultOfAnObjectThatIsReset: remote((self, abort) => (abort ? self.ctx.abort("on purpose") : new Counter()), async ({ act }) => {
    const counter = await act();
    await outcome(() => act(true));
    return "threw" in (await outcome(() => counter.add()));
  }),
  streamOfAnObjectThatIsReset: remote(
    (self, abort) => (abort ? self.ctx.abort("on purpose") : (self.pipe = new IdentityTransformStream()).readable),
    async ({ act }) => {
      const reader = (await act()).getReader();
      await outcome(() => act(true));
      return "threw" in (await outcome(() => reader.read()));
    },
  ),
  callsRightAfterResets: remote(
    (self, abort) => (abort ? self.ctx.abort("on purpose") : "answered"),
    ({ env, name, key }) =>
      inTurn(6, async (i) => {
        const stub = env.PROBES.getByName(name);
        const answers = await inTurn(2, () => Promise.all(range(4).map(() => stub.act(key))));
        return [answers, await outcome(() => (i % 2 ? stub.act(key, true) : stub.fetch(`https://probe.example/${key}/`)))];
      }),
  ),
  // A call that passes a function needs a new event, which is slower to start.
  orderOfPlainCallsAndOthers: remote(
    (self, n) => (n === undefined ? self.log.splice(0) : void self.log.push(n)),
    ({ act }) => inTurn(6, (round) => Promise.all(range(10).map((n) => (n % 5 === round ? act(n, () => {}) : act(n)))).then(() => act())),
  ),
};

const nothing = remote(() => {}, ({ act, stub }) => Promise.all([act(), act(), stub.echo()]));

const inAKeptSession = (run) =>
  Object.assign(async (context) => {
    await inTurn(3, () => nothing(context));
    return run(context);
  }, run);

// These take too much memory to run beside themselves.
const { largeValue: _large, valueOverTheLimit: _over, ...lightRpc } = rpc;
const { orderAcrossKinds } = order;

const all = { ...cases, ...lifecycle, ...passing, ...pipes, ...lightRpc, ...streams, orderAcrossKinds };
export default Object.fromEntries(Object.entries(all).map(([name, run]) => [`${name}InAKeptSession`, inAKeptSession(run)]));
