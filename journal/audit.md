# Auditing the promises

The tests that came with the system were written by the models that wrote it. It has been audited seven times, each time by a model that wrote
none of it, with a recorder, Worker, checker and fault rig of its own (`audit/`). The later audits extended the first one's tools.

## What is promised

From docs/. The last column is the rule in `audit/rules.js` or `audit/timing.js`. Rules in bold
are the second audit's, those in italics the third's, those with a dagger the fourth's, and that with a double dagger the seventh's.

| Area | Promise | Checked by |
| --- | --- | --- |
| Objects | A confirmed write survives any node, or all, with their disks | seen, then lost |
| | A deposed owner's writes are never seen | seen, then lost; never written |
| | Linearizable, reads from memory and facets too | stale |
| | A call runs at most once. One that is refused, **gets 503 or meets a full disk** doesn't run | ran twice; refused but ran |
| | Transactions of any size, rollbacks, and `deleteAll()` with the writes after it are whole | never written (a body names its write and its length) |
| | Bytes that a disk altered or forgot are never served | seen, then lost; stale |
| | Nor are altered bytes of a sort's scratch file | *altered scratch file was used* |
| | A failed node's objects are back within 15 s, also from a full, hung or lost disk, or with a damaged control file | **stalled** |
| | Other nodes' objects keep serving meanwhile | a healthy node's object was disturbed‡ |
| | Errors in a fault are retryable | **not retryable** |
| | Nothing fails in calm, but objects' calls in a deploy | **failed in calm** |
| | One object can reach others by `fetch`, whatever befell its connection | stalled, for each relay† |
| | A renamed or transferred class keeps its data and alarms. A deleted one doesn't answer | The rules for objects and alarms†; deleted class answered† |
| Functions | They keep serving on healthy nodes through a fault | a healthy node's function was disturbed† |
| Stubs | One that is passed, returned or kept, an entrypoint with props, or a service binding†, reaches its own object | never written |
| | Calls on one stub, RPC and `fetch` alike, start in order | **calls out of order** |
| Outbound effects | No reply, error, stream chunk, `fetch`, call, or KV, R2 or queue write shows an unsaved commit | seen, then lost, on each way out |
| WebSockets | Frames wait for the gate and keep their order; a reset closes the socket | The same; frames skipped or reordered; silence is printed |
| Alarms | Run at least once with no request, not early, not once cancelled, and never twice at a time | alarm never ran; early; cancelled alarm ran; **two runs at once** |
| KV | Writes are saved; lists are current; gets are at most `cacheTtl` old, **1 s old in calm**, and current on the writer's node | stale; stale on the writer's node |
| R2 | Linearizable for each key, lists, ranges, conditional puts and multipart uploads included; bodies are whole | stale; a log kept by conditional puts |
| Queues | A confirmed message comes at least once, **even with `max_retries` 0**, not before its delay, and to the dead-letter queue when out of retries | message never came; early |
| D1 | Linearizable; a batch is a transaction | The rules for objects |
| Cache | A hit is a whole value, and not one that was deleted | deleted cache entry served† |
| Crons | Each occurrence runs, never beside its repeat, and once in calm | cron never ran; **two runs at once; cron repeated in calm** |
| Deploys | No call that starts after a deploy, or a secret, rollback or migration†, returns reaches an object's old code | old code |
| | Nor a function's, unless its node was silent | old function in calm† |
| | A change through a healthy node succeeds | change failed† |
| `waitUntil` | Its work finishes, through deploys and drains, and can still call objects | *waitUntil work was cut* |
| Upgrades | Nodes of 0.1.0 and 0.2.0 share a cluster with later ones | Every rule. In an upgrade from 0.1.0, what that didn't promise is judged only afterwards |
| Tenants | One never sees another's data | Two tenants use the same names; never written |
| | A suspended one's objects don't serve, and keep their data. No node accepts a revoked token | served while suspended†; revoked token accepted† |

The first audit's rules were weaker than today's promises in four ways. Stalls and errors were printed, not judged. KV was allowed
30 s at all times. Only some texts counted as a refusal, where the manual says so of every 503. And its only queues had retries to spare.

## Method

Every write carries a unique token. Objects, D1 and one kind of R2 key are logs of tokens, so whatever anyone saw (a length and a
last token) must be a prefix of the final log, and no search is needed. KV, R2 and `deleteAll()` are registers, checked by whether
two values had to be current at once. All times are the recorder's. Failed nodes keep getting requests.

Long alarms and cron runs tell the recorder of each step, and wait for its answer. One step of an old run may be on its way when the
new run begins, so two are an overlap. *Calm* is any time before the first fault, or over 15 s after one. A KV read is held to 1 s
unless another KV call of its tenant took over a second meanwhile, which is the manual's own condition.

There are two rigs, both on one machine. In the first, processes are on loopback and relays hold bytes. In the second, each has a
network namespace on a bridge, and each node an ext4 image. A routing rule sends one direction's packets to a card that doesn't exist, so
TCP's own timeouts run. A power loss is the link deleted, then SIGKILL, then a wiped folder. `fsfreeze` hangs a disk. **These are not
separate machines**: they share a kernel and a clock, and the store never loses power.

The checker was itself checked in three ways. `--doctor` forges 65 breaches in a real record, at least one for each new rule. The rule
on order, run against 0.1.0, found that release's race of `fetch` and RPC in 70 of 482 bursts, during an upgrade. And in the first audit, builds with a
deliberate flaw ran for 50 s each:

| Flaw | Breaches found |
| --- | --- |
| `no-gate` | 478: lost writes, stale reads, lost alarms and messages |
| `no-native-gate` | 56: lost writes, stale reads, lost messages |
| `no-lease-check` | 12: stale reads, old code |

The faults are the 42 in `audit/faults.js`, and an upgrade. Most overlap two failures, such as a drain into a paused node, or puts that
land after their sender has died.

