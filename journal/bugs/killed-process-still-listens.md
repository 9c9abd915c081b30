# A test restarted a node whose port was still taken

**Found by.** The full test run, on c7251c7. It is a fault of the tests' tools, and any test that kills a node and starts it again could have met it.

**How it showed.** `the_shards_of_a_lost_log_bucket_serve_again_once_the_loss_is_accepted` killed a node, waited for its end and started it again. The new one ended with "Address already in use".

**Cause.** The tools took a process for ended once `/proc/PID/stat` called it a zombie. That is the state of its first thread. The others can still be on their way out, and hold its sockets.
A script that killed a program of nine threads, and bound its port at that moment, failed 23 times of 40.

**Fix.** A process has ended when it is a zombie with no other thread.

**Test.** `process::tests::a_process_runs_until_its_last_thread_has_ended`, in the testbed. It changes no test's limit or load.

**Wrong guess.** We first looked for another test that listens on every address, and could have taken the port.
