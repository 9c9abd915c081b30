# Unpacking an upgrade failed the requests that needed a new process

**Found by** a model tester of the operator's tools (`replacing-files-fails-requests`).

**Cause.** Each sandbox mounted workerd by its path. While `tar` writes that file it is missing, or busy and half written. Afterwards the old node ran the new workerd with its own glue and library.

**Fix.** The node keeps the program open. Once the path no longer leads to that file, processes are started from the descriptor.

**Test.** `processes_start_while_an_upgrade_replaces_the_program`. The tester's case is a race, and passed on the unfixed 0.3.0 in our one run.

**What we rejected.** A hard link needs the same mount and the right to write the file. A copy takes over 100 MB of each node's disk and cache. A deleted file can't be mounted.
Always using the descriptor would name every process by a number on older kernels.

**Not covered.** A node that runs with no sandbox, which only `dev` allows, still starts workerd by its path.
