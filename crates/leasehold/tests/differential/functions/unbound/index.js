// A function with no bindings, from before `ctx.exports`.

export default {
  fetch: () => new Response(),
  add: async (tally, env) => [await tally.add(), Object.keys(env)],
};
