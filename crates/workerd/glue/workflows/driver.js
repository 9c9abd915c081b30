// Runs a workflow's `run()` for as long as the node's request lasts. crates/services/src/workflow/run.rs is the other end.

import { faultOf, shownFault } from "./attempts.js";
import { Past } from "./past.js";
import { racing } from "./races.js";
import { LOST, Steps } from "./steps.js";
import { talkThrough } from "./talk.js";
import { decode, errorOf } from "./values.js";

const UNHANDLED = "The execution of the Workflow instance was terminated, as a step threw an NonRetryableError and it was not handled";
const STOPPED = "The run of the Workflow instance was stopped";

/**
 * @param {ReturnType<typeof talkThrough>} talk
 * @param {(event: object, step: object) => unknown} run
 * @param {string | null} workflowName
 * @param {import("./steps.js").Callbacks} callbacks
 */
async function drive({ ask, noteActivity }, run, workflowName, callbacks) {
  const { id, createdMs, params, schedule, past: page, undo } = (await ask("open")).opened;
  const payload = decode(params ?? (await ask({ read: { part: 0 } })).text);
  const event = { payload, timestamp: new Date(createdMs), instanceId: id, workflowName, ...(schedule && { schedule }) };
  const past = new Past(async (from) => (await ask({ recall: from })).past, noteActivity);
  await past.load(page);
  const steps = new Steps(ask, past, callbacks);
  const rollBack = async (/** @type {any[]} */ done, /** @type {() => Promise<unknown>} */ cause) => {
    let isWhole = true;
    for (const step of done) {
      const error = await steps.rollBack(step, cause).catch(faultOf);
      isWhole &&= !error;
      if (error && error.name !== LOST.name) break;
    }
    return ask({ rolledBack: isWhole });
  };

  const running = racing.run(past.races, async () => run(event, steps.forUser()));
  if (undo) {
    // This run only finds the steps' handlers again, and the error's fields if it comes to throw the same.
    let cause = errorOf(undo.cause);
    running.catch((error) => faultOf(error).message === undo.cause.message && (cause = error));
    return rollBack(undo.steps, () => past.caughtUp().then(() => cause));
  }
  try {
    // Only a refusal is answered.
    throw errorOf((await ask({ finish: await steps.encodeOrEnd(await running, "run()") })).refused);
  } catch (error) {
    console.error(`The instance "${id}" of the workflow "${workflowName}" failed:`, error);
    const failed = await ask({ fail: { cause: faultOf(error), shown: shownFault(error, () => UNHANDLED) } });
    return rollBack(failed.undo.steps, async () => error);
  }
}

/** @param {Record<string, any>} exported The function's main module. */
export const driver = (exported) => ({
  /**
   * @param {Request} request
   * @param {unknown} env
   * @param {ExecutionContext} ctx
   */
  fetch(request, env, ctx) {
    const [callbacks, abort] = [new Set(), /** @type {any} */ (ctx).abort.bind(ctx)];
    // The response's end would not stop code that `waitUntil` keeps going, as the glue's own does for a call on an object.
    const beforeEnd = (/** @type {boolean} */ isStopped) => void ((isStopped || callbacks.size > 0) && abort(new Error(STOPPED)));
    const [talk, { searchParams }] = [talkThrough(request, beforeEnd), new URL(request.url)];
    const [workflow, name] = [searchParams.get("workflow"), searchParams.get("class") ?? ""];
    if (typeof exported[name] === "function") {
      void drive(talk, (event, step) => new exported[name](ctx, env).run(event, step), workflow, callbacks);
    } else {
      console.error(`The instances of the workflow "${workflow}" wait for a version that exports the class "${name}".`);
      void talk.ask("unfit");
    }
    return talk.response;
  },
});
