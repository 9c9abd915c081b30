import { DurableObject } from "cloudflare:workers";

const work = () => {
  let x = 1;
  for (let i = 0; i < 2e7; i++) x = (Math.imul(x, 31) + 7) | 0;
  return x;
};

function upgrade(use) {
  const [client, server] = Object.values(new WebSocketPair());
  server.accept();
  use(server);
  return new Response(null, { status: 101, webSocket: client });
}

const workForEachMessage = (socket) => socket.addEventListener("message", () => socket.send(`${work()}`));

// How many of them were answered before the socket ended.
const burst = (socket, count) =>
  new Promise((resolve) => {
    let answered = 0;
    socket.addEventListener("message", () => ++answered === count && resolve(answered));
    for (const end of ["close", "error"]) socket.addEventListener(end, () => resolve(answered));
    for (let i = 0; i < count; i++) socket.send("news");
  });

export class Hub extends DurableObject {
  fetch(request) {
    if (!request.headers.has("upgrade")) return new Response(new Blob([new Uint8Array(200_000)]).stream());
    if (request.url.endsWith("/greeted")) {
      const [client, server] = Object.values(new WebSocketPair());
      this.ctx.acceptWebSocket(server);
      server.send(crypto.getRandomValues(new Uint8Array(65_536)));
      return new Response(null, { status: 101, webSocket: client });
    }
    return upgrade((socket) => {
      this.socket = socket;
      this.listener = () =>
        new Promise((resolve) => {
          socket.addEventListener("message", ({ data }) => resolve(+data), { once: true });
          socket.send("news");
        });
    });
  }

  subscribe(listener) {
    this.listener = listener.dup();
    return new Promise(() => {});
  }

  burst(count) {
    return burst(this.socket, count);
  }

  async publish() {
    return this.listener ? await this.listener() : null;
  }
}

export class Listener extends DurableObject {
  async socket() {
    const response = await this.env.HUB.getByName("a").fetch("http://hub", { headers: { upgrade: "websocket" } });
    response.webSocket.accept();
    workForEachMessage(response.webSocket);
  }

  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket) {
    socket.send(`${work()}`);
  }

  callback() {
    this.ctx.waitUntil(this.env.HUB.getByName("a").subscribe(work));
  }
}

export default {
  async fetch(request, env) {
    const [, action, way] = new URL(request.url).pathname.split("/");
    const hub = env.HUB.getByName("a");
    switch (action) {
      case "listen":
        return new Response(await env.LISTENERS.getByName("a")[way]());
      case "publish":
        return Response.json(await hub.publish());
      case "burst":
        return Response.json(await hub.burst(+way));
      case "flood": {
        const { webSocket } = await env.LISTENERS.getByName("a").fetch("http://listener", { headers: { upgrade: "websocket" } });
        webSocket.accept();
        return Response.json(await burst(webSocket, +way));
      }
      case "talk":
        return upgrade(workForEachMessage);
      case "poll":
        for (; ; work()) await Promise.all([hub.publish(), hub.fetch("http://hub").then((it) => it.bytes())]);
      case "put":
        return Response.json((await env.R2.put("file", request.body)).size);
      case "file":
        return new Response((await env.R2.get("file")).body);
      case "through":
        return env.FILES.fetch("http://files/file");
      default:
        return hub.fetch(request);
    }
  },
};