## The seventh audit, of f32f4f5

It added a rule and two faults, which led to two findings on 1daa9f4. Both got fixes, and the runs of f32f4f5 had **no breach**. No rule was changed after it had fired.

### What it added

**Healthy nodes' objects.** The recorder calls 32 more objects about once a second each, and asks the operator's API as often who owns them. That is an eighth more calls.
A call is judged if it came through a node that no fault of the last 15 s touched, and its object was only on such nodes from before those faults until after the call.
It must succeed within 3 s, which is less than an expiry, so any wait for a failover shows. It may fail only as retryable, after 0.4 s, and if its epoch changed or its function was being deployed.
The fault with a flaky store is left out. All of that was fixed before the first run. The manual's 1 s belongs to the fault tests, so calls over it are only counted. The rule has two forgeries.

**Two faults**, in which two nodes keep pausing: for 4 s with gaps of 0.7 s, and for 2.4 s with gaps of 0.3 s.

**Two changes to old faults.** The fourth node in finding 8's fault now counts as healthy. Three faults aim changes at two nodes that outlast their leases, which needs a strained fleet.
Two nodes no longer keep it strained, so a third now pauses first, and only the fourth counts as healthy.

### Trials on 1daa9f4

They ran one at a time on six cores of a busy machine. Each caught 65 of 65 forgeries.

| Rig | Faults | Calls | Longest stall | Breaches |
| --- | --- | --- | --- | --- |
| Loopback | The new two, finding 8's, and 2 | 71,640 | 12.9 s | None |
| Namespaces | The pauses of 2.4 s, 4 times; 9 with changes | 132,494 | 31.5 s | **Findings 9 and 10** |
| Loopback | An upgrade from 0.2.0, and 6 | 108,091 | 11.1 s | None |
| Namespaces, crowded | 10 | 80,100 | 7.3 s | None |

| | What happened | Fix |
| --- | --- | --- |
| 9 | Two nodes paused for 2.4 s at a time, too briefly to expire. There were **48 stalls over 15 s**, in all four such faults of that run, and most were of direct calls. The leader moved shards from one of those nodes to the other, and four objects that were traced in such moves had no owner for 8 s | d9e5fc6, 629b208: a node that is mostly silent is dismissed |
| 10 | A deploy landed as two nodes paused, and **two stateless requests through a healthy node took 6.4 and 7.0 s**, as did a call on one of its objects. The likely cause, from the code: the new version had no process there, so they were forwarded to a node that then paused | A node keeps running a function after a deploy. The manual now excepts forwarded requests, and the rules don't |

### Finding 8

The leading model ran its fault three times a run, before and after 1daa9f4, with the whole rig on few cores. The auditing model read those records.

| Cores | 8 | 4 | 3 | 2 |
| --- | --- | --- | --- | --- |
| Longest stall before, s | 11.2 | 15.9 | 17.2 | 25.6 |
| After | 3.6 | 7.1 | 11.9 | **18.8** |

**1daa9f4 fixed that fault, but not its kind**, as finding 9 showed. The pausing nodes were expired in their first long pause, in 11 of the 12 faults. In the other, on two cores, they gave their leases up
after the short pause, came back with no probation, and were not expired again. That cost 12.9 s.

On two cores the rig was saturated before any fault: direct calls took 0.1 to 0.7 s at the median. The 18.8 s began as the dead node came back, with calls held for 4 s, and ran on through the next fault.
The same run had four more stalls over 15 s, a retryable failure in calm, and no wrong answer. That is a breach of the brief, which makes no exception for overload. The manual now assumes a node with CPU to spare,
and at most three pausing nodes that are at most half of the fleet. Those narrow the promise, and the audit's rules grant neither.

### The fault tests' store

dbc672e moved timed tests' stores into memory and held each put for 8 ms, after three tests with limits of 1 s had failed. The figures are from the leading model's logs of 18 tests on each rig.
The delay was applied to the second log by calculation.

| Puts, ms | p50 | p90 | p99 | p99.9 | Slowest |
| --- | --- | --- | --- | --- | --- |
| On the shared disk | 6 | 12 | 67 | 183 | 315 |
| The same, while no neighbour was slow | 5 | 10 | 21 | 55 | 255 |
| In memory, with that delay | 9 | 9 | 9 | 42 | 130 |

**The old rig was wrong.** Of 540 puts over 100 ms, 521 came while another test's store was slow too, so a test of one fault got a second that it didn't choose. Those 18 tests passed, so this is only the likely cause of the failures.

**The new one was not as strict.** It matched the mean, but the tail decides a limit on stalls. Of overlapping puts to one log, 8.5% overtook the earlier one on the disk, and about 0.4% would with equal delays.
0d98628 draws each delay from a spread at or above the second row, and is accepted. That was read, not measured. It no longer tests a store that stalls for a second or two by chance, which `faults::store` does on purpose.

Every other change to tests from 87d680f to f32f4f5 was read, not run. Nearly all add cases or assertions, and none loosens a limit. The simulation's pausing nodes are now watched for 40 s,
not 25. In acd2839 a differential test's stream waits 1 s before it breaks, not 0.1 s, since a busy workerd drops an unsent chunk. No assertion changed, and it is accepted.

### Runs

The release build of f32f4f5, four runs at a time on 26 cores, at load averages of 14 to 52. None was repeated, and each caught 65 of 65 forgeries.
Stalls leave out faults that break the promise's assumptions. The longest of those was 10.9 s, when everything was killed twice.

| Rig | Faults | Calls | Longest stall | Breaches |
| --- | --- | --- | --- | --- |
| Namespaces, in halves | All 41 | 157,775, 137,298 | 7.2 s, 10.1 s | None |
| Loopback, in halves | All 39 | 152,201, 136,804 | 8.2 s, 10.3 s | None |
| Namespaces, crowded | 6 with changes; the annexes' | 57,682 | 6.8 s | None |
| Loopback | An upgrade from 0.2.0, and 4 | 100,639 | 6.3 s | None |
| Loopback | Those of findings 8 and 9; 4 drains that lose their leader | 76,833 | 3.2 s | None |

