# A deploy returned while old objects still served

**Found by** a model tester of deploys. It was what [the first fix](stream-cut-in-first-pause.md) left.

**How it showed.** A `deferred` deploy followed a plain one within 3 s. The plain one then returned, and the next call reached the code from before both.

**Cause.** An owner judged the wait by its newest catalog, which said "deferred", and excepted only objects that had been sent off. It sends them off after their next process has started. If it hears of both deploys at once, it never does.

**Fix.** The question to the owners carries the functions as the asking change left them, unless it deferred them. An object whose code is older than that is waited for, and the wait itself sends it off. The exception for departing objects is gone, so a deferred deploy no longer waits for the one before it.
Marking the objects as soon as the catalog changes would have been shorter, but leaves the owner that hears of both at once.

**What it could break.** An object that already runs the plain deploy's code must keep it under the deferred one. So versions are compared, by the object's own draw in a gradual deployment. A node of 0.5.0 ignores the new field, and nothing is deferred below format 5.

**Test.** `a_deploy_closes_old_code_though_a_deferred_one_follows_before_any_object_is_sent_off`. Without the fix, the call got version 1.
