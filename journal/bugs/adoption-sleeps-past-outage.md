# An heir slept on after an outage

**Found by** a model tester of the storage core, on real processes.

**How it showed.** The store went down for 87 s just as an heir read its estate. The objects answered 8.8 s after it was back, where 2 s is promised.

**Cause.** An adoption backs off to 10 s, which suits a damaged file that an operator must put back. It did the same in an outage.

**Fix.** While the store is unavailable, the pause is at most 1 s. In one run of the tester's script the objects then answered after 3.3 s.

**Cost.** An heir reads its estate every second in an outage, and while it waits for a file in a newer format.

**Test.** `an_adoption_ends_soon_after_an_outage_of_any_length`.
