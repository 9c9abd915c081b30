# A restore waited for the next call after its node died

**Found by** a model tester of history.

**How it showed.** A node died between `onNextSessionRestoreBookmark` and the end of that session. An alarm that the restore was to bring back didn't ring until somebody called the object.

**Cause.** A promise is a file of the object's, and an heir opens only objects that are called or have an alarm due.

**Fix.** While an object has a promise, its head has an alarm that is always due, so it is woken like any other. A wake-up that then finds no alarm due starts no instance.
[That had been ruled out](../history.md), since the false alarm would be in the state that an undo leads to. So the object's own alarm is kept in the promise's page, and follows any change in the rest of the session.

**What it could break.** Whoever copies a head but leaves the promise out must take the alarm from the page. Those are a restore to such a state, and `revert`, `export` and `accept-loss`, which share one reader. A rescue copies both.
A page that an earlier build wrote has zeros there, which mean that the head's alarm is the object's own. For that second, `leasehold object` shows an alarm in 1970.

**Tests.** `a_restore_brings_back_an_alarm_with_no_call_though_its_node_died_first`, which waited in vain without the wake-up, and `a_promise_makes_its_object_due_and_its_undo_has_the_objects_own_alarm`.
