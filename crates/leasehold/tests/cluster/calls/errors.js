import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";

export class Sheet extends DurableObject {
  hasBegun() {
    return this.isWaiting ?? false;
  }

  wait() {
    this.isWaiting = true;
    return scheduler.wait(60_000);
  }

  loop() {
    for (;;);
  }

  fetch() {
    this.loop();
  }
}

export class Inner extends WorkerEntrypoint {
  loop() {
    for (;;);
  }
}

const told = (call) => Promise.resolve(call).catch(({ message, retryable, durableObjectReset }) => [message, { retryable, durableObjectReset }]);
const cases = {
  wait: (env) => told(env.SHEETS.getByName("a").wait()),
  hasBegun: (env) => env.SHEETS.getByName("a").hasBegun(),
  fetch: (env) => told(env.SHEETS.getByName("a").fetch("http://sheet/")),
  service: (env) => told(env.INNER.loop()),
  async beside(env) {
    const [broken, neighbour] = ["a", "b"].map((name) => env.SHEETS.getByName(name));
    await Promise.all([broken.hasBegun(), neighbour.hasBegun()]);
    return Promise.all([told(broken.loop()), scheduler.wait(1500).then(() => told(neighbour.hasBegun()))]);
  },
};

export default { fetch: async ({ url }, env) => Response.json(await cases[url.split("/").pop()](env)) };
