// Calls between functions: service bindings, and bindings to another function's class.

import { WorkerEntrypoint } from "cloudflare:workers";
import { outcome, suite } from "../runner.js";

const legacy = (question) => async ({ env, name }) =>
  (await env.LEGACY.fetch(`https://legacy.example/${question}/${name}`)).json();

export class Own extends WorkerEntrypoint {
  props() {
    return this.ctx.props;
  }
}

export default suite({
  serviceFetch: async ({ env }) => {
    const response = await env.CALLEE.fetch("https://callee.example/a?b", { method: "PUT", body: "c", cf: { d: 1 } });
    return [response.status, await response.json()];
  },
  serviceFetchThatThrows: ({ env }) => outcome(() => env.CALLEE.fetch("https://callee.example/throw")),
  // A plain `fetch` travels as an RPC once its process has opened the lasting connection, which may take a second try.
  plainServiceFetches: async ({ env }) => {
    const seen = [];
    for (const pause of [1100, 200, 0]) {
      seen.push(await (await env.SEATS.fetch("https://seats.example/")).json());
      await scheduler.wait(pause);
    }
    for (const path of ["a//b?c", "throw", "moved", "empty", "stream"]) {
      const ask = async () => {
        const response = await env.CALLEE.fetch(`https://callee.example/${path}`, { method: "PUT", headers: { a: "b" }, body: "c", cf: { d: 1 } });
        return [response.status, response.url, response.redirected, response.headers.get("a"), await response.text()];
      };
      seen.push(await outcome(ask));
    }
    return seen;
  },
  serviceSocket: async ({ env }) => {
    const { webSocket } = await env.CALLEE.fetch("https://callee.example/", { headers: { upgrade: "websocket" } });
    webSocket.accept();
    webSocket.send("there and");
    return new Promise((resolve) => webSocket.addEventListener("message", ({ data }) => resolve(data)));
  },
  serviceShape: ({ env: { CALLEE } }) => [`${CALLEE}`, Object.keys(CALLEE), typeof CALLEE.fetch, typeof CALLEE.then],
  defaultEntrypointRpc: ({ env }) => env.CALLEE.double(21),
  props: async ({ env }) => [await env.SEATS.props(), await env.BARE.props()],
  propsInFetch: async ({ env }) => (await env.SEATS.fetch("https://seats.example/")).json(),
  servicePipelining: ({ env }) => env.SEATS.row().seat(4),
  serviceCallback: ({ env }) => env.SEATS.apply((text) => `${text}, heard`),
  serviceError: ({ env }) => outcome(() => env.SEATS.fail()),
  serviceMissingMethod: ({ env }) => outcome(() => env.SEATS.absent()),
  serviceStreams: async ({ env }) => new Response(await env.SEATS.shout(new Response("quiet").body)).text(),
  servicePassedOn: ({ env }) => env.BARE.use(env.SEATS),
  servicePassedOnAndBack: async ({ env }) => (await env.BARE.echo(env.SEATS)).props(),
  serviceReturnsAnEntrypoint: async ({ env }) => (await env.SEATS.forRow(7)).props(),
  entrypointPassedToAService: ({ env, ctx }) => env.BARE.use(ctx.exports.Own({ props: { of: "the caller" } })),
  stubPassedToAFunctionWithNoBinding: ({ env, name }) => env.UNBOUND.add(env.TALLIES.getByName(name)),
  serviceWaitUntil: async ({ env, name }) => {
    const [, before] = await env.SEATS.add(name);
    await env.SEATS.addLater(name);
    for (let own = 1; ; own++) {
      if ((await env.SEATS.add(name))[1] > before + own) return true;
      await scheduler.wait(20);
    }
  },
  anotherFunctionsClass: async ({ env, name }) => [
    await env.TALLIES.getByName(name).add(),
    await env.SEATS.add(name),
    await (await env.TALLIES.getByName(name).fetch("https://tally.example/")).json(),
  ],
  // workerd shortens the path of each body with a tail call, which the forwarder's end then cuts off.
  bodiesForwardedToAnObject: ({ env, name }) =>
    Promise.all(Array.from({ length: 40 }, (_, i) => env.TALLIES.getByName(`${name} ${i}`).report())),
  stubFromAService: ({ env, name }) => env.SEATS.tally(name).add(),
  serviceWorkerCallsAnObject: legacy("object"),
  serviceWorkerCallsAService: legacy("service"),
  stubsBeforeRpc: legacy("shape"),
  serviceWorkerGlobals: legacy("globals"),
});