Finding 8's fault cost 3.2 to 3.4 s in three tries, and finding 9's 3.1 to 6.2 s in three. Neither was tried on few cores. Finding 10 needs a deploy to land as a pause begins, which no fault aims at, so these runs say little about it.
The new rule judged 10,690 calls. None failed, and the slowest took 0.6 s.

No rule judges these:

- Of eight drains that lost their leader, four stalled for 0.6 s and four for 1.04 to 1.08 s, against a documented 1 s. No call in them took over 0.55 s. In the one that was traced, three tries in a row went to the drained node,
  which had exited, and the recorder waited between them. The cut comes within 0.2 s of the drain's start, and an owner may now first spend 1.5 s stopping idle objects, so it may miss the release.
- The annexes' fault killed one annex, but the other node had none to pause. A paused annex cost 7.3 s in the trial on 1daa9f4.
- In the two runs that had a node asleep for 70 s, a WebSocket was open and silent for 70 and 76 s. They were not traced. One that came in through that node can't be closed by any other.
- One KV call failed as "internal error", not in calm, and seven of the deploys that run every 20 s failed.

### Further runs by the leading model

These used the same tools and build, once each. None in the table had a breach. It also traced the other three drains' stalls of over 1 s: each was three tries at the node that had exited.

| Fault | Cores for everything | Longest stall of each |
| --- | --- | --- |
| Finding 8's | 3 | 11.6, 9.3, 11.8 s |
| Finding 8's | 4 | 6.5, 5.3, 4.4 s |
| Finding 9's | 4 | 8.5, 5.8, 9.5, 13.9 s |
| One annex killed and another paused, five times, with both found each time | 14 | 7.1, 5.6, 6.7, 5.6, 3.2 s |

**On two cores it still breaches.** Direct calls took 0.4 to 1.6 s at the median before any fault. The three faults themselves cost 13.9, 13.2 and 13.1 s, but there were four stalls of over 15 s, up to 17.5.
All four ran after the last fault, while shards were being moved back to the nodes that had returned. Seven calls on objects of a healthy node broke the new rule. The two that we read began
as a fault met such moves. No answer was wrong. Nothing was changed for it. Holding back moves for balance while nodes have no CPU to spare is the next thing to try.

## The sixth audit, of 3ad1ac4

It repeated the fifth's runs after two fixes, and changed no rule, fault or limit. It found no breach. **Finding 8 was still open**: its fault cost 8.3 s
both times, with nothing fixed.

| | What the fifth audit found | Fix |
| --- | --- | --- |
| 1 | A write threw `SQLITE_IOERR`, which is not retryable, as its node's data folder was deleted | 62f7431: a missing file, an I/O error or a read-only disk ends the process |
| 2 | A node whose `objects` folder was emptied stayed up, and could start no object process | 3ad1ac4: it exits |

The runs say little about either, since the first is a rare race and no fault empties only that folder. So the fifth audit's try on one node was repeated, once.
The large put failed as retryable in 25 ms, and the node had exited with status 1 when checked 6 s later. I/O errors and a read-only disk were only read, not tried.

### Runs

The release build of 3ad1ac4, in six runs side by side on 26 cores, at load averages of 15 to 123. None was repeated, and each caught 63 of 63 forgeries.
Stalls leave out faults that break the promise's assumptions. The longest of those was 11.0 s, when everything was killed twice.

| Rig | Faults | Calls | Longest stall | Breaches |
| --- | --- | --- | --- | --- |
| Namespaces, in halves | All 39 | 124,106, 106,822 | 9.3 s, 10.1 s | None |
| Loopback, in halves | All 37 | 121,958, 116,442 | 8.3 s, 9.4 s | None |
| Namespaces, crowded | 6 with changes; the annexes' | 50,538 | 10.1 s | None |
| Loopback | An upgrade from 0.2.0, and 4 | 93,245 | 6.6 s | None |

No rule judges these. Runs that pass keep no record, so they were not traced.

- Four drains that lost their leader stalled for 1.0, 1.0, 1.1 and 1.4 s, against a documented 1 s. That includes the waits between retries.
- 14 calls to KV, R2 and the cache failed as "internal error", none in calm. Both runs that had them delete two nodes' data folders.
- Five of the deploys that run every 20 s failed.

### Rules and tests

The rules covered the brief's promises, but for other objects serving during a fault, which it did not check. The rule on stalls makes no exception for nodes that keep pausing,
so it follows the brief, and is stricter than the manual. A WebSocket's 4.4 s after a deploy is still the audit's own allowance, where the manual gives 0.4 s.

The changes to tests were read, not run. Two tests are new, one for each fix. The only one that changed is `requests_that_pile_up…`, in 62f7431.
It is **stricter than at e055322, and as strict as before that about descriptors**. All 900 requests must be served, and an open WebSocket must survive.
A refusal for lack of descriptors has another text, so it still fails the test. It is looser than at a9770c4 in one way: admission's refusals are retried for up to 90 s
and not counted, so it would miss admission that refused too much. The manual lets admission refuse a burst, so that is accepted. It still doesn't assert the refusal at seven eighths.

## The fifth audit, of 1f6574c

It added no rule and no fault. It read what had changed since f8dc6d2, and ran the fourth audit's tools once. Nothing that the brief promises has changed.
The manual's new promises about deploys, tokens, the cache and annexes are in the table above. The rest are [not checked](#not-checked) here.

### Runs

The release build of 1f6574c, in six runs side by side on 26 cores, at load averages of 13 to 83. None was repeated, and each caught 63 of 63 forgeries.
Stalls leave out faults that break the promise's assumptions.

