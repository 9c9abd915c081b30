# Data that an object had deleted came back, if it aborted late in that turn

**Found by** a model's review of the design, by reading. The journal had admitted it. Release 0.3.0 has it.

**How it showed.** Under a date at which `deleteAll()` keeps the alarm, an object with an alarm ran `await deleteAll()`, many awaits with no I/O, and `ctx.abort()`. Its process was restarted, and all its data was back.

**Cause.** workerd writes the alarm back, so the abort loses a write, and that undoes the deletion. [The glue's `abort` prevents this](honest-turns-taken-for-lost.md) by deleting again, which is safe only until that write is committed.
It took 200 microtasks for a bound on that.

**Fix** (`glue/calls/saving.js`). The glue [asks the library](../streams-inside-a-process.md#a-way-from-javascript-to-the-library) for the number of its open transaction after `deleteAll()`, and again in `abort`. It acts if they are equal.
That can outlast the turn by the events that are queued before the commit, so the node's own order to abort is exempt, and never drops an alarm.

**Tests.** `an_object_may_delete_itself_and_abort`, with 100,000 awaits, and `an_abort_in_a_later_turn_than_a_deletion_deletes_nothing`.

**Options that lost.**

| Option | Why not |
| --- | --- |
| Forget the deletion when `storage.sync()` resolves | That waits behind the input gate, so a later abort could delete a confirmed alarm |
| Ask only whether the database is still blank | An object with no rows may have facets, which a second `deleteAll()` would wipe |
| The library takes a lost alarm for no loss | It can't tell workerd's write from the object's own `setAlarm`, nor a move from an abort |
