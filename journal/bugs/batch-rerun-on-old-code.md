# A batch ran again on old code

**Found by** a model tester of deploys.

**How it showed.** A handler that looped was killed 4 s after the deploy of its fix, and its batch began again on the old version, where it used
up an attempt. A suspended tenant's consumer was likewise started again.

**Cause.** The version was chosen once for each delivery. The second try in a process of its own, the try without undecodable messages and a slow cold
start all came later, and used that choice.

**Fix.** Each time that a process is ready, the delivery asks again whether this version is the queue's consumer, and the queue is not paused. If not, the
batch goes back in line with no attempt used. Cron runs had the same gap between choosing a version and having a process, and ask too.

**Test.** `services::queue_repeats::a_batch_whose_process_ends_after_a_deploy_comes_again_on_the_new_code`.

**Cost.** A node without its lease asks [a witness](../vouchers.md) twice for each batch.

`queue-without-handler` and `queue-poison-message` were already fixed. The first now stops at its own deploy, which is refused for lacking the handler.
