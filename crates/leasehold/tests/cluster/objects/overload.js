// /METHOD/FIRST/COUNT/ARGUMENT calls a method on each of COUNT numbered objects.

import { DurableObject } from "cloudflare:workers";

const ROWS = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < ?) SELECT count(*) FROM c";

function upgrade(accept) {
  const [webSocket, ours] = Object.values(new WebSocketPair());
  accept(ours);
  return new Response(null, { status: 101, webSocket });
}

export class Cart extends DurableObject {
  kv = this.ctx.storage.kv;

  add() {
    this.kv.put("count", this.count() + 1);
    return this.count();
  }

  count() {
    return this.kv.get("count") ?? 0;
  }

  arm(at) {
    return this.ctx.storage.setAlarm(at);
  }

  async alarm() {
    await this.env.CARTS.getByName("-1").add();
  }

  compute(rows) {
    this.ctx.storage.sql.exec(ROWS, rows).one();
    return this.add();
  }

  tick() {
    this.timer = setInterval(() => {}, 5000);
  }

  isTicking() {
    return this.timer !== undefined;
  }

  webSocketMessage(socket) {
    socket.send(`${this.add()}`);
  }

  fetch(request) {
    if (request.headers.has("upgrade")) return upgrade((socket) => this.ctx.acceptWebSocket(socket));
    return Response.json(this.compute(Number(new URL(request.url).searchParams.get("rows"))));
  }
}

let [owed, mostOwed, lost] = [0, 0, 0];

export default {
  async fetch(request, env, ctx) {
    const [, method, ...numbers] = new URL(request.url).pathname.split("/");
    if (method === "mostOwed") return Response.json(mostOwed);
    if (method === "owed") return Response.json(owed);
    if (method === "lost") return Response.json(lost);
    if (method === "room") return env.CARTS.getByName("room").fetch(request);
    if (method === "hold") return upgrade((socket) => socket.accept());
    const [first, count, argument] = numbers.map(Number);
    const call = async (_, i) => {
      const stub = env.CARTS.getByName(`${method === "pileLater" ? first : first + i}`);
      if (method.endsWith("Later")) {
        mostOwed = Math.max(mostOwed, ++owed);
        return ctx.waitUntil(stub.compute(argument).then(() => owed--, () => lost++));
      }
      return method === "fetch" ? (await stub.fetch(`http://cart/?rows=${argument}`)).json() : stub[method](argument);
    };
    return Response.json(await Promise.all(Array.from({ length: count || 0 }, call)));
  },
};