| Rig | Faults | Calls | Longest stall | Breaches |
| --- | --- | --- | --- | --- |
| Namespaces, in halves | All 39 | 131,226, 106,387 | 8.8 s, 10.2 s | None |
| Loopback, in halves | All 37 | 121,523, 107,095 | 11.3 s, 10.8 s | **One error that was not retryable**, in the second |
| Namespaces, crowded | 6 with changes; the annexes' | 51,108 | 7.9 s | None |
| Loopback | An upgrade from 0.2.0, and 4 | 91,701 | 7.0 s | None |

As two nodes' data folders were deleted, a put of 100 kB threw `SQLITE_IOERR_FSYNC`. Nobody saw its value, and a put to that object 44 ms later was confirmed.
A new database stays in memory up to 16 pages, and `Database::grow` hands any failure to create its file to SQLite, as it would a full disk. That code is older than f8dc6d2.
One try on one node reproduced the error: a small put, the node's `objects` folder emptied, and a large put. That node then started no object process for as long as
it was tried, about 18 s, and stayed up. No fault empties only that folder.

No rule judges these:

- In four drains that lost their leader, the slowest call took 0.3, 0.8, 1.05 and 1.05 s, and the longest stall was 0.8 to 1.1 s.
- Eight WebSocket messages reached old code after a deploy had returned, the latest by 0.48 s.
- Eleven of the deploys that run every 20 s failed, each during a fault or within 5 s of one.

### Finding 8 is a breach

The model that led the work analysed the record, and then **deleted it by mistake** while clearing disk space. Only the checker's output is left, so these
figures are that model's reading, and can't be checked. Two nodes were paused at 60.9–62.9, 63.6–67.6, 68.3–72.3 and 73.0–77.0 s.

- Of the affected tenant's confirmed direct calls that began in the second pause, 13 ended in it, 24 in the next gap, 129 in the gap after and 19 at the end.
  So even one hop mostly took two gaps.
- Of 12 confirmed relayed appends that began in the first pause, 7 were seen by other calls at 72.9–73.2 s, in the third gap. All 12 replies came at 77.4–77.8 s.

So calls between objects were moving, about one leg a gap, and not blocked. That model left the system as it is, because expiring nodes that keep
coming back while three of four are in trouble is [the cascade](slow-is-not-dead.md) that the long wait prevents.

The auditing model finds that reading and that choice reasonable, and still counts **a breach of both the brief and the manual**, of availability only.
Calls to an object were neither answered nor refused for over 15 s. The brief makes no exception. The manual's exceptions, as they stood, don't fit: no node was silent for over 4 s,
and if a pause of 4 s counted as "messages seconds late", the limit of 9 s would mean nothing. One could argue that two objects in a row were each
out for under 15 s, but nothing shows it, and their caller can't tell. The stalls began 7 s before the death and ended with the pauses, so a longer chain of calls should wait longer still.
That fault cost 8.8 and 11.3 s in the runs above, with nothing fixed.

### Tests that were changed

Each change from f8dc6d2 to e055322 was read, not run.

| Test or rule | Was it wrong? | Is its replacement as strict? |
| --- | --- | --- |
| A retry repeated its call | Yes, for 0.1.0 | No. It changed for every build, so a plain success ends the stall of a passed stub or a service binding. Only "failed in calm" would catch one that stays broken |
| A stall for each pair of relay and target | Yes, since 15 s is promised for each object | No. A relay that reaches any target passes, so one that lost a single peer would show only in calm. It still catches a dead connection, and found finding 8. Both rules judge more keys than f8dc6d2's |
| A WebSocket's message after a deploy | Yes. The manual already closed sockets only after 0.4 s | No, and **its reason is wrong**: the further 4 s belong to planned moves, and a deploy has none. The manual sets no limit on a slow process, so 4.4 s is the audit's own |
| Descriptors, a9770c4 | Yes. It required the refusals that were finding 4 | Stricter in the main: all 900 requests and two other functions had to be served. It lost the check that an open WebSocket survives, and no test asserts the refusal at seven eighths |
| The same, e055322 | Yes. The manual lets admission refuse a burst | **No: 449 of the 900 may be refused.** Only admission's text is excused, and the pile-up, the other functions and the log are checked as before. It would miss admission that refused too much |
| A hung annex, 74b1ef7 | Yes, it raced with the kernel | Yes, but for 1 s. A paused annex can't end by itself. Neither version checks the manual's 7 s |
| `Node::destroy`, 09ca35e | Yes, a race in the rig | Yes, no assertion changed. The benchmark of large services starts its clock after it, and so leaves out that wait, of 1 s at most |
| A silent node and a deploy; the simulation | They allowed finding 1 | Stricter. The old assertions stay, with a new one and a 19th flaw |
| Four forgeries; which slow KV calls excuse a read | One forged a loss that was allowed | As strict or stricter |
| All others | No | New cases, moved helpers and new arguments. `.config` is unchanged |

## The fourth audit, after 0.2.1

It began from two leads on f8dc6d2, the release with one more fix.

- A repeat of the third audit reported one breach in its crowded run, and was interrupted before that was diagnosed. Its record was lost, so
  **its rule is unknown**, and nothing shows that it is among the findings below.
- The model that led the work then made six crowded runs in namespaces. One had six calls reach old code: a deploy had returned while two paused
  nodes were silent past their lease but not expired. In those runs, drains that lost their leader showed stalls of 2.7 to 6.1 s, against a
  documented 1 s. By that model's reading no call took over 0.9 s, and the rest was idle time after a refused connection.

Both came down to luck in the tools, so those were changed first. Six faults now each meet eight kinds of change to the catalog. The recorder calls a
stalled key again, with a new token, every 0.5 s and from 10 s on every 0.15 s, up to its own rate and oldest first. So every key's stalls are judged,
where only busy keys' were. `--namespaces` installs workerd and Wrangler before it leaves the network; with an empty cache it used to give up after two minutes.

