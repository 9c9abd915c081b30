import { DurableObject, env as imported } from "cloudflare:workers";
import { outcome, suite } from "../runner.js";

export class Reader extends DurableObject {
  read() {
    return this.ctx.blockConcurrencyWhile(() => this.env.ODD.get());
  }
}

export default suite({
  values: ({ env }) => Promise.all([env.ODD, env.LARGE, env.EMPTY].map((secret) => outcome(() => secret.get()))),
  missing: ({ env }) => outcome(() => env.MISSING.get()),
  argumentsAreIgnored: ({ env }) => env.ODD.get("LARGE_SECRET"),
  inAnObject: ({ env, name }) => env.READERS.getByName(name).read(),
  throughTheImportedEnv: () => imported.ODD.get(),
  showsNothing: ({ env }) => [env.ODD.constructor.name, typeof env.ODD, Object.keys(env.ODD)],
});
