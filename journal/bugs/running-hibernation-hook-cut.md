# A deploy cut an `[onHibernate]` that workerd had begun

**Found by** a model tester of sockets, as a lead.

**Cause.** The hook was promised work only if the glue had started it. One that workerd started got the 0.4 s of background work.

**Fix.** workerd gets a wrapper, which counts the hook as promised.

**What failed.** With only that, the hook finished but its sockets closed with 1012. workerd dropped the instance as the hook ended, so the node looked no more, and kept its last finding of work. An object with no instance now has none.

**Cost.** Callers wait for that hook, for up to 8 s.

**Test.** `calls::lobbies::a_deploy_waits_for_a_hibernation_hook_that_has_begun`.
