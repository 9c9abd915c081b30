// What both directions talk to: the function under test serves this, and so does the outside server.

import { gzipSync } from "node:zlib";

const TEXT = "seat ".repeat(100);

const routes = {
  echo: async (request) => {
    const { pathname, search } = new URL(request.url);
    const headers = [...request.headers].filter(([name]) => !/^(host|cf-.*|x-forwarded-.*|x-real-ip|connection)$/.test(name));
    return Response.json({ method: request.method, target: pathname + search, headers, body: await request.text() });
  },
  host: (request) => new Response(request.headers.get("host")),
  mirror: (request) => new Response(request.body),
  status: (_, status) => new Response(null, { status: Number(status), statusText: "As Asked" }),
  text: () => new Response(TEXT),
  headers: () => new Response("", { headers: [["set-cookie", "a=1"], ["set-cookie", "b=2"], ["x-name", "Zürich"]] }),
  manyHeaders: () => new Response("", { headers: Array.from({ length: 300 }, (_, n) => [`x-${n}`, "v".repeat(100)]) }),
  encoded: (_, encoding) => new Response(TEXT, { headers: { "content-encoding": encoding } }),
  encodedByHand: () => new Response(gzipSync(TEXT), { headers: { "content-encoding": "gzip" }, encodeBody: "manual" }),
  // As hono's `compress()` does it.
  compressed: (_, encoding) =>
    new Response(new Blob([TEXT]).stream().pipeThrough(new CompressionStream(encoding)), { headers: { "content-encoding": encoding } }),
  redirect: () => new Response(null, { status: 307, headers: { location: "/echo?moved" } }),
  stream: (_, end) =>
    new Response(
      new ReadableStream({
        async start(out) {
          out.enqueue(new TextEncoder().encode("first "));
          // An error drops a chunk that a busy workerd has yet to send.
          await scheduler.wait(end === "broken" ? 1000 : 100);
          if (end === "broken") return out.error(new Error("broken"));
          out.enqueue(new TextEncoder().encode("last"));
          out.close();
        },
      }),
    ),
  slow: () => scheduler.wait(5000).then(() => new Response()),
  throw: () => Promise.reject(new Error("private detail")),
  socket(request) {
    const [client, server] = Object.values(new WebSocketPair());
    server.accept();
    server.addEventListener("message", ({ data }) => (data === "close" ? server.close(4001, "asked") : server.send(`echo ${data}`)));
    const protocol = request.headers.get("sec-websocket-protocol")?.split(",")[0];
    return new Response(null, { status: 101, webSocket: client, headers: protocol ? { "sec-websocket-protocol": protocol } : {} });
  },
};

export default {
  fetch(request) {
    const [, route, argument] = new URL(request.url).pathname.split("/");
    return routes[route](request, argument);
  },

  connect: (socket) => socket.readable.pipeTo(socket.writable),
};
