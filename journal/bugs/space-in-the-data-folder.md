# A space in the data folder's path kept a node from starting

**Found by** a model tester of the operator's tools (`dev-fails-in-folder-with-space`).

**Cause.** The capture library lies in that folder, and the loader splits `LD_PRELOAD` at spaces and colons, with no way to escape them.

**Fix.** The sandbox shows the library at a fixed path. With no sandbox, a link in the process's working folder does the same.

**Test.** `objects_run_in_a_folder_whose_path_the_loader_would_split`.

In the same file, a failure to start the launcher's threads was a panic. It is now the error of that start. That has no test.
