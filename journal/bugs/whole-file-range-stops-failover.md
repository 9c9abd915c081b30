# A store that answers a covering range with 200 stopped every failover

**Found by** a model tester of real stores' habits.

**How it showed.** The cluster started and confirmed writes. After a node's death none of its 20 objects came back.

**Cause.** A sealer reads a slot's first 40 bytes, and a seal is exactly that long. HTTP lets a server answer such a range with 200 and the whole file.
The library refuses anything but 206, and the sealer waited that out as an outage.

**The fix.** A 200 counts if the range covers the whole body and it has an ETag. Slicing any 200 was the first idea, but a gateway's page would then
read as a damaged segment, where it now reads as an outage. The test at start reads a range, so a store that ignores ranges altogether is refused.

**Test.** `a_whole_file_answers_only_a_range_that_covers_it`.

**Cost.** None.
