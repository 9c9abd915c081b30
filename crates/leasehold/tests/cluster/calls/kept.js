import { DurableObject } from "cloudflare:workers";

export class Room extends DurableObject {
  life = crypto.randomUUID();
  departures = 0;

  about() {
    return { life: this.life, departures: this.departures };
  }

  fetch({ signal, url }) {
    signal.addEventListener("abort", () => this.departures++);
    return new Response(url.endsWith("empty") ? null : "short");
  }
}

export default {
  async fetch({ url }, env) {
    const [, name, action] = new URL(url).pathname.split("/");
    const room = env.ROOMS.getByName(name);
    return action === "about" ? Response.json(await room.about()) : room.fetch(url);
  },
};
