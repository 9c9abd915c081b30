// A room that others wait on. /polls/COUNT and /streams/COUNT each wait with that many calls, and count how they ended.

import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

const ROWS = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < 20000) SELECT count(*) FROM c";

export class Room extends DurableObject {
  waiters = [];
  reads = 0;

  poll() {
    return new Promise((resolve) => this.waiters.push(resolve));
  }

  async fetch(request) {
    if (request.method === "POST") return Response.json(this.release());
    if (request.url.endsWith("/poll")) return new Response(await this.poll());
    const { readable, writable } = new IdentityTransformStream();
    const writer = writable.getWriter();
    this.waiters.push((text) => writer.write(new TextEncoder().encode(text)).then(() => writer.close()));
    return new Response(readable);
  }

  waiting() {
    return this.waiters.length;
  }

  release() {
    this.ctx.storage.kv.put("released", true);
    return this.waiters.splice(0).map((tell) => tell("released")).length;
  }

  read() {
    this.ctx.storage.sql.exec(ROWS).one();
    return ++this.reads;
  }

  hold() {
    return this.reads;
  }
}

export class Gateway extends WorkerEntrypoint {
  poll() {
    return this.env.ROOMS.getByName("room").poll();
  }

  waiting() {
    return this.env.ROOMS.getByName("room").waiting();
  }

  release() {
    return this.env.ROOMS.getByName("room").release();
  }
}

const CALLS = {
  polls: (room) => room.poll(),
  fetches: async (room) => (await room.fetch("http://room/poll")).text(),
  streams: async (room) => (await room.fetch("http://room/stream")).text(),
  reads: async (room) => typeof (await room.read()),
};
let refused = 0;

export default {
  async fetch(request, env) {
    const [, what, count] = new URL(request.url).pathname.split("/");
    const room = () => env.GATEWAY ?? env.ROOMS.getByName("room");
    if (what === "post") return room().fetch("http://room/poll", { method: "POST" });
    if (what === "neighbour") return Response.json(await env.ROOMS.getByName("other").release());
    if (what === "refused") return Response.json(refused);
    if (what === "inOrder") {
      const stub = room();
      return Response.json(await Promise.all([stub.hold(), stub.read(), stub.hold()]));
    }
    if (!CALLS[what]) return Response.json(await room()[what]());
    const ends = {};
    const call = () => CALLS[what](room()).catch((error) => (refused++, error.overloaded ? "overloaded" : error.message));
    for (const end of await Promise.all(Array.from({ length: Number(count) }, call))) ends[end] = (ends[end] ?? 0) + 1;
    return Response.json(ends);
  },
};
