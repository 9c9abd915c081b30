# One compatibility flag kept every object from opening

**Found by** a model tester of 0.2.1 (`ctx-flag-hangs-objects`).

**How it showed.** With `nonclass_entrypoint_reuses_ctx_across_invocations` the deploy succeeded, no call was answered, and the process was reset 186 times in 16 s.

**Cause.** The node's orders go to an entrypoint of the glue, and prove themselves by a secret in `ctx.props`. Under that flag workerd gives a plain object's handlers one shared context, with no props.

**Fix.** The entrypoint is a class, which always gets its own context. Its constructor returns an object with no prototype, so that user code can't catch the context with a setter on `WorkerEntrypoint`.

**Test.** `objects_run_under_the_flag_that_reuses_a_context`. The fix has no cost that we know of.
