// The shapes that a class and its handlers can have. Each must look the same from inside on both sides.

import { DurableObject } from "cloudflare:workers";
import { outcome } from "../runner.js";

/** Answers, once its alarm has run, with what the instance can see of itself. */
async function describe(self, ctx) {
  const rang = new Promise((resolve) => (self.notes.ring = resolve));
  await ctx.storage.setAlarm(Date.now() + 10);
  const seen = await rang;
  const shape = (holder) =>
    Object.entries(Object.getOwnPropertyDescriptors(holder)).map(([name, { value, get, ...flags }]) => [name, value?.name, get?.name, flags]);
  return Response.json([seen, self.notes.reads, shape(self), shape(Object.getPrototypeOf(self))]);
}

function ring(self, receiver, args) {
  self.notes.ring([receiver === self, args.length, args[0].retryCount]);
}

const withMethods = (Base) =>
  class extends Base {
    #ctx;
    notes = { reads: 0 };

    constructor(ctx, env) {
      super(ctx, env);
      this.#ctx = ctx;
    }

    fetch() {
      return describe(this, this.#ctx);
    }

    alarm(...args) {
      ring(this, this, args);
    }
  };

export class Methods extends withMethods(DurableObject) {}

export class Baseless extends withMethods(class {}) {}

export class Field extends Methods {
  alarm = (...args) => ring(this, this, args);
}

export class Getter extends Methods {
  get alarm() {
    const self = this;
    this.notes.reads++;
    return function (...args) {
      ring(self, this, args);
    };
  }
}

const frozen = (Base) =>
  class extends Base {
    constructor(ctx, env) {
      super(ctx, env);
      Object.freeze(this);
    }
  };

export class Frozen extends frozen(Methods) {}

export class FrozenField extends frozen(Field) {}

export class FrozenGetter extends frozen(Getter) {}

export const Hidden = new Proxy(Baseless, { get: () => undefined, construct: (target, args) => new target(...args) });

export const Bound = Baseless.bind(null);

const described = (className) => async ({ ctx, name }) => (await ctx.exports[className].getByName(name).fetch("https://shape.example/")).json();

export default {
  handlersAsMethods: described("Methods"),
  handlersWithNoBaseClass: described("Baseless"),
  classBehindAProxy: described("Hidden"),
  boundClass: described("Bound"),
  alarmAsAField: described("Field"),
  alarmAsAGetter: described("Getter"),
  frozenInstance: described("Frozen"),
  frozenInstanceWithAField: described("FrozenField"),
  frozenInstanceWithAGetter: described("FrozenGetter"),
  callOfAlarm: ({ env, name }) => outcome(() => env.PROBES.getByName(name).alarm()),
};
