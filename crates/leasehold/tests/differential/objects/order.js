// Calls on one stub arrive in the order in which they were made, whatever their kind. Stock
// workerd keeps the order within a kind, but lets a `fetch` and an RPC overtake each other.

import { differs } from "../runner.js";
import { remote } from "./classes.js";

const MIXED = ["r", "rf", "lf", "lrlff", "fr", "rfrfrf", "lflrfr", "rxf", "lxr"];
const IN_ORDER = MIXED.map((kinds) => [...kinds].flatMap((kind, i) => (kind === "x" ? [] : i)));

/** Notes a number, from an argument or from a URL. With none, it gives what it has noted. */
function note(self, number) {
  if (number === undefined) return self.log.splice(0);
  self.log.push(number instanceof Request ? Number(number.url.split("/").pop()) : number);
  return new Response();
}

/**
 * Makes a call for each letter without waiting: a `f`etch, an `r`pc, an RPC with a `l`arge argument,
 * or an `x`, which fails before it is sent.
 */
async function burst(stub, key, kinds) {
  const calls = {
    f: (i) => stub.fetch(`https://probe.example/${key}/${i}`),
    r: (i) => stub.act(key, i),
    l: (i) => stub.act(key, i, new Uint8Array(2 << 20)),
    x: () => stub.fetch("no URL").catch(() => {}),
  };
  await Promise.all([...kinds].map((kind, i) => calls[kind](i)));
  return stub.act(key);
}

async function bursts(all, newStub, key) {
  const arrived = [];
  for (const kinds of all) arrived.push(await burst(await newStub(), key, kinds));
  return arrived;
}

export default {
  orderWithinAKind: remote(note, ({ stub, key }) => bursts(["rlrlr", "fffff", "fxf"], () => stub, key)),
  orderAcrossKinds: differs(IN_ORDER, remote(note, ({ env, name, key }) => bursts(MIXED, () => env.PROBES.getByName(name), key))),
  orderFromAnObject: differs(IN_ORDER, remote(
    (self, number, key) => (number === "go" ? bursts(MIXED, () => self.env.PROBES.getByName("ordered"), key) : note(self, number)),
    ({ act, key }) => act("go", key),
  )),
  orderOnAPassedStub: remote(note, ({ stub, key }) => bursts(["rlrlr", "fffff", ...MIXED], () => stub.echo(stub), key)),
};
