# A move out of a process with a backlog cuts pending work

**Found by** a model tester of urgent moves, who missed 308 of 738 payments in one run.

**How it shows.** 24 objects of one function take about 70 orders a second, on nodes of one busy core, which is three times what they can do. Each order computes, writes, and gives `waitUntil` a payment: a timer, or a call to another object.
With two nodes, 222 of 513 and 220 of 531 confirmed orders were never paid, nearly all of them calls. With one node, and so no move, all 538 were. Cuts are logged. A move that is not urgent does it too.

**Cause.** The node paces each object's calls, in batches of at least 8, and not each process's. So many busy objects queue seconds of work in their process, and a payment waits behind that at each step.
The objects that stay keep the queue full during the hold. At 4 s an object that payments call leaves, at 8 s work is cut, and at 12 s the process is killed, with the objects that stay. A move of 3 shards did that.

**What we tried** (ea174ec, taken out in 9656cd9). A move that finds a backlog lets the process's outside calls in 8 to a ping, and holds none until the backlog has gone. Runs were debug builds on a very busy machine.

| When it looks for a backlog | Outcome |
| --- | --- |
| As the move begins, if an order takes 2 s | It acted in one move of four. The others went as before |
| Once the 3 s for work are over, if an order takes 0.3 s | 51 of 1,023 and 173 of 700 payments were lost, and urgent moves began up to 14 s later |
| The same, also awaiting a throttled call's ping, and then the work | The one run, with 256 callers in a closed loop, lost payments. Its order was answered in about 0.3 s, and the hand-over then took 11 s |

Our wrong guess was that an order waits behind the calls. It has its own connection, and seems to overtake them. Only a ping on the calls' connection measures the backlog.

**Fix.** Calls from outside are [paced for each process](../pacing-a-process.md), so the queue stands in the node, and a hand-over sends it back to the door.

**Left.** With far too little CPU the move still cuts work, and logs it. We ran three or four copies of the test on four cores that builds were using too, and 7 runs of 11 failed.
The hold lasted its whole 8 s. Five of those runs logged only `work=Background calls=0`, which an object also gets if no fresh look has been answered by then. The other two also counted orders, with one more write each, and both left some unpaid.
We infer that the objects which stay keep the process busy, so that every step of a payment, and every look, waits for a batch of their calls. Holding those calls too would stall objects that don't move, and was not built. The test has four cores to itself.

**Test.** `objects::work::a_move_out_of_a_process_with_a_backlog_cuts_no_work`.
