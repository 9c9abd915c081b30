// Rooms that take as much heap and time as they are told to. A name that ends in "-N" starts with N MB.

import { DurableObject } from "cloudflare:workers";

let isolate;

export class Room extends DurableObject {
  life = crypto.randomUUID();
  kept = [];

  constructor(ctx, env) {
    super(ctx, env);
    this.hold(Number(/-(\d+)$/.exec(ctx.id.name)?.[1] ?? 0));
  }

  describe() {
    return { isolate: (isolate ??= crypto.randomUUID()), life: this.life, mb: this.kept.length };
  }

  hold(mb) {
    while (this.kept.length < mb) this.kept.push(new Uint8Array(1 << 20).fill(1));
    return this.describe();
  }

  /** A timer keeps its instance, and is work that a move would cut. */
  tick() {
    setInterval(() => {}, 1000);
    return this.describe();
  }

  compute(millions) {
    let sum = 1;
    for (let i = 0; i < millions * 1e6; i++) sum = (Math.imul(sum, sum + i) + 7) % 1_000_003;
    return { ...this.describe(), sum };
  }

  tell(number) {
    for (const socket of this.ctx.getWebSockets()) socket.send(`${number}`);
    return this.ctx.getWebSockets().length;
  }

  fetch() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket) {
    socket.send(JSON.stringify(this.describe()));
  }
}

export default {
  async fetch(request, env) {
    const [, name, method, value] = new URL(request.url).pathname.split("/");
    const room = env.ROOMS.getByName(name);
    return method === "socket" ? room.fetch(request) : Response.json(await room[method](Number(value)));
  },
};
