# A deploy skipped `[onHibernate]` and kept the sockets open

**Found by** a model tester of applications.

**How it showed.** An object counted in memory and saved in that hook. After a deploy, a client that had stayed connected saw its count go back.

**Cause.** workerd runs the hook only when it evicts an object itself. The node aborts an object, or ends its process.

**Fix.** A look reports a hook that has yet to run as background work. So an idle object is left until workerd hibernates it. In one that must leave sooner, the glue runs the hook as `waitUntil` work, once nothing else is pending.
It is told `codeUpdated` if its process is being replaced, and otherwise `system`. A step of its own in the hand-over would have missed idle objects, which go with their process.

**Cost.** An old process, or a drain, may wait 10 s for such an object to fall asleep.

**Left.** The hook is best-effort on Cloudflare too. Here it doesn't run if other work is cut, and the sockets then close. It [runs again](call-after-hibernation-hook.md) after a later call.

**Test.** `calls::lobbies::a_deploy_runs_the_hibernation_hook`.
