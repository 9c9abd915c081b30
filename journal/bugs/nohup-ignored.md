# A command under `nohup` died at a hang-up

**Found by.** A model tester of the fix for [an interrupted import](import-leaves-its-copy.md), which caused it.

**How it showed.** `nohup leasehold revert` stopped with 93 of 300 objects put back when its terminal closed. Nodes under `nohup` had always drained then.

**Cause.** A handler for SIGHUP replaced the inherited order to ignore it.

**Fix.** The one function that listens for signals leaves SIGHUP alone if it is ignored.

**Test.** `surroundings::a_hang_up_stops_a_process_unless_it_runs_under_nohup`.

**Cost.** None.
