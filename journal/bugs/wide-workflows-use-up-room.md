# Wide or long Workflows used up memory and timers

**Found by** a model tester of Workflows. The last of the four is only narrowed. The tests are in `services::workflows::size`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 100 instances with 2,000 sleeps each hung all of their tenant's workflows | The node kept each waiting question within the tenant's 128 MiB. That left no room to read that a run was quiet, so none left memory | The driver keeps the question, and the node only its number, in a separate count. It tells the driver when to ask again, which costs a message each way |
| 200 steps in turn, each with 1 MB and a rollback, ended the process | Each rollback kept its step's result | A result of over 256 characters is read again when it is needed |
| Of 6,000 steps side by side, some failed for want of timers | Each attempt's time limit took one of the request's 10,000 | A run's limits share one |

## Instances that overflow a heap together

100 instances of one batch each build 10,000 rows in a step with no retries. They share a process, pass its limit on memory together, and all fail. With retries they would be spread out, and complete.

They shared the heap that one instance may fill, though their process may take several times that. The shared process now has four times the heap. Suspects' processes keep one, so an instance that fills all four still fails alone.
The cost is that one instance can use four times its limit unpunished. The test is `steps_with_no_retries_that_are_too_much_for_one_heap_together_all_complete`.

**Left.** Past four heaps they still fail. What a step will take can't be known before it runs, and a cut attempt must count, or a step with no retries could run twice.
That leaves giving such steps more processes from the start. The expected failure is `steps_with_no_retries_that_are_too_much_for_a_process_together_all_complete`.

## The node's own kills failed an instance

A model reader suspected this. A process that the node ended, for its budget or as frozen, counted toward the 20 crashes that fail an instance. Only the first four count now, since they thin the instance's company.
An attempt that such a kill cuts still counts. The test is `the_nodes_own_kills_stop_counting_against_an_instance`.
