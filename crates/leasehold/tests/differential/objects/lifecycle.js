// Storage, input gates, resets, alarms and facets, as a caller sees them.

import { differs, outcome } from "../runner.js";
import { remote, until } from "./classes.js";

const abortOrCount = (self, abort) => (abort ? self.ctx.abort("on purpose") : self.log.push(0));

async function keyValue({ ctx: { storage } }) {
  await storage.put({ b: new Map([[1, 2]]), a: ((await storage.get("a")) ?? 0) + 1, c: 3 });
  return [await storage.delete("c"), await storage.list({ reverse: true })];
}

export default {
  keyValue: remote(keyValue),
  keyValueBackend: remote(
    async (self) => [await keyValue(self), (await outcome(() => self.ctx.storage.sql.exec("select 1"))).threw?.name],
    ({ env, name, key }) => env.OLD.getByName(name).act(key),
  ),
  sql: remote(({ ctx: { storage: { sql } } }) => {
    sql.exec("create table if not exists seats (id integer primary key, blob)");
    sql.exec("insert into seats (blob) values (?)", new Uint8Array([1, 2]));
    return sql.exec("select * from seats").toArray();
  }),
  transactionRollsBack: remote(async ({ ctx: { storage } }) => {
    await storage.transaction(async (txn) => {
      await txn.put("async", 1);
      txn.rollback();
    });
    await outcome(() => storage.transactionSync(() => [storage.kv.put("sync", 1), null.fail]));
    await storage.transaction((txn) => txn.put("kept", 1));
    return storage.list();
  }),
  deleteAll: remote(async ({ ctx: { storage } }) => {
    const before = await storage.list();
    await storage.put("old", 1);
    await storage.deleteAll();
    await storage.put("new", 2);
    return [before, await storage.list()];
  }),
  inputGate: remote(
    async ({ ctx: { storage } }) => {
      const count = ((await storage.get("count")) ?? 0) + 1;
      await storage.put("count", count);
      return count;
    },
    ({ act }) => Promise.all(Array.from({ length: 50 }, () => act())),
  ),
  blockConcurrencyWhile: remote(
    (self, block) =>
      block ? self.ctx.blockConcurrencyWhile(() => scheduler.wait(100).then(() => self.log.push("done"))) : self.log.splice(0),
    ({ act }) => Promise.all([act(true), act(false)]),
  ),
  blockConcurrencyWhileThatThrows: remote(
    (self) => self.ctx.blockConcurrencyWhile(() => Promise.reject(new Error("in the block"))),
    ({ act }) => outcome(act),
  ),
  abort: remote(abortOrCount, async ({ act, env, name, key }) => [
    (await act()) > 0,
    await outcome(() => act(true)),
    await env.PROBES.getByName(name).act(key),
  ]),
  abortFailsCallsInFlight: remote(
    (self, abort) => (abort ? self.ctx.abort("on purpose") : scheduler.wait(30_000)),
    ({ act }) => Promise.all([outcome(act), outcome(() => act(true))]),
  ),
  abortKeepsSavedWrites: remote(
    async ({ ctx }, abort) => {
      if (!abort) return ctx.storage.get("resets");
      await ctx.storage.put("resets", ((await ctx.storage.get("resets")) ?? 0) + 1);
      await ctx.storage.sync();
      ctx.abort();
    },
    async ({ act, env, name, key }) => [await outcome(() => act(true)), await env.PROBES.getByName(name).act(key)],
  ),
  stubAfterAReset: differs(true, remote(abortOrCount, async ({ act }) => {
    await outcome(() => act(true));
    return "returned" in (await outcome(act));
  })),
  constructorThatThrows: async ({ env, name }) => [
    await outcome(() => env.BROKEN.getByName(name).ping()),
    await outcome(() => env.BROKEN.getByName(name).fetch("https://broken.example/")),
  ],
  workAfterTheAnswer: remote(
    (self, ask) => (ask ? self.log.splice(0).length : void scheduler.wait(50).then(() => self.log.push(1))),
    async ({ act }) => [await act(), await until(() => act(true))],
  ),
  alarm: remote(async (self) => {
    const fired = new Promise((resolve) => (self.onAlarm = resolve));
    await self.ctx.storage.setAlarm(Date.now() + 20);
    const { isRetry, retryCount } = await fired;
    return [isRetry, retryCount];
  }),
  facets: remote(async ({ ctx }) => {
    const facet = (name) => ctx.facets.get(name, () => ({ class: ctx.exports.Facet }));
    return [await facet("a").bump(), await facet("a").bump(), await facet("b").bump(), ctx.storage.kv.get("count")];
  }),
  facetName: remote(({ ctx }) => ctx.facets.get("a", () => ({ class: ctx.exports.Facet })).whoami()),
  facetWithItsParentsId: remote(({ ctx }) => ctx.facets.get("a", async () => ({ class: ctx.exports.Facet, id: ctx.id })).whoami()),
  facetWithAnIdOfItsOwnClass: remote(
    ({ ctx, env }, key) => {
      if (!key) return [ctx.id.name, ctx.props];
      const named = env.PROBES.idFromName("never opened");
      const { Probe } = ctx.exports;
      const starts = [[Probe, named], [Probe, env.PROBES.newUniqueId()], [Probe({ props: { a: 1 } }), named], [Probe]];
      return Promise.all(starts.map(([kind, id], index) => ctx.facets.get(`own ${index}`, () => ({ class: kind, id })).act(key)));
    },
    ({ act, key }) => act(key),
  ),
  callOfAFacetsAlarm: remote(({ ctx }) => outcome(() => ctx.facets.get("a", () => ({ class: ctx.exports.Unbound })).alarm())),
  facetWithNoClass: remote(({ ctx }) => outcome(() => ctx.facets.get("a", () => ({})).whoami())),
  facetOfAClassWithANamespace: remote(({ ctx }) => ctx.facets.get("a", () => ({ class: ctx.exports.Unbound })).echo(1)),
};