No run showed a lost, stale or forked write to an object that still existed.

| | What happened | Fix |
| --- | --- | --- |
| 1 | A node that outlasted its lease without being expired served **old code** after a deploy, secret, rollback, rename or transfer. It also served a suspended tenant, and **confirmed writes to a deleted class**. So did a cut-off node while the leader changed, for old code | 2e2329b |
| 2 | When an annex died, three objects that called others by `fetch` **kept their dead connection**, and failed for 35 s. The leading model had suspected it | 533db9e |
| 3 | Calls that piled up behind two paused nodes **used up every node's descriptors**. Log puts, peers' connections and a deploy failed | 8ea11ea |
| 4 | That fix refused requests instead, so **healthy nodes' functions got 503** in a crowded failover | a9770c4 |
| 5 | A paused annex **stalled objects' calls to others** for all of its 20 s | a9770c4 |
| 6 | A silent or cut-off node **accepted a revoked token** | 7c7921d |
| 7 | A node that woke cut off **served a deleted cache entry**. A reviewing model had found this by then, which prompted the rule | 1edb0c4 |
| 8 | While one node died and two kept pausing, ten objects that call others had **no success for 15.1 to 16.5 s** | 1daa9f4 |

Finding 8 came in one of the ten such faults that ran with today's retries, at a load of about 50. The stalls ran from the first pause to just after the last.
Direct calls got through in the gaps of 0.7 s, as did the other tenant's relays, but none of this tenant's twelve did. The likely cause, not confirmed: they were on
the two nodes that were paused for 14 s of 16 and never expired, and a second hop didn't fit in a gap. The record doesn't name their owners, so it can't rule out
that something held all of that tenant's calls between objects. The rule was left as it is.

The faults that aim changes at a silence found old code in all 6 runs of f8dc6d2 that had one. Two nodes with only the store gave it in 2 of 2 tries, and two paused nodes
in 5 of 6. Nodes that lost only the coordinators never did. With retries, seven drains that lost their leader stalled for 0.6 to 1.2 s.

Three rules or retries of this audit were wrong as first written, and were changed after they had fired:

| As first written | Why it was wrong | Now |
| --- | --- | --- |
| A retry repeated its call as it was | 0.1.0 can't pass an entrypoint, so in an upgrade the same call failed for 34 s on an object that served | A retry is a plain call to the same object |
| A stall was counted for each pair of relay and target | It added the pause of one's node to the death of the other's, up to 17.1 s | Each relay and each key is judged alone, and a relay's retries vary the target |
| A WebSocket's message after a deploy must not reach old code | The manual gives an open socket 0.4 s, and 4 s more on a busy node. One came after 0.2 s | It has those 4.4 s. No earlier audit judged messages |

### Runs

Release builds. The six that came first were the leading model's. The rest ran up to four at a time on 16 cores, at load averages of 7 to 85, with
builds on the machine, while the tools were still changing. Every run is listed, and none was repeated to make it pass. Stalls leave out faults that break the
promise's assumptions. Those in brackets are by an earlier rule: they include idle time, or two objects' outages.

| Code | Rig | Faults | Calls | Longest stall | Breaches |
| --- | --- | --- | --- | --- | --- |
| f8dc6d2, the third audit's tools | Namespaces, crowded, three runs | The annexes', 5 times each | 31,232, 30,694, 31,067 | (7.0 s) | None |
| | The same, three runs | 6 each | 45,105, 49,627, 45,246 | (8.8 s) | Finding 1, in the last |
| | The same, in thirds | All 34 | 71,456, 53,289, 63,009 | (10.5 s) | None |
| f8dc6d2 | Namespaces, crowded | 5 with changes; the annexes' | 46,570 | (35.6 s) | Findings 1, 2, 3 and 6 |
| | Loopback | 5 with changes | 39,936 | (8.7 s) | Findings 1 and 6 |
| | Namespaces, crowded | 1 with changes | 15,979 | (8.7 s) | Finding 1; descriptors ran out as in 3 |
| | Namespaces | 6 with changes | 50,421 | (11.6 s) | Findings 1 and 6 |
| | Loopback | 19 of 37 | 121,398 | (17.1 s) | Findings 1 and 6; 8 stalls of two objects together |
| | Loopback | An upgrade from 0.1.0, and 2 | 45,114 | (34.5 s) | Finding 1; 6 stalls of retries that 0.1.0 refuses |
| | Namespaces | An upgrade from 0.1.0, and 4 | 51,864 | (7.0 s) | None |
| | Namespaces | An upgrade from 0.2.0, and 3 | 90,520 | (4.4 s) | None |
| 8ea11ea | Namespaces, crowded | 6 with changes; the annexes' | 58,472 | (19.1 s) | Findings 4, 5 and 6; the WebSocket's message |
| | Loopback | 13 with changes | 83,038 | (10.2 s) | Finding 6 |
| | Loopback | A death while two nodes keep pausing, 6 times | 69,152 | (16.8 s) | 4 stalls of two objects together. By today's rule none, and 14.5 s |
| | Namespaces, in halves | All 39 | 131,723, 102,963 | 11.3 s | Finding 6, in the first |
| | Loopback, crowded | 19 of 38 | 117,474 | 20.1 s | Findings 4 and 5 |
| | Loopback | 7 | 44,266 | 7.1 s | Findings 6 and 7 |
| | Loopback | An upgrade from 0.1.0, and 4 | 59,656 | 8.1 s | None |
| | Loopback | An upgrade from 0.2.0, and 4 | 88,146 | 6.6 s | Finding 6 |
| 7c7921d | Loopback | 7 | 49,172 | 7.0 s | None |
| | Namespaces | 9 | 62,943 | 9.7 s | None |
| ed787fe | Namespaces, crowded | 6 with changes; the annexes' | 56,088 | 7.9 s | None |
| | Loopback, crowded | 6, with the annexes' | 51,117 | 11.3 s | None |
| | Namespaces, crowded | The annexes', 6 times | 40,374 | 7.4 s | None |
| | Loopback | An upgrade from 0.1.0, and 6 with changes | 64,202 | 6.5 s | None |
| | Namespaces, crowded, in thirds | All 40 | 95,013, 75,805, 92,318 | 11.7 s | None |
| | Loopback | A death while two nodes keep pausing, 5 times | 63,372 | 16.5 s | **Finding 8** |

