// Stubs and entrypoints that are passed in calls, and returned from them.

import { outcome } from "../runner.js";
import { Counter, chunks, digest, friend, remote } from "./classes.js";

/** Runs `use` on a stub that has been to its own object and back. */
const passed = (action, use) => remote(action, async ({ stub, key }) => use(await stub.echo(stub), key));

/** Gives an object something in one call, and has it use that in a later one. */
const kept = (make, use) =>
  remote((self, it) => (it ? void (self.kept = it) : use(self.kept)), async (context) => {
    await context.act(make(context));
    await scheduler.wait(50);
    return context.act();
  });

export default {
  stubPassedOn: remote((_, other) => other.whoami(), ({ env, act }) => act(env.PROBES.getByName("passed"))),
  stubPassedOnAndFetched: remote(
    async (_, other) => (await other.fetch("https://plain.example/")).status,
    ({ env, act, name }) => act(env.PLAIN.getByName(name)),
  ),
  stubPassedOnForASocket: remote(
    async (_, other) => {
      const { webSocket } = await other.fetch("https://sockets.example/plain", { headers: { upgrade: "websocket" } });
      webSocket.accept();
      webSocket.send("hello");
      return new Promise((resolve) => webSocket.addEventListener("message", ({ data }) => resolve(data)));
    },
    ({ env, act, name }) => act(env.SOCKETS.getByName(name)),
  ),
  stubPassedOnAndKept: kept(({ env }) => env.PROBES.getByName("kept \u{1f511}"), (other) => other.whoami()),
  stubPassedOnTwice: remote(
    (self, other, key) => (key ? friend(self).act(key, other) : other.whoami()),
    ({ env, act, key }) => act(env.PROBES.getByName("far"), key),
  ),
  stubPassedToOwnEntrypoint: ({ env, ctx, name }) => ctx.exports.Greeter.use(env.PROBES.getByName(name)),
  stubPassedToACallback: remote((self, callback) => callback(friend(self)), ({ act }) => act((other) => other.whoami())),
  stubInProps: async ({ env, ctx, name }) =>
    (await ctx.exports.Greeter({ props: { stub: env.PROBES.getByName(name) } }).props()).stub.whoami(),
  stubsAmongOtherValues: remote(null, async ({ env, stub }) => {
    const others = Array.from({ length: 40 }, (_, i) => env.PROBES.getByName(`among ${i}`));
    const { counter, map } = await stub.echo({ counter: new Counter(), map: new Map(others.entries()), large: new Uint8Array(1 << 20) });
    return [await counter.add(), await Promise.all([...map.values()].map((other) => other.whoami()))];
  }),
  stubReturned: remote(friend, async ({ act }) => (await act()).whoami()),
  stubReturnedAndPipelined: remote(friend, ({ act }) => act().whoami()),
  passedStubShape: passed(null, (other) => [`${other}`, Object.keys(other), typeof other.id, typeof other.name]),
  passedStubProperties: passed(null, async (other) => [await other.answer, await other.nested.deeper.double(4), await other.catch()]),
  passedStubMissingMethod: passed(null, (other) => outcome(() => other.absent.deeper())),
  passedStubError: passed(() => Promise.reject(new RangeError("far away")), (other, key) => outcome(() => other.act(key))),
  passedStubAborted: passed((self) => self.ctx.abort("on purpose"), (other, key) => outcome(() => other.act(key))),
  passedStubAbortedInAFetch: passed(
    (self) => self.ctx.abort("amid a fetch"),
    (other, key) => outcome(() => other.fetch(`https://probe.example/${key}/`)),
  ),
  passedStubPipelining: passed(() => new Counter(), (other, key) => other.act(key).child().add(3)),
  passedStubCallback: passed((_, callback) => callback(2), (other, key) => other.act(key, (n) => 3 * n)),
  passedStubStreams: passed(null, async (other) => digest(await other.echo(chunks(20, 10_000)))),
  passedStubRequest: passed(
    async (_, request) => Response.json([request.method, request.cf, await request.text()], { status: 302, headers: { location: "/" } }),
    async (other, key) =>
      (await other.fetch(`https://probe.example/${key}/`, { method: "PUT", body: "a", cf: { b: 1 }, redirect: "manual" })).json(),
  ),
  entrypointPassedOn: remote((_, greeter) => greeter.greet(), ({ ctx, act }) => act(ctx.exports.Greeter({ props: { who: "you" } }))),
  entrypointPassedOnAndKept: kept(
    ({ ctx }) => ctx.exports.Greeter({ props: { when: new Date(5), seats: new Map([[1n, new Uint8Array(2)]]) } }),
    (greeter) => greeter.props(),
  ),
  entrypointReturned: remote(({ ctx }) => ctx.exports.Greeter({ props: { who: "object" } }), async ({ act }) => (await act()).greet()),
  entrypointPassedOnForTcp: remote(
    async (_, greeter) => {
      const socket = greeter.connect("door:7", { allowHalfOpen: true });
      await new Response("a knock").body.pipeTo(socket.writable);
      return new Response(socket.readable).text();
    },
    ({ ctx, act }) => act(ctx.exports.Greeter({})),
  ),
  defaultEntrypointPassedOn: remote(
    async (_, main) => (await main.fetch("https://objects.example/cases")).status,
    ({ ctx, act }) => act(ctx.exports.default({})),
  ),
};
