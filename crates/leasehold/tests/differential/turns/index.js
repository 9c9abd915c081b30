// Random turns of an object and its facets, with random endings. Each run of a case has a seed of its own.
//
// No turn here loses a change beside a removal, which is where the cluster differs on purpose. So every answer and
// every state must be stock workerd's, and no other object may be reset. `old-turns` runs this at a date when
// `deleteAll()` keeps the alarm.

import { DurableObject } from "cloudflare:workers";
import { suite } from "../runner.js";

const [SEEDS, STEPS] = [12, 40];
const PATHS = [[], ["a"], ["b"], ["a", "a"]];
const LATER = 4e12;

const hasTable = ({ sql }) => sql.exec("SELECT 1 FROM sqlite_master WHERE name = 'seats'").toArray().length > 0;

const CHANGES = {
  put: ({ storage }, value) => storage.put("key", value),
  insert: ({ storage }, value) => storage.sql.exec(`CREATE TABLE IF NOT EXISTS seats (id PRIMARY KEY); INSERT INTO seats VALUES (${value})`),
  drop: ({ storage }) => storage.sql.exec("DROP TABLE IF EXISTS seats"),
};
const IDLE_WRITES = {
  read: ({ storage }) => storage.sql.databaseSize,
  deleteMissing: ({ storage }) => storage.delete("missing"),
  putSame: ({ storage: { kv } }) => kv.get("key") && kv.put("key", kv.get("key")),
  insertSame: ({ storage }) => hasTable(storage) && storage.sql.exec("INSERT OR IGNORE INTO seats SELECT id FROM seats"),
  updateNone: ({ storage }) => hasTable(storage) && storage.sql.exec("UPDATE seats SET id = 0 WHERE id < 0"),
};
const REMOVALS = {
  deleteAll: ({ storage }) => storage.deleteAll(),
  deleteFacet: ({ facets }) => facets.delete("a"),
  cloneFacet: ({ facets }) => facets.clone("a", "b"),
};
/** These are turns of their own, or belong to the object alone. */
const OTHERS = {
  alarm: ({ storage }, value) => storage.setAlarm(LATER + value),
  transaction: ({ storage }, value) => storage.transaction((it) => scheduler.wait(1).then(() => it.put("key", value))),
  rolledBack: ({ storage }, value) => storage.transaction((it) => it.put("key", value).then(() => it.rollback())),
};
const ACTS = { ...CHANGES, ...IDLE_WRITES, ...REMOVALS, ...OTHERS };

function randomStep(random, value) {
  const pick = (choices) => choices[random(choices.length)];
  const path = pick([[], ...PATHS]);
  const ending = pick(["return", "abortedByParent", "abort", "throw", "violate"]);
  const isReset = ["abort", "throw", "violate"].includes(ending);
  const kinds = isReset ? [IDLE_WRITES, ending !== "violate" && random(2) ? REMOVALS : CHANGES] : [IDLE_WRITES, IDLE_WRITES, CHANGES, REMOVALS, OTHERS];
  const acts = Array.from({ length: 1 + random(4) }, () => pick(Object.keys(pick(kinds))));
  return { path, ending, value, acts: acts.filter((act) => act !== "alarm" || path.length === 0), isFetch: random(2) === 0 };
}

class Store extends DurableObject {
  facet(name) {
    return this.ctx.facets.get(name, () => ({ class: this.ctx.exports.Part }));
  }

  async state([name, ...rest]) {
    if (name) return this.facet(name).state(rest);
    const { storage } = this.ctx;
    const seats = hasTable(storage) ? storage.sql.exec("SELECT id FROM seats ORDER BY id").toArray().map(({ id }) => id) : "none";
    return `${storage.kv.get("key")} ${seats} ${await storage.getAlarm()}`;
  }

  async step({ path: [name, ...path], ...step }) {
    if (!name) return this.turn(step);
    const answer = await this.facet(name).step({ path, ...step }).catch(() => "its facet failed");
    if (step.ending === "abortedByParent") this.ctx.facets.abort(name, "reload");
    return answer;
  }

  async turn({ acts, ending, value }) {
    const { ctx } = this;
    const work = async () => {
      for (const [index, act] of acts.entries()) await ACTS[act](ctx, value + index);
      if (ending === "abort") ctx.abort();
      if (ending === "throw") throw new Error("thrown");
      if (ending === "violate") {
        ctx.storage.sql.exec(`CREATE TABLE parent (id INTEGER PRIMARY KEY);
          CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED); INSERT INTO child VALUES (1)`);
      }
    };
    await (ending === "throw" ? ctx.blockConcurrencyWhile(work) : work());
    return "done";
  }
}

export class Part extends Store {}

export class Root extends Store {
  async fetch(request) {
    return new Response(await this.step(await request.json()));
  }

  alarm() {}

  countRun() {
    const { kv } = this.ctx.storage;
    kv.put("runs", (kv.get("runs") ?? 0) + 1);
    return kv.get("runs");
  }

  remember(memory) {
    return (this.memory ??= memory);
  }
}

async function play({ env: { ROOTS }, name }, index) {
  let seed = 7919 * (index + SEEDS * (await ROOTS.getByName(name).countRun()));
  const random = (limit) => (seed = (seed * 48271) % 2147483647) % limit;
  const [id, bystander, record] = [ROOTS.newUniqueId(), ROOTS.getByName(`${name} ${crypto.randomUUID()}`), []];
  for (let value = 10; value <= STEPS * 10; value += 10) {
    const [step, root] = [randomStep(random, value), ROOTS.get(id)];
    const answer = step.isFetch ? root.fetch("http://root/", { method: "POST", body: JSON.stringify(step) }).then((it) => it.text()) : root.step(step);
    const seen = [JSON.stringify(step), await answer.catch(() => "failed"), await bystander.remember(value)];
    for (const path of PATHS) seen.push(await ROOTS.get(id).state(path));
    record.push(seen.join(" | "));
  }
  return record;
}

export default suite(Object.fromEntries(Array.from({ length: SEEDS }, (_, index) => [`seed${index}`, (context) => play(context, index)])));
