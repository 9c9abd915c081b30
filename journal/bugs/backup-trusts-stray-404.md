# One stray 404 left a confirmed write out of a backup

**Found by** a model tester of the storage core, in code that was never released.

**How it showed.** A proxy answered one read of a node's newest slot with 404. `backup` had 5 of 6 writes, and exited with 0.

**Cause.** A reader finds the last segment and then reads the slots up to it again, to find a gap. It took the first "not found" for the end, though it had just seen
a segment there. A sealer proves a slot free by putting a seal in it, but a reader writes nothing.

**The fix.** A slot below one that has been seen must be missing 20 times, 0.1 s apart, to end the log. The first slot of a log that looks empty is asked for 3 times.

**Test.** `no_stray_not_found_shortens_a_log_for_its_reader` lies about each read in turn.

**Cost.** 2 s for a reader of a log with a real gap, and 0.2 s for an empty one.
