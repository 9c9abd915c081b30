# Workflows' garbage got their process killed

**Found by** a model tester of [the larger heap](wide-workflows-use-up-room.md), which caused it.

**How it showed.** Steps that made much garbage and kept little ended with "did not finish", in 3 of 13 workloads that 0.4.0 completed.

**Cause.** The heap had grown to 512 MB, so V8 collected later. The process's limit still came from the tenant's 128 MB, and left 128 MB beside that heap.

**Fix.** Both come from `Role::heap_mb`.

**Cost.** Such a process may take 1.8 GB by default, where it was 640 MB. The node's budget holds as before.

**Test.** `a_process_that_runs_share_has_room_beside_its_larger_heap` checks the limit alone. When V8 collects is a matter of chance: two of the tester's five workloads failed before the fix and none after, but eight of our own were killed on neither build.
A test that held buffers beside the heap failed on both, since workerd counts those toward the heap.
