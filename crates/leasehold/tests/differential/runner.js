// Serves a suite's cases to the test that compares them. See README.md.

const PATIENCE_MS = 30_000;

/** Turns any value into JSON without losing what tells values apart. */
export function describe(value, parents = []) {
  if (value === undefined) return "(undefined)";
  if (typeof value === "number" && (!Number.isFinite(value) || Object.is(value, -0))) return `(${1 / value} inverted)`;
  if (["bigint", "symbol"].includes(typeof value)) return `(${typeof value} ${value.toString()})`;
  if (typeof value === "function") return "(function)";
  if (value === null || typeof value !== "object") return value;
  if (parents.includes(value)) return `(parent ${parents.indexOf(value)})`;
  const inner = (part) => describe(part, [...parents, value]);
  const fields = () => Object.fromEntries(Object.entries(value).map(([key, part]) => [key, inner(part)]));
  const type = Object.prototype.toString.call(value).slice(8, -1);
  if (Array.isArray(value)) return value.map(inner);
  if (value instanceof Error) {
    const message = value.message.replace(/reference = \w+/, "reference = ?");
    // An object's id depends on its namespace's, which differs between the two sides.
    const flags = { ...fields(), durableObjectId: value.durableObjectId?.length };
    return { error: value.name, message, cause: inner(value.cause), flags };
  }
  if (value instanceof Date || value instanceof RegExp) return { [type]: value.toJSON?.() ?? `${value}` };
  if (value instanceof ArrayBuffer) return { [type]: [...new Uint8Array(value)] };
  if (Symbol.iterator in value) return { [type]: [...value].map(inner) };
  return type === "Object" ? fields() : { [type]: fields() };
}

/** What `action` returns or throws. */
export async function outcome(action) {
  try {
    return { returned: await action() };
  } catch (error) {
    return { threw: error };
  }
}

/** The outcome of each action. */
export const outcomes = (actions) => Promise.all(actions.map(outcome));

/** A case in which the cluster is known to give `expected`, and stock workerd something else. */
export function differs(expected, run) {
  return Object.assign((context) => run(context), { expected: describe(expected) });
}

export function suite(cases) {
  return {
    async fetch(request, env, ctx) {
      const name = decodeURIComponent(new URL(request.url).pathname.split("/")[2]);
      const run = cases[name];
      if (!run) return Response.json(Object.keys(cases));
      let timer;
      const late = new Promise((_, fail) => (timer = setTimeout(() => fail(new Error("timed out")), PATIENCE_MS)));
      try {
        const value = describe(await Promise.race([run({ env, ctx, request, name }), late]));
        return Response.json({ value, expected: run.expected });
      } catch (error) {
        return Response.json({ threw: `${error?.stack ?? error}` });
      } finally {
        clearTimeout(timer);
      }
    },
  };
}