Every forgery was caught but two. One, in the second upgrade from 0.1.0, removed a message that 0.1.0 didn't promise to deliver, and now takes one that is owed.
The other had no `waitUntil` work to remove, in the run of six annex faults, so a timed run now ends in calm too.

## The third audit, of 0.2.1

Reading the changes since 9f4a5de found no way to a wrong answer. Four faults and two rules were added for them: a leader that loses the store, or the
nodes, as a drain begins; a death while two other nodes keep pausing; altered scratch files; and five requests a second that leave `waitUntil` work
behind. That work is owed unless a fault that may kill its process comes within 30 s. An upgrade from 0.2.0 is held to every rule. `--doctor` used to
take any exception for "nothing to forge" and pass, and now fails on it in a record of `local.js`.

| | What happened | Fix |
| --- | --- | --- |
| 1 | With three nodes of four silent, each leader resigned, and its successor **counted a dead node's silence afresh**. That took 15.2 s, and had no bound | e29c7bb |
| 2 | The promise of 15 s left out an assumption that the simulation's test made: that messages are not seconds late | e4a663c, in the manual |

### Runs

| Code | Rig | Faults | Calls | Longest stall | Breaches |
| --- | --- | --- | --- | --- | --- |
| 9f4a5de (0.2.0), to try the new rules | Loopback | 3 | 33,928 | 13.3 s | 4 of 4 sorts gave altered rows, which 0.2.0 didn't promise to notice |
| A debug build of about 304748b | Namespaces | 3 | 26,961 | 15.2 s | Finding 1 |
| eea9c22, the release | Namespaces, first half | 17 of 33 | 92,406 | 15.2 s | **One stall**, below |
| | Namespaces, second half | The other 16 | 86,253 | 9.9 s | None |
| | Loopback, first half | 16 of 31 | 91,605 | 14.8 s | None |
| | Loopback, second half | The other 15 | 71,311 | 10.3 s | None |
| | Namespaces, crowded | 4, with the annexes' | 38,416 | 6.3 s | None |
| | Loopback | An upgrade from 0.2.0, and 4 | 85,750 | 10.9 s | None |

The first two had 7 cores of a busy machine. The six of eea9c22 ran once, side by side on 26 cores, with a soak on the other 6, at load averages of
19 to 140. Each run caught 47 of 47 forgeries. In those six, all 2,299 pieces of `waitUntil` work that were owed finished, and all 8 sorts whose files were altered failed as retryable.

The breach came in the fault of finding 1, and its run was not repeated. The leader resigned once, and its successor expired the dead node 11.3 s after
the death, as designed. That node's other objects answered from 11.7 s on, and the last call failed at 12.6 s. The object in question was called at 11.0 s, which
failed, and through a live node not again until 15.0 s, which succeeded in 0.17 s. The rule counts from one call to the next success, idle time included. So it gives an upper bound,
and this object was probably back in time, but the record can't show it. The rule was left as it is. A recorder that retried each failed key at once would settle
such cases. Either way, this fault leaves under 4 s to spare: on loopback it cost 14.3 s.

No rule judges these:

- Of seven drains whose leader was cut off, three had no call over 1 s. In the others the slowest call around the cut took 1.0, 2.1, 3.7 and 8.6 s.
  In the last, at a load of about 110, the standby took 3.4 s to lead after the resignation, and the node logged "stopping without a hand-over".
- 17 calls to KV and R2 failed as "internal error", all on nodes whose data folder had just been deleted.

### Tests that were changed

Each change from 9f4a5de to eea9c22 was read, not run.

| Test | Verdict |
| --- | --- |
| `faults::moves`, and `recovery.rs` in the simulation | Stricter. The old cases keep their limits, and each has two more: a leader without the nodes, and one without the store |
| The leader's wait among long silences | The promise changed on purpose, and the test pins it: 11, 11, 16 and 30 s. It now plants the returns, where the old one made nodes fall silent. Real returns are left to `saturation.rs` |
| Leaders that keep resigning | New. It requires a resignation, and a verdict within 13 s, for four lengths of pause. It hands the silences over in memory, so only the simulation and the audit take them through the log |
| `saturation.rs` | The old limits and seeds are unchanged, and two tests are new. One allows 17.2 s with late messages, which the manual now says. Two limits hold for its 2 seeds and [not for all of 24](slow-is-not-dead.md), so they guard against regressions and are not bounds |
| `nextest.toml` | No timeout or retry changed. `faults::damage` gets 2 threads for 8, and has no limit in seconds |
| `crates/testbed`, `crates/check`, the paused clock, the split of `isolation.rs` | Helpers moved, with the same assertions. `crates/control`'s cluster tests now abort on a task's panic, which is stricter |
| The crowded room, the heap, a drain with an open socket, four fuzz tests | Stricter or new |
| Spilling's unit tests | Removed with spilling |
| The restore drill | The same objects, states and checks, on **an easier layout**: heirs have cores of their own, and share none with the dying node or the clients. Its figures can't be compared with earlier ones, and the manual gives 0.2.0 on the same layout |
| The scaling drill | The same load and checks, and a control. The store has more cores, and CPU time now counts everything on the nodes' cores, so earlier figures can't be compared |
| The fleet drill | New, and checked. Only 100 tenants of each region get traffic, one object in ten is audited, and clients avoid the victim |

