# Timers in a facet, or at an old date, were cut with no line in the log

**Found by** reading, as [a limit of looks](../pending-work.md).

**How it showed.** A deploy cut such a timer at once, though nobody was waiting for its object. The object's sockets stayed open.

**Cause.** A look needs a flag of 2024-10-14, and an instance that the glue has wrapped.

**Fix.** There, the glue counts `setTimeout`, `setInterval` and `scheduler.wait`. A look reports them as background work.

**Cost.** Facets of [classes with no namespace](one-facets-work-counted-for-all.md) can't be told apart. The timer of one counts for every object with facets in its process, so a move of those closes their sockets and logs a cut.

**Left.** Other background work is still unseen there: a stream, a socket, or a call on a binding that is not given to `waitUntil`.

**Test.** `objects::work::a_deploy_lets_timers_finish_in_a_facet_and_at_an_old_date`.
