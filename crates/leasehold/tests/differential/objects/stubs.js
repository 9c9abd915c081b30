// Stubs as values: their shape, and using them inside objects.

import { RpcTarget, ServiceStub } from "cloudflare:workers";
import { outcome } from "../runner.js";
import { friend, remote } from "./classes.js";

export default {
  stubShape: remote(null, async ({ stub, env, name }) => [
    Object.keys(stub).sort(),
    stub.name,
    stub.id.equals(env.PROBES.idFromName(name)),
    `${stub}`,
    stub.constructor.name,
    [typeof stub, typeof stub.fetch, typeof stub.anything, typeof stub.then],
    (await Promise.resolve(stub)) === stub,
  ]),
  stubTakesProperties: remote(null, ({ stub }) => {
    stub.note = "kept";
    return stub.note;
  }),
  stubBehindAProxy: remote(null, ({ stub }) => new Proxy(stub, {}).echo("through")),
  stubLogged: remote(null, ({ stub }) => console.log(stub)),
  objectCallsObject: remote((self) => friend(self).whoami()),
  objectCallsItself: remote((self) => self.env.PROBES.get(self.ctx.id).whoami()),
  objectFetchesObjects: remote(async (self) => {
    const statuses = new Set();
    for (let i = 0; i < 50; i++) {
      statuses.add((await self.env.PLAIN.getByName(`fetched ${i % 5}`).fetch("https://plain.example/")).status);
    }
    return [statuses, self.ctx.getHibernatableWebSocketEventTimeout()];
  }),
  eventTimeouts: remote(async ({ ctx, env }) => {
    const seen = [];
    for (const timeout of [5000, 604_000_000, 604_800_000, 0, undefined]) {
      ctx.setHibernatableWebSocketEventTimeout(timeout);
      const { status } = await env.PLAIN.getByName("fetched").fetch("https://plain.example/");
      seen.push(status, ctx.getHibernatableWebSocketEventTimeout());
    }
    return seen;
  }),
  objectKeepsAStub: remote((self) => (self.friend ??= friend(self)).whoami(), async ({ act }) => [await act(), await act()]),
  chainOfObjects: remote(
    async (self, key, left) => {
      await self.ctx.storage.put("left", left);
      return left ? [left, ...(await friend(self).act(key, key, left - 1))] : [];
    },
    ({ act, key }) => act(key, 8),
  ),
  fanOut: ({ env, name }) =>
    Promise.all(Array.from({ length: 60 }, (_, i) => env.PROBES.getByName(`${name} ${i}`).whoami())),
  entrypointFromAnObject: remote(async ({ ctx }) => [
    await ctx.exports.Greeter({ props: { who: "object" } }).greet(),
    await ctx.exports.Greeter.visit("from an entrypoint"),
  ]),
  stubClasses: remote(null, ({ stub }) => [stub instanceof ServiceStub, stub instanceof RpcTarget]),
  methodNamedDup: remote(null, ({ stub }) => outcome(() => stub.dup())),
  relativeUrl: ({ env, name }) => outcome(() => env.PLAIN.getByName(name).fetch("/")),
};
