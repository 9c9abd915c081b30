# Auditing the promises

A system's own tests share its blind spots. So `testing/audit/` has a recorder, Worker and checker that were written from the promises
in the manual, and share no code with the product or its load tool. [Promises](../docs/internals/fault-tests.md#audit) says how to run it.

## What is promised, and the rule for it

| Area | Promise | Rule |
| --- | --- | --- |
| Objects | A confirmed write survives any node, or all. A deposed owner's is never seen | seen, then lost; never written |
| | Linearizable, from memory and in facets too, together and apart | stale |
| | A call runs at most once, and not at all if it was refused | ran twice; refused but ran |
| | Transactions, rollbacks and `deleteAll()` are whole. Bytes that a disk altered or forgot are never served | never written; altered scratch file was used |
| | A failed node's objects are back in 15 s, and fail only as retryable. Nothing fails in calm | stalled; not retryable; failed in calm |
| | Other objects and stateless requests keep serving, and their nodes say so | a healthy node's object, or function, was disturbed; was not ready |
| Stubs | One that is passed, kept or bound reaches its own object, in order | never written; calls out of order |
| The gate | No reply, error, chunk, frame, `fetch`, call, or KV, R2 or queue write shows an unsaved commit, whether the object or its caller sends it | seen, then lost, on each way out |
| Alarms, crons | They run, not early, not once cancelled, and never twice at a time | alarm, or cron, never ran; early; two runs at once |
| KV, R2, D1 | Linearizable. A KV get is at most `cacheTtl` old, 1 s in calm, and current on the writer's node | stale; stale on the writer's node |
| Queues, cache | A confirmed message comes. A deleted entry doesn't | message never came; deleted cache entry served |
| Changes | Once a deploy, secret, rollback, migration, suspension or revocation returns, it holds everywhere | old code; served while suspended; deleted class answered; revoked token accepted |
| `waitUntil` | Its work finishes through deploys and drains | waitUntil work was cut |
| Backups | One has every write that was confirmed before it began, and nothing that the cluster never had | stale; seen, then lost; a backup has another history |
| Identity, tenants | A cluster on a copy of the bucket can't reach the original. Tenants don't share data | never written: both use the same names |
| Absence | A blank listing or a "not found" loses nothing | Every rule, on a store that gives both |

## Decisions

**Unique tokens, so that checking needs no search.** Objects, D1 and one kind of R2 key are logs, and whatever anyone saw must be a prefix of the
final log. The rest are registers, checked by whether two values had to be current at once. All times are the recorder's, and failed nodes keep getting requests.

**A restored backup is one long read.** Each key that the drill reads counts as a read from the backup's start to its end. The rules for
linearizability then say exactly what the manual promises, and only "the same history" needed a new one.

**Rules follow the headline promises where the manual is narrower.** No exception is made for nodes that keep pausing, for overload, or for forwarded requests. Each of those led to a finding below.

**The checker is checked.** `--doctor` forges breaches in a real record, one at a time. It once took any exception for "nothing to forge" and passed; now that fails.
Builds without the gate, the native gate and the lease check gave 478, 56 and 12 breaches in 50 s each.

**The recorder retries a stalled key.** At first a stall ran from a failed call to the key's next success, idle time included. That gave a breach of 15.2 s that the record
could neither prove nor clear, and 2.7 to 6.1 s for drains that really cost 0.6 to 1.2 s.

**Faults are aimed.** An old-code bug showed by luck in one run of six, and in all six once changes were timed to a node's silence. Since groups are whole, a node may own nothing,
so there are more tenants than nodes, victims are drawn from known owners, and the report counts the objects that each fault struck.

**One test bed drives it.** The audit first had a rig of its own, in JavaScript, with a second set of relays and a second store proxy, and no test ran it.
What must be independent is the recorder and the rules, not what kills a process. So the faults now run on the test bed, and three of them are a test.

**The upgrade has a cluster of its own.** Scribes begin ten minutes after the last coordinator is replaced. A roll that followed the other faults ended
before that, and before any request ran together, so it showed the roll and not the cluster that follows. Now it runs beside them, for as long.

**Two networks on one machine.** Relays on loopback need no privilege. Network namespaces let TCP's own timeouts run, and give each node a disk that can fill or hang.
Neither has separate kernels and clocks, or a store that loses power.

## Findings

The fence and the gate gave no wrong answer under any kill, pause or cut. Nearly every finding came from asking what else can fail while the node lives on.

| Build | What happened | Fix |
| --- | --- | --- |
| 0.1.0 | A sleeping object whose local file was deleted woke empty, and a confirmed `deleteAll()` was lost | 0048855 |
| | A batch sent to a frozen workerd counted as an attempt, so a message with no retries was dropped | 6092d83 |
| | A node without its data folder kept its shards | 427e148, 3ad1ac4 |
| | One object exhausted the heap, and its neighbours kept failing in the new isolate. A marker in the output would notice sooner than asking, but visitors could then forge it | 7e4f7d5, b825278 |
| | Dead letters aged from their first send; a delete of several keys said "did not run" after some had | 7c4950f |
| | A node that forwarded a KV put kept serving the old value | b52d196 |
| 0.2.0 | Later calls on a stub overtook one that failed or was late | 315d257, 2a9685d |
| | A node that lost its disk waited for a cron run before handing over: 48 s | 1e73549 |
| | With few descriptors, a function's process kept dying | 345281c |
| 0.2.1 | Each new leader counted a dead node's silence afresh, without bound | e29c7bb |
| | A node that outlasted its lease served old code and a suspended tenant, and confirmed writes to a deleted class | 2e2329b |
| | A cut-off node accepted a revoked token, and served a deleted cache entry | 7c7921d, 1edb0c4 |
| | Objects kept dead connections when an annex died or paused | 533db9e, a9770c4 |
| | Calls behind two paused nodes used up every node's descriptors. The first fix refused healthy functions instead | 8ea11ea, a9770c4 |
| | With one node dead and two pausing, calls between objects made one hop in each gap: 16.5 s | 1daa9f4 |
| | That mended the fault and not its kind. Pauses of 2.4 s never expired anyone, and gave 48 stalls of up to 31.5 s | d9e5fc6, then [one judgement of health](slow-is-not-dead.md) |
| | A write threw `SQLITE_IOERR`, not as retryable, as its folder was deleted | 62f7431 |
| | Stateless requests waited 7 s, probably forwarded to a node that then paused | A node now pings a peer that is slow to answer |
| After 0.2.1 | A grant allowed native calls before the node had made sure that no older instance ran. So the node aborted the new one, and 230 of 9,600 calls that met an opening failed, not as retryable | 976df29 |
| | One "not found" for a sound pack failed the 260 calls that waited for it as damaged, and not as retryable | 45ec25e |
| | One answer without an object kept a path apart for the version's life. No promise was broken, but its requests cost more | 976df29 |

The 15 s need spare CPU. With the whole rig on 8, 4, 3 and 2 cores, a death among pausing nodes cost 3.6, 7.1, 11.9 and 18.8 s on 1daa9f4.
On two cores the longest stalls came as shards moved back to nodes that had returned. With room, release 0.2.1 (f32f4f5) had no breach in 819,232 calls, through every fault.
At load averages of 180 to 280, a later build had 488 stalls of 15 to 25 s in 327,057 calls, and no wrong answer. The five worst faults cost 10.3 s at most at a load of 100,
so the load is the likely cause, and not a proven one.

## On separate machines

[The manual](../docs/internals/fault-tests.md#audit) has the method. No run gave a wrong answer, and each missed on availability. A cell has the recorder's longest stall,
and then the on-sale requests that were given up after 15 s. The first run had 6,000 requests a second, and the others 7,200.

| Fault | `61ba01e` | `aefff37` | `4c7779a` |
| --- | --- | --- | --- |
| A scribe is paused | 3.5 s, 0 | 3.5 s, 0 | 3.8 s, 0 |
| A node dies with both scribes as a backup begins (in `aefff37` it was one of them) | 6.8 s, 0 | 4.0 s, 0 | 5.8 s, 0 |
| A node loses power in silence, and returns with an empty disk | 4.2 s, 0 | 3.8 s, 0 | 3.4 s, 0 |
| A node is paused | 3.6 s, 0 | 3.2 s, 0 | 4.1 s, 0 |
| Two nodes are cut off from the other nodes | 7.8 s, 5 | 7.1 s, 0 | 7.5 s, 0 |
| A node is cut off from all but clients | 3.8 s, 2 | 3.4 s, 0 | 3.6 s, 0 |
| A node hears no other node | 4.4 s, 4 | 4.4 s, 0 | 3.1 s, 0 |
| No server hears a node | 4.6 s, 2 | 4.3 s, 0 | 3.7 s, 0 |
| Two nodes lose the stores | 3.7 s, 0 | 4.7 s, 0 | 1.6 s, 0 |
| The coordinators lose power with a node, which returns with an old disk | 14.3 s, 582 | 10.8 s, 2,801 | 8.6 s, 0 |
| Four nodes lose power | 9.8 s, 635 | 11.9 s, 22,696 † | 12.1 s, 12,030 |
| The log store loses power for 4 s (no limit) | 8.2 s, 47 | 8.3 s, 18,877 † | 6.7 s, 3,214 |
| Both stores and a node lose power for 6 s (no limit) | 16.6 s, 7,054 | 10.9 s, 19,344 † | 12.6 s, 2,560 |
| Everything loses power for 12 s (no limit until it is back) | 78.9 s, 325,660 | 26.9 s, 191,413 † | 35.1 s, 194,081 |
| The recorder's breaches, all of availability | 10,080 | 53 | 7,712 |

† One of the three clients, on two cores, ran out of CPU in the retries and stayed late for four minutes. The other two gave up 1,440, 6, 5,864 and 108,206.
The last run had clients of eight cores. They began under 0.4% of requests late, except for 10% in the 33 s after everything lost power.

| Finding | Cause | Fix |
| --- | --- | --- |
| After the loss of every machine, five nodes of 18 inherited nearly everything, and nothing moved for 58 s | Every node was held off for its crash, and only the first log's heirs had that lifted | e1d16e7, and [where a failover's seconds go](failover-time.md) |
| The loss of the coordinators with a node used up the 15 s | A new leader took 5.1 s to lead and 3.2 s more to expire the node. It then took the node's groups for weightless, and gave all to one heir | f02b561, e79c5c7 |
| Four stateless requests through healthy nodes were lost | They had been forwarded to a node that died | [Running together](running-together.md) |
| Four lost nodes of 18 overload the rest for 30 s, though they return after 15 | Ten survivors were over 90% CPU at first, and the four took shards back only slowly | **Open** |
| A cluster that restarts under 70% of peak load needs 70 s to serve it all | Every node is at 94% CPU or more as 1,800 functions start. The node-wide limit (adeff9e) did not shorten that, and the recorder's quiet tenants now fail too: 6,979 calls in calm, against 11. We have not shown that the limit is the cause | **Open** |
| In the upgrade the on-sale gave up 21 requests, and stalled for up to 19 s. With `aefff37` it gave up none, and the recorder's longest stall was 5.3 s, not 14.3 | Not traced. The store, on two cores, was at 80% CPU. The roll took 5 minutes, so scribes began only in the earlier run | **Open** |
| On one machine (`631c025`), two sorts whose scratch files were altered got 502 | The process ends, as it should, and takes a request that runs together with it. No altered row was served | **Open:** the rule still wants a retryable error |
| Two runs side by side at a load average of 95 had 12 stalls of 15 to 18 s, and 84 slow calls on healthy nodes' objects | They came in the same 80 s of both runs, so the machine is likely, and not proven. A third of the faults at a load of 60 (`e28b4a6`) had no breach | **Open** |

The on-sale's own longest stalls can't be taken as they stand. It doesn't retry a call that it gave up, so a quiet object's stall includes the idle time until its next call.
The table therefore counts what it gave up.

## Wrong guesses

| We assumed | But | The rule now |
| --- | --- | --- |
| `.overloaded` means "did not run" | workerd also sets it when code runs out of memory, and 15 such calls had run | Matches the text of a full queue |
| A retry should repeat its call | 0.1.0 can't pass an entrypoint, so one failed for 34 s on an object that served | Retries plainly. That is weaker: a broken stub shows only in calm |
| A stall belongs to a pair of relay and target | It added one node's pause to another's death | Judges each alone. A relay that lost one peer shows only in calm |
| A socket's message never meets old code after a deploy | The manual gives it 0.4 s | Allows 4.4 s. The further 4 s are the audit's own; the latest seen was 0.48 s |
| A full disk throws `SQLITE_FULL` | It may throw `SQLITE_IOERR` | Allows both, if the write did not happen |
| Nodes set to run functions together would do so | One answer without an object kept a path apart, and only a fifth of their appends ran together | Each kind of call has a path, and the report counts both ways |
| Stray resets in calm came from a hand-over or an eviction | Four came in a run's first seconds, with neither. Calls from one request never showed it; 24 requests on each new object did at once | Unchanged |
| Shards piled up after a restart because heirs that were told to expect a group rank first | A test of that fix (b262fb5) passed on the old code too, so it went again (2a2391c). The leader's log had the cause | Unchanged |
| Four lost nodes left the cluster overloaded for minutes | The sum over clients said so, but one client had no CPU left. We then took the other two for the whole truth, and larger clients still lost 12,030 requests in 30 s | A client gets four times the cores that it needs in calm |
| Timed tests could hold each put for the disk's mean | Limits are decided by the tail, and 8.5% of overlapping puts overtake on a disk, against 0.4% | [Delays are drawn](checking-histories.md) |

Two records of breaches were lost before they were read through, and one set of runs used a binary that was copied before its build had ended. Keep the record, and check the binary.

## Tests that changed with the product

| Change | Is it as strict? |
| --- | --- |
| A jurisdiction's last node is emptied of other objects before its test kills it (f1ee856), and a new test kills all its nodes at once (18567f7) | Stricter on where data goes: with the leader made to read such a log, the new test fails. Weaker on availability, as the product is: other objects in that log now wait. No test shows that they fail as retryable meanwhile |
| Five dead nodes are waited for 20 s, not 16, while 20 of the other 25 keep falling silent for 14 s (db6e63c) | No. It follows a longer wait in the product (e2660a8), and both figures are past the 15 s. The test that holds the wait to 11 s while half are steady is unchanged |
| Tests with a limit in seconds form the group `timed` (c0ee064, 337e530) | The same limits, with no retries, and CI runs them all. They have more room, so they no longer show how the product does beside other tests |
| The test of a process that can't start runs its request apart (d39910b) | Yes. Its assertion is the same, and a second test pins what a request that runs together now gets |
| The test of callers that leave waits 6 s between its four crowds | Yes, for each crowd: the assertions are the same, and early refusals no longer count as answers. It no longer covers a crowd that follows another at once |

## Not checked

- The limits of 5 s and 1 s. Any success ends a stall, so a key that can be read but not written doesn't count. A healthy node that is wrongly expired passes for a move.
- That a node which can't serve says so at `/ready`; how soon a silent WebSocket is closed.
- `revert`, `export`, damaged backups, and log buckets that another cluster claims.
- Overload, clock drift and jumps, damaged objects in the bucket, regions, jurisdictions, and more than 18 nodes.
- Domains and routes, assets, the sandbox, split deployments, and which code consumers, crons and alarms run after a deploy.