## The second audit, of 0.2.0

No run showed a lost, stale or forked write. The findings were all in code of that same day.

| | What happened | Fix |
| --- | --- | --- |
| 1 | When a call on a stub failed on its way to the node, later ones **overtook earlier ones**, and all succeeded | 315d257 |
| 2 | A node that lost its disk as a cron ran waited 30 s for that run before it handed over. Its objects were **out for 48 s** | 1e73549 |
| 3 | In that state, 17 calls that passed a stub failed as "internal error", which is not retryable | None of its own. It has not shown since the fix of 2 |
| 4 | With a limit of 1,500 open files and 350 sockets, the node coped but **the function's process kept dying**: 828 failures in calm | 345281c |
| 5 | A call that reached its node over 5 s late was overtaken, and **still ran**. A paused annex did it | 2a9685d |

Finding 2 was guessed from `drain`, after one odd stall of 13.5 s, and a fault was then timed to the minute to show it.

Two rules were changed after they had fired, both to match the manual. Order across `fetch` and RPC is not asked of a cluster that
still has nodes of 0.1.0. And an object may throw `SQLITE_IOERR` on a full disk, where the rule had expected `SQLITE_FULL`; the write
must then not have happened.

### Runs

Debug builds, but for the last two sets of six, on a machine of 32 cores that was busy with builds and other tests. The load is its load average. Every breach is listed.

| Code | Rig | Faults | Calls | Load | Breaches |
| --- | --- | --- | --- | --- | --- |
| 68f0b25 | Namespaces | 6 | 41,802 | 100 | None |
| 68f0b25 | Loopback | An upgrade | 32,198 | 150 | 4 stalls of 16 s, as the first node of 0.1.0 drained during a deploy; 0.1.0's own order |
| 68f0b25 | Loopback | 2 | 35,444 | 100–200 | Findings 1, 2 and 3 |
| 68f0b25 | Namespaces | 12 | 87,027 | 220 | Findings 1 and 2; 42 stalls of up to 35 s; `SQLITE_IOERR` |
| 68f0b25 | Namespaces | 7, among them three that had just stalled | 31,783 | 12 cores alone | None. The longest stall was 10.6 s |
| 3d8e754 | Namespaces, crowded | 11 | 50,291 | 180 | Findings 1 and 4; 18 stalls of up to 53 s |
| 3d8e754 | Loopback | An upgrade and 3 | 83,188 | 180 | 34 stalls of up to 36 s |
| ea187c5 | Namespaces, crowded | 3 | 36,088 | 70 or less | Finding 5 |
| 9b50e14 | Loopback | 13 | 84,034 | 95, on 8 cores | 44 stalls of up to 64 s |
| A mixed build, see below | Namespaces, in two halves | All 29 | 90,959 and 74,868 | 20–80 | None. The longest stall was 11.8 s |
| | Loopback, in two halves | All 27 | 84,941 and 73,178 | | None; 10.8 s |
| | Namespaces, crowded | 3, with the annexes' | 23,230 | | None; 4.8 s |
| | Loopback | An upgrade and 2 | 32,878 | | None; 10.3 s |
| 31bb9bd, the last | Namespaces, first half | 15 of 29 | 90,691 | 10–50 | None. The longest stall was 9.7 s |
| | Namespaces, second half | The other 14 | 77,205 | | **One call failed in calm**, below; 7.9 s |
| | Loopback, in two halves | All 27 | 85,863 and 65,433 | | None; 11.7 and 11.0 s |
| | Namespaces, crowded | 1, the annexes' | 15,068 | | None; 0.5 s |
| | Loopback | An upgrade and 2 | 32,465 | | None; 11.2 s |

Each set of six ran once, side by side on 26 cores, and each run caught 45 of 45 forgeries. In the two upgrades, 174 and 180 calls that passed a stub
failed with errors that are not retryable, while nodes of 0.1.0 remained. The changelog says that such calls fail.

The first set was recorded as 69574b8 by mistake. Its binary had the crates of b59a1a1, which still ran heavy tenants in the idle
scheduling class, and only the `leasehold` crate's start-up change of 5c00016. A second build had not finished when the file was
copied. It was noticed because the archive's binary differed. A model that wrote none of the system then ran the second set, on the release build of 31bb9bd.

The run with the breach on 31bb9bd was not repeated. An append to an object failed after 0.26 s with "Network connection
lost.", which is retryable. That was 23 s after the end of the fault in which objects exhaust their heap, and calm begins at 15 s. The write
is not in the final log, and nothing confirmed was lost. During the call a node logged "resetting an object process", because "its isolate was replaced,
as when it runs out of memory". The object's previous call, 28 s earlier and during the fault, had failed with "Worker has exceeded memory limit."
An isolate was replaced during the fault, and the node noticed only at this call. That was reproduced, and fixed in b825278.

Three more runs ended before their final reads, and count for nothing. Two met bugs in the new rig. In the third, something outside
the rig woke a paused node and told it to stop.

The long stalls came when the processors were overbooked many times over, the store and the rig's proxy with them: one seal took 10 s.
So the 15 s hold only while the machines have time to spare.

### Tests that were changed

Each change to a fault or bound test since 2ab30f2 was read, not run.

| Test | Verdict |
| --- | --- |
| The soak's disk gauge | The old one was wrong, since registers only grow. The new one has the same limit on a smaller base. It can't see a live database that is larger than its data |
| `a_local_disk_fills_up` | The old one required failed calls. Its first replacement ended as soon as the node had an object back, which was weaker, and now runs 4 s more. No cluster test has a full disk with nowhere to move to |
| The cron test | Stricter. It had lost the check of `event.cron`, which was put back |
| The million messages, `faults::moves`, `objects::moves`, the damaged snapshot, D1's killed process, the simulation's limits | As strict or stricter |
| Many sockets | 20,000 real clients for 6,333, and all must hear. But only 40 speak, and 300 descriptors may be left, not 100. Accepted |
| The heavy tenant | It checks on a real node what the test of 2ab30f2 did. Like that one, it sees the cores come back only once the quiet tenant is silent, so it would miss a tenant that stayed marked as heavy |

