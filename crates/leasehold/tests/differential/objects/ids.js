// Ids, names, namespaces and jurisdictions. Digits differ between the two sides, so none is returned.

import { env as importedEnv, exports } from "cloudflare:workers";
import { differs, outcome } from "../runner.js";
import { remote } from "./classes.js";

const ownId = (self) => [`${self.ctx.id}`, self.ctx.id.jurisdiction];
const bump = (self) => (self.visits = (self.visits ?? 0) + 1);
const message = async (action) => (await outcome(action)).threw?.message;

export default {
  nameInTheObject: remote((self) => [self.ctx.id.name, self.nameInConstructor]),
  bookmark: differs(
    [8, 8, 8, 32],
    remote((self) =>
      self.ctx.storage.getBookmarkForTime(new Date()).then(
        (bookmark) => bookmark.split("-").map((group) => group.length),
        (error) => error.message,
      ),
    ),
  ),
  unusualNames: ({ env }) =>
    Promise.all(["", " a  b ", "a\nb", "\u{1f39f}", "x".repeat(1024)].map((name) => env.PROBES.getByName(name).whoami())),
  longName: ({ env }) => env.PROBES.getByName("x".repeat(1025)).whoami(),
  idsOfNames: ({ env: { PROBES, PLAIN } }) => {
    const id = PROBES.idFromName("a");
    return [id.name, `${id}`.length, id.equals(PROBES.idFromName("a")), id.equals(PLAIN.idFromName("a"))];
  },
  uniqueId: remote(ownId, async ({ env, key }) => {
    const id = env.PROBES.newUniqueId();
    const stub = env.PROBES.get(env.PROBES.idFromString(`${id}`));
    return [(await stub.act(key))[0] === `${id}`, await stub.whoami(), stub.name];
  }),
  badIds: ({ env: { PROBES, PLAIN } }) =>
    Promise.all([
      outcome(() => PROBES.idFromString("abc")),
      outcome(() => PROBES.idFromString(`${PLAIN.newUniqueId()}`)),
      outcome(() => PROBES.get("a name")),
      outcome(() => PROBES.get()),
    ]),
  idOfAnotherNamespace: differs("Durable Object ID is not valid for this namespace.", ({ env }) =>
    message(() => void env.PROBES.get(env.PLAIN.newUniqueId())),
  ),
  everyWayReachesOneInstance: remote(bump, async ({ env, ctx, name, key }) => {
    const seen = [];
    for (const probes of [env.PROBES, importedEnv.PROBES, ctx.exports.Probe, exports.Probe]) {
      const id = probes.idFromName(name);
      for (const stub of [probes.getByName(name), probes.get(id), probes.get(probes.idFromString(`${id}`))]) {
        seen.push(await stub.act(key));
      }
    }
    return seen.map((visit) => visit - seen[0]);
  }),
  namespacesAreApart: remote((self) => self.constructor.name, ({ env, ctx, name, key }) =>
    Promise.all([env.PROBES, env.OLD, ctx.exports.Unbound].map((namespace) => namespace.getByName(name).act(key))),
  ),
  locationHint: ({ env, name }) => env.PROBES.getByName(name, { locationHint: "weur" }).whoami(),
  bindingsInEnv: remote((self) => Object.keys(self.env).sort()),
  jurisdictionIds: differs({ returned: ["eu", "a", "eu", "us", false, true, undefined] }, ({ env }) =>
    outcome(() => {
      const eu = env.PROBES.jurisdiction("eu");
      const id = eu.idFromName("a");
      const unique = env.PROBES.newUniqueId({ jurisdiction: "us" });
      const same = [id.equals(env.PROBES.idFromName("a")), id.equals(eu.idFromName("a"))];
      const parsed = env.PROBES.idFromString(`${id}`);
      return [id.jurisdiction, id.name, parsed.jurisdiction, unique.jurisdiction, ...same, parsed.name];
    }),
  ),
  jurisdictionMismatch: differs(
    "get called on jurisdictional subnamespace with an ID from a different jurisdiction",
    ({ env }) => message(() => env.PROBES.jurisdiction("eu").get(env.PROBES.newUniqueId())),
  ),
  noJurisdiction: ({ env, name }) => env.PROBES.jurisdiction(undefined).getByName(name).whoami(),
};
