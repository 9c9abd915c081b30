// What a stub's remote properties look like to a library, and to workerd itself.

import { RpcProperty, WorkerEntrypoint } from "cloudflare:workers";
import { differs, outcome, outcomes } from "../runner.js";

export class Desk extends WorkerEntrypoint {
  get probe() {
    return this.env.PROBES.getByName("behind a desk");
  }
}

export default {
  // Cap'n Web tells a remote property from a function like this.
  kindOfAProperty({ env, name }) {
    const stub = env.PROBES.getByName(name);
    return [stub.answer, stub.nested.deeper].map((it) => [Object.getPrototypeOf(it) === RpcProperty.prototype, `${it}`, typeof it.toJSON]);
  },
  pathThroughAStub: ({ ctx }) => outcomes([() => ctx.exports.Desk.probe.answer, () => ctx.exports.Desk.probe.nested.deeper.double(4)]),
  stubAsJson: ({ env, name }) => JSON.stringify(env.PROBES.getByName(name)),
  methodNamedToJson: ({ env, name }) => Promise.all([[], [1]].map((given) => env.PROBES.getByName(name).toJSON(...given))),
  replacerIsGivenTheStub({ env, name }) {
    const stub = env.PROBES.getByName(name);
    return JSON.stringify([stub], (_, value) => (value === stub ? "the stub" : value));
  },
  toJsonWithAKey: differs("never called", async ({ env, name }) => {
    const stub = env.PROBES.getByName(name);
    await stub.toJSON("key");
    return stub.lastJsonKey();
  }),
  assignedToAMethod({ env, name }) {
    const { echo } = env.PROBES.getByName(name);
    echo.label = "harmless";
    return echo(1);
  },
  noName: async ({ env: { PROBES } }) => (await outcomes([() => PROBES.idFromName().name, () => PROBES.getByName().name])).map((it) => it.threw?.name),
  undefinedName: ({ env }) => outcome(() => env.PROBES.getByName(undefined).name),
};
