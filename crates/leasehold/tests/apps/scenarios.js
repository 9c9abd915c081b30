// Runs the scenario that a request's path names, and answers with its result or its failure.

export const serving = (scenarios) => ({
  async fetch(request, env) {
    const [, name, ...rest] = new URL(request.url).pathname.split("/");
    try {
      return Response.json((await scenarios[name](env, ...rest)) ?? null);
    } catch (error) {
      return new Response(`${error.message}\n${error.stack}`, { status: 500 });
    }
  },
});
