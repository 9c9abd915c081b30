import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

const outcome = (promise) => promise.then(String, String);

/** Its bytes come from JavaScript, once it is read. */
function streamOf(text) {
  const { readable, writable } = new FixedLengthStream(text.length);
  const writer = writable.getWriter();
  writer.write(new TextEncoder().encode(text)).then(() => writer.close());
  return readable;
}

let lastSold;

export class Shop extends DurableObject {
  put(service) {
    return this.env[service].put("key", streamOf("text")).then(() => "kept");
  }

  putInBlock(service) {
    return this.ctx.blockConcurrencyWhile(() => this.put(service));
  }

  sellAndAbort() {
    this.ctx.storage.kv.put("sold", "a seat");
    lastSold = this.ctx.storage.kv.get("sold");
    this.ctx.abort();
  }

  sold() {
    return { saved: this.ctx.storage.kv.get("sold"), told: lastSold };
  }
}

export class Reader extends WorkerEntrypoint {
  fetch(request) {
    this.ctx.waitUntil(outcome(request.text()).then((text) => this.env.KV.put("body", text)));
    return new Response("accepted");
  }
}

const routes = {
  put: (env, service) => outcome(env.SHOP.getByName(service).put(service)),
  putInBlock: (env, service) => outcome(env.SHOP.getByName(service).putInBlock(service)),
  async sellAndAbort(env) {
    await outcome(env.SHOP.getByName("").sellAndAbort());
    return env.SHOP.getByName("").sold();
  },
  /** The body ends only after its answer has come. */
  async sendSlowly(env) {
    const { readable, writable } = new IdentityTransformStream();
    const writer = writable.getWriter();
    const write = (text) => writer.write(new TextEncoder().encode(text));
    write("te");
    await (await env.READER.fetch("http://reader/", { method: "POST", body: readable })).text();
    write("xt").then(() => writer.close());
    for (let tries = 0; tries < 400; tries++) {
      const body = await env.KV.get("body");
      if (body !== null) return body;
      await scheduler.wait(100);
    }
    return "unread";
  },
};

/** Computes for some milliseconds on each message. */
function listen() {
  const [webSocket, socket] = Object.values(new WebSocketPair());
  socket.accept();
  socket.addEventListener("message", () => {
    let sum = 0;
    for (let i = 0; i < 3e6; i++) sum = (sum * 31 + i) % 1000003;
    socket.send(String(sum));
  });
  return new Response(null, { status: 101, webSocket });
}

export default {
  async fetch(request, env) {
    const [, route, argument] = new URL(request.url).pathname.split("/");
    return route === "listen" ? listen() : Response.json(await routes[route](env, argument));
  },
};
