# Sockets kept a looping process from being killed

**Found by** a model tester of the fixes to hand-overs, on 3f226f8. No release had it.

**How it showed.** A process had 20 sockets and one object that looped. A deploy stalled its other objects for 30 s, failed their calls, and kept no socket. 2a23c7f took 3 to 4 s.

**Cause,** by reading. b49941f spares a process that has 16 sockets to keep, even if it answers nothing. We kept that change, since a long block closing every room needs only plain use, and this needs a loop.

**Fix.** Past the deadline of 12 s, it is spared only if it has answered something.

**Cost.** Its other objects stall for those 12 s.

**Test.** `objects::neighbours::sockets_do_not_keep_a_looping_process_through_a_deploy`.
