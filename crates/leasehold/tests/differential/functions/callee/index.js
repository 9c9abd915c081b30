import { DurableObject, RpcTarget, WorkerEntrypoint } from "cloudflare:workers";

export class Tally extends DurableObject {
  async add() {
    const count = ((await this.ctx.storage.get("count")) ?? 0) + 1;
    await this.ctx.storage.put("count", count);
    return [this.ctx.id.name, count];
  }

  async fetch(request) {
    const isReport = (await request.text()) !== "";
    const count = await this.add();
    return isReport ? new Response() : Response.json(count);
  }

  async report() {
    await this.add();
    return (await this.env.FORWARDER.fetch("https://tally.example/", { method: "POST", body: "news" })).status;
  }
}

export class Forwarder extends WorkerEntrypoint {
  fetch(request) {
    return this.env.TALLIES.getByName("reports").fetch(request);
  }
}

class Row extends RpcTarget {
  seat(number) {
    return `seat ${number}`;
  }
}

export class Seats extends WorkerEntrypoint {
  fetch() {
    return Response.json(this.ctx.props);
  }

  props() {
    return this.ctx.props;
  }

  row() {
    return new Row();
  }

  apply(callback) {
    return callback("from the service");
  }

  fail() {
    throw new RangeError("no such row");
  }

  shout(stream) {
    return new Response(stream).text().then((text) => new Response(text.toUpperCase()).body);
  }

  add(name) {
    return this.env.TALLIES.getByName(name).add();
  }

  tally(name) {
    return this.env.TALLIES.getByName(name);
  }

  use(service) {
    return service.props();
  }

  echo(value) {
    return value;
  }

  forRow(row) {
    return this.ctx.exports.Seats({ props: { row } });
  }

  addLater(name) {
    this.ctx.waitUntil(scheduler.wait(100).then(() => this.add(name)));
  }
}

export default {
  async fetch(request) {
    if (request.url.endsWith("/throw")) throw new TypeError("in the service");
    if (request.url.endsWith("/moved")) return Response.redirect("https://callee.example/here", 307);
    if (request.url.endsWith("/empty")) return new Response(null, { status: 204, headers: request.headers });
    if (request.url.endsWith("/stream")) return new Response(request.body.pipeThrough(new TransformStream()));
    if (request.headers.get("upgrade")) {
      const [client, server] = Object.values(new WebSocketPair());
      server.accept();
      server.addEventListener("message", ({ data }) => server.send(`${data} back`));
      return new Response(null, { status: 101, webSocket: client });
    }
    return Response.json([request.method, request.url, request.cf, await request.text()], { status: 202 });
  },

  double: (n) => 2 * n,
};