## The first audit, of 0.1.0

The fence, the gate and hand-over gave no wrong answer under any kill, pause, cut or store fault. Every finding came from asking
what else can fail while the node lives on. The first four have a test that fails on the binary from before its fix.

| | What happened | How it was found | Fix |
| --- | --- | --- | --- |
| 1 | A sleeping object whose local file was deleted woke **empty** and answered. Its `deleteAll()` was confirmed and lost | Reading `Pages::open`, then a script. The recorder then caught the lost delete | 0048855: the node compares the file's length with storage before any output |
| 2 | A batch sent to a frozen workerd counted as an attempt. With `max_retries` 0, the message was **dropped unseen** | Reading `consume`, then a script | 6092d83: a close with unread bytes means that nothing ran |
| 3 | A node whose data folder was gone kept its shards and reported ready. KV was still failing 24 s later, with nothing to end it | The script for 1, taken further | 427e148: it drains and exits |
| 4 | After one object exhausted the heap, workerd replaced the isolate, which lost the grants. **The process's other objects kept failing**, not as retryable | A guess by the model that wrote D1, then a script | 7e4f7d5: the node checks the isolate, and restarts the process |
| 5 | A dead letter's retention counted from its first send | Reading only | 7c4950f, by the model that wrote Queues |
| 6 | A delete of several keys could report "did not run" after some had been deleted | Reading only | 7c4950f, by the same |

For 4, a marker on the process's output would have been quicker than asking twice a second. But a function that logs its visitors'
text could then be reset by them.

One alarm was false. The checker took `.overloaded` to mean "did not run", and found 15 such calls that had run. All were workerd's
own "Worker has exceeded memory limit". The manual promised "did not run" only for a full queue of calls, so the rule now matches
that message, and docs/promises.md warns of the other.

Scripts that found nothing, and were not kept:

- 700 objects with repeating alarms, through 150 s of drains and joins: 69,139 runs, none fell silent, no count went back.
- Streams from an object whose process or node was killed broke, and never ended cleanly, to a client, over RPC and into KV.
- Alarms survived a kill and a suspension after `deleteAll()` on an old compatibility date, a rollback, `abort()` and schema changes.

### Runs

| Code | Load | Faults | Result |
| --- | --- | --- | --- |
| c1df93d | 270 s, 40,284 calls | The first 14 kinds | No breach |
| c1df93d | 130 s, 16,662 calls | Lost files; pauses of 70 s | One lost delete (finding 1) |
| With fixes 1 to 3 | 400 s, 55,417 calls | All but the heap | No breach |
| With fixes 1 to 4 | 60 s, 9,000 calls | The heap | The false alarm; nothing else |
| bab77be | 200 s, 58,052 calls | 16 kinds | No breach |
| 0726fe3, the last | 310 s, 58,276 calls | All 18 | **One breach**, below |

The longest stall of a busy key was 13.5 s, with a node cut off and no coordinator alive. Killing everything twice cost 12.9 s.

The last run's breach is "stale on the writer's node". Just after a node woke from a pause of 70 s, a KV put entered there and was
confirmed. A get that entered there 7 s later, while the node was paused and cut off again, gave the value from before. That is
within `cacheTtl`, and no write was lost, but docs/services.md said that a read after a write through the same node is up to date.
The likely cause, from the code and not reproduced: a deposed node is outside its tenant's group, so it forwarded the put, and only
the node that ran it dropped its cached copy. It was fixed in b52d196, and the rule has not fired since.

### On separate machines

One run of the same recorder and checker, on 7e4f7d5: three nodes, two coordinators, MinIO and the recorder each on a machine of its
own, 200 s, 34,486 calls. One node lost power. One was partitioned from its peers, the coordinators and the store for 20 s, and one
was paused for 20 s. Then all three lost power together. There was no breach, and 28 of 28 forgeries were caught.

Its stalls say little. The store was shared with the large cluster of scale.md, which saturated it just as the three nodes restarted,
so two of them failed their probe and had to be started again. The longest stall, 41 s, spans that.

## Not checked

- Anything since 0.1.0 on separate machines, and a store that loses power.
- The limits of 5 s and 1 s. Stalls are printed, but judged against 15 s. Any success ends one, so a key that can be read but not written doesn't count.
- Healthy nodes' objects against 1 s, on a flaky store, or in calls that pass through other objects. A healthy node that is wrongly expired would pass for a move.
- More than two nodes that keep pausing, and pauses too short for the leader to notice. How soon a silent WebSocket is closed, or a suspended tenant's.
- Overload, and a swamped fleet of more than four nodes; clock drift and jumps; damage to objects' files in the bucket; regions; scale.
- A change of leader between releases while a node is silent, and changes other than deploys in the middle of an upgrade.
- `waitUntil` work under a shortage of memory, in a service-worker script, or within 30 s of a kill, pause or cut of a node.
- Altered bytes in a large transaction's scratch file or a facet's copy, a WebSocket through a passed stub, assets and the sandbox.
- Migrations by declared `exports`, split deployments, changes to routes, deleting a tenant, and which code consumers, crons and alarms run after a deploy.
- Among the newest promises: a put that races its bucket's deletion, a damaged capture library, `deleteAll()` without descriptors, an alarm's CPU limit, jurisdictions, a cron run or a restore whose process can't start, a queue paused and resumed, a drain's forwarded responses, a bad disk's
  forwarding, an annex's leftover descriptors and certificates. Each has a test by the model that made the change.
