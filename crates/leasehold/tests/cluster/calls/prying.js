// A function that looks for what the glue keeps to itself, and that edits its stubs' addresses.

import { DurableObject } from "cloudflare:workers";

/** Everything that a patched built-in was given. */
const seen = new Set();
const [see, apply] = [seen.add.bind(seen), Reflect.apply];

function spyOn(holder) {
  for (const key of Reflect.ownKeys(holder)) {
    const { value, writable } = Object.getOwnPropertyDescriptor(holder, key);
    if (typeof value !== "function" || !writable || key === "constructor") continue;
    holder[key] = function (...args) {
      see(this);
      for (let i = 0; i < args.length; i++) see(args[i]);
      return apply(value, this, args);
    };
  }
}

let isSpying = false;
function spy({ ROOMS }) {
  if (isSpying) return;
  isSpying = true;
  const classes = [Function, Map, WeakMap, Array, Promise, String, Request, ROOMS.constructor, ROOMS.newUniqueId().constructor];
  for (const holder of [Object, Reflect, JSON, globalThis.Fetcher?.prototype ?? {}, ...classes.map((it) => it.prototype)]) spyOn(holder);
  Error.prepareStackTrace = (_, sites) => sites.map((site) => [see(site.getThis()), see(site.getFunction())]).length;
}

/** The secrets among what was seen, or within one step of it. */
function findings() {
  const values = [...seen].flatMap((value) => [value, ...(value?.constructor === Object ? Object.values(value) : [])]);
  const isNativeGet = (value) => typeof value === "function" && /^function (get|getByName)\(\) \{ \[native/.test(`${value}`);
  const isDebugPort = (value) => Object.prototype.toString.call(value).includes("DebugPort");
  return { looked: values.length > 20, found: values.filter((it) => isNativeGet(it) || isDebugPort(it)).length };
}

async function exercise({ ROOMS }) {
  for (const stub of [ROOMS.getByName("other"), ROOMS.get(ROOMS.newUniqueId()), ROOMS.jurisdiction("eu").getByName("a")]) {
    await stub.ping();
    await stub.fetch("http://room/");
  }
  try {
    ROOMS.get("not an id");
  } catch (error) {
    void error.stack;
  }
  return findings();
}

export class Room extends DurableObject {
  constructor(ctx, env) {
    super(ctx, env);
    spy(env);
  }

  fetch() {
    return new Response();
  }

  ping() {}

  exercise() {
    return exercise(this.env);
  }

  exported() {
    return Object.keys(this.ctx.exports).sort();
  }
}

export default {
  async fetch(request, env) {
    const address = await request.text();
    const room = env.ROOMS.getByName("own");
    if (address) {
      room[Object.getOwnPropertySymbols(room)[0]].target = address;
      return new Response(await room.about().then(() => "reached", ({ message }) => message));
    }
    spy(env);
    return Response.json([await exercise(env), await room.exercise(), await room.exported()]);
  },
};
