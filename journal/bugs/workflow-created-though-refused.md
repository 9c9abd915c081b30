# A Workflow was created by a call that was said not to have run

**Found by** a model tester, in the repeat of [the last check](../final-check.md) on 8f0aabb. It is still open, has no test, and has not been repeated.

**How it showed.** The store was paused for 7 s and a node was killed, on starved cores. Two calls of `create()` began 0.4 s before that, and threw `the service is unavailable; try again` 13 s later.
The manual says that such a call did not run. Both instances existed and ran to their end. Nothing confirmed was lost, and the other five scenarios had no wrong answer.

**Cause,** by reading. The loop in `crates/native/src/route.rs` sends a repeatable call again when its outcome is unknown, and returns only the last attempt's error. So any service's repeatable write can do this.

**Next.** Once an attempt's outcome is unknown, return a later `Unavailable` or `Overloaded` as `OutcomeUnknown`. `createBatch` needs the same when only some partitions fail.
