# Calls failed as "internal error" once their node's data folder had been deleted

**Found by.** A model tester of release 0.2.1, with a record of requests.

**How it showed.** Requests that were under way when the folder went got "internal error" from `cache.match`, where a miss is promised. We wrote that objects gave retryable errors. A second model tester, also with a record, showed that
nearly all object calls failed in the same way, with no `.retryable`, and saw it once on a disk that had been shut down.

**Cause.** The process's sockets to its node were files in that folder, and workerd turns a connection to a missing file into that error.

**Fix.** The three sockets lie in the sandbox's root, which is in memory and read-only. The node makes them unbound, and the child binds them between
entering that root and sealing it. `leasehold dev` without a sandbox still has them on the disk.

**Test.** `calls::lost_folder::a_call_reaches_its_object_after_the_callers_folder_is_deleted`, and `services::odd_values::a_cache_match_misses_when_its_node_has_lost_its_folder`.

**Cost.** None that we measured. As a gain, a process can no longer remove or replace these sockets.

**Wrong guesses.** Glue round `match` would have mended one caller of many. Making the whole working folder a memory file system looked simplest, but SQLite spills
large sorts there, up to 2 GiB. And binding from the node through `/proc` needed a `chmod` by path, in a folder that the process can write.
