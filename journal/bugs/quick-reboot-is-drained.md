# A node that is back within 2 s of a silent crash is drained (open)

**Found by** a model tester of the fixes to health, in 5 tries of 5, and in none of 4 on 0.2.1.

**How it shows.** A machine vanishes, and about 2 s later its node starts on the same address. The leader drains it as cut from its peers. It stays ready, and serves 5 to 6 s after its start.

**Cause, inferred.** Peers keep silence by address, so they report the new incarnation at once, while their pings still wait on the dead connection. We don't know which change brought it.

**Not fixed, and it has no test.** It was found at the end of the work. Peers could count their misses afresh when an address gets a new incarnation.
