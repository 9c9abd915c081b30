// One call's body piped into another call, with nothing in between.

import { differs, outcome } from "../runner.js";
import { chunks, digest, remote } from "./classes.js";

/** What an object does for each last part of a URL's path. */
const steps = {
  stream: () => new Response(chunks(40, 100_000)),
  sized: () => new Response(new Uint8Array(3_000_000).fill(7)),
  broken() {
    const { readable, writable } = new IdentityTransformStream();
    const writer = writable.getWriter();
    void writer.write(new Uint8Array(100_000)).then(() => scheduler.wait(20)).then(() => writer.abort(new Error("broke")));
    return new Response(readable);
  },
  endless: () => new Response(chunks(1e6, 10_000)),
  echo: ({ body }) => new Response(body),
  digest: async ({ body, headers }) => new Response(`${headers.get("content-length")} ${await digest(body)}`),
  async refuse({ body }) {
    await body.cancel();
    return new Response("refused");
  },
};

/**
 * Calls one object for each step, with the response of the one before as the body.
 * A step that starts with `via-` has its object return another's response.
 */
async function pipe(env, name, key, [...names], wrap = (...args) => args) {
  let response;
  for (const [index, step] of names.entries()) {
    // The signal keeps a `fetch` from being packed into an RPC.
    const init = { method: "POST", body: response?.body, signal: new AbortController().signal };
    response = await env.PROBES.getByName(`${name} ${index}`).fetch(...wrap(`https://probe.example/${key}/${step}`, init));
  }
  return response.text();
}

/** The same pipe in an object, many times over on its one connection, and in a handler. */
const piped = (names, wrap, judge = (run) => run()) =>
  remote(
    async (self, request, key) => {
      const { name } = self.ctx.id;
      if (key) return Promise.all([1, 2, 3].map(() => judge(() => pipe(self.env, name, key, names, wrap))));
      const step = request.url.split("/").pop();
      if (!step.startsWith("via-")) return steps[step](request);
      return self.env.PROBES.getByName(`${name} behind`).fetch(request.url.replace("via-", ""), request);
    },
    async ({ env, name, key, act }) => [await act(null, key), await act(null, key), await judge(() => pipe(env, name, key, names, wrap))],
  );

const asRequest = (url, init) => [new Request(new Request(url, init))];

export default {
  pipedStream: piped(["stream", "digest"]),
  pipedWithALength: piped(["sized", "digest"]),
  pipedInARequest: piped(["stream", "digest"], asRequest),
  pipedFromAProxy: piped(["via-stream", "digest"]),
  pipedFromAProxyWithALength: piped(["via-sized", "via-digest"]),
  pipedThroughAnEcho: piped(["stream", "echo", "digest"]),
  pipedThroughEchoes: piped(["via-stream", "echo", "via-echo", "digest"]),
  pipedThroughEchoesWithALength: piped(["sized", "echo", "echo", "digest"], asRequest),
  // Stock workerd takes the part that arrived for the whole body.
  pipedSourceThatBreaks: differs(
    [[true, true, true], [true, true, true], true],
    piped(["via-broken", "digest"], undefined, async (run) => "threw" in (await outcome(run))),
  ),
  pipedIntoARefusal: piped(["via-endless", "refuse"], undefined, (run) => outcome(run).then(() => "it ends")),
};
