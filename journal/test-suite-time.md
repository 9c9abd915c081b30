# Running the whole suite in 15 minutes

## The problem

`.ci/run` took 28 minutes on 32 cores, and had failed three times, on one test each. Each time that a timed test missed its limit beside
others, it had been given more room. In the end a fault test reserved 8 cores, eleven reserved 16, and five ran alone.

## What the tests really use

We ran the suite under a wrapper that collected the CPU time of each test's whole family of processes. The machine was busy with builds, so the
wall times are high.

| Tests | Count | Wall, s | CPU, s | Cores in use | Cores reserved |
| --- | --- | --- | --- | --- | --- |
| Ordinary, on a cluster | 444 | 5,367 | 2,722 | 0.5 | 2 |
| Timed, with little load | 22 | 466 | 244 | 0.5 | 4 |
| Fault tests under checked load | 14 were measured | 21 to 101 each | 45 to 181 each | 1.4 to 2.3 | 8 to 32 |
| The simulation, without the search for flaws | 79 | 1,600 | 1,790 | 1.1 | 1 |
| All others | 605 | 535 | 274 | 0.5 | 1 |

So the time went to reservations, which were four or more times the use. They had grown for two reasons:

- **nextest counts threads, but keeps no tests apart.** Each process saw 32 cores, started 32 threads, and burst onto its neighbours' cores.
- **MinIO called `sync(2)` on each put** (`MINIO_FS_OSYNC=on`). That visits every file system of the machine, and each sandbox mounts one. It
  did so even with its data in memory. An earlier profile had it at 85% of MinIO's samples beside other clusters.

## What we did

| Change | Why |
| --- | --- |
| Every test's store is in memory, with no `sync` | The proxy that makes it as slow as a disk was there already, for the fault tests |
| A timed test is confined to 2, 4 or 8 cores that no other timed test has | `xtask lane` is nextest's target runner. It holds each core by a lock on a file |
| An ordinary test counts as one thread | It uses half a core |
| The simulation runs at the lowest priority, six tests at a time | It is on simulated time, so it can take what the waiting tests leave |
| The search for flaws is one test for each flaw | It took five minutes on four threads. The seeds and their order are the same |
| Clippy, the other linters and the last release's build run at the lowest priority, from the moment xtask is linked | The build's last minute leaves cores idle |
| Long tests start first in their phase | In the first run, three tests ran alone for the last minute |

No limit, load or seed changed. The changes were made together, and a run takes the whole machine, so we have no figure for each by itself.

The first run took 905 s, with nothing cached but downloads:

| Phase | Seconds | CPU in use |
| --- | --- | --- |
| Build; Clippy and the last release's build begin | 190 | 40 to 100% |
| Ordinary tests and the simulation; the rest of those two | 220 | 98% for most of it |
| Timed tests | 425 | 25 to 55% |
| The last three, alone | 70 | Under 20% |

## What we did not do

- **The simulation beside the timed tests,** where half of the CPU is idle. It would save about a minute and a half, but the lanes would no longer be
  their tests' own. A trial of 32 timed tests beside builds at a load of 75 failed three, all of which passed in the first quiet run.
- **Trying each flaw's last catching seed first.** Any change to the code changes what a seed does, so the list would go stale without anyone noticing.
- **nextest's wrapper scripts,** which would confine tests under a plain `cargo nextest run` too. They are experimental.
- **A fixed lane for each of nextest's slots.** It needs no locks, but gives every test the same width.

## Wrong guesses

- We took `nice` for enough to keep builds away from tests on a shared machine. With the kernel's autogroups it orders only the processes of one
  terminal, and fault tests stalled for 48 s beside builds from another. Within one run it is enough.
- We first gave the hand-over tests four cores, like the other fault tests. One failed in that busy trial, and they had run alone before, so they have eight.
  We did not try four on a quiet machine.
- The first version of this change lost the opening lines of `.ci/run`, `set -eu` among them. A second reading found it before any run.

## Failures that the denser run showed

| Test | Cause |
| --- | --- |
| `a_stored_object_whose_process_cannot_start` | It read the node's log right after an answer. A thread of its own writes the log, so the line can come later. The test now waits for the line |
| `calls_stay_at_home` | 143 bytes crossed between regions. We first took them for the end of an answer, and then for a ping. A count for each link showed a put of 1 byte and a deletion of 142: the [anchor](swapped-stores.md) of a node that had stored or read code 5 s before. Reading code now needs no anchor, and the test exempts an anchor and the deletion behind it. At first we started the load 3 s later instead, which a second reader found less strict |
| `a_drain_waits_for_work` | Not traced. Beside the ordinary tests, with the machine 98% busy, a facet's finished payment was logged as cut after the 0.4 s that background work gets. Tests that rest on that time are now timed ones |
| `silent_and_then_late_with_everything` | A stateless request took 2 s on four cores, while clients made 10,000 retries. We take the lane for too narrow, though its idle thread waited only 6 ms. The tests that silence the store have their eight cores back |
| `an_owner_dies_with_unsaved_commits` | It stalled for 5.09 s on four cores, and may for 5. Its cut, the lease and the seal take 4 s of that. Eight runs on four cores gave 4.36 to 5.09 s, and eight on eight gave 3.79 to 4.66 s, so it has its eight back. So has `nothing_reaches_it`, which took 4.86 s in one run. We did not measure how much of the margin the look for the anchor took |
| `a_deploy_lets_any_work_finish` | A race in the product: [two looks in one batch](bugs/pending-work-still-cut.md). With a hundred objects it shows in every run |
| `a_short_audit`, `alarms_that_fall_due_together` | Both were running when the machine's wall clock leapt 47 s ahead of its steady one, and no process logged a line for that time. The audit dates faults by the wall clock, so it took a node that it had killed for a healthy one. The 3,000 alarms fell due with no notice, and their process reached 525 MB where 500 are allowed. We infer that second cause: four runs of the same program without a leap passed, and we did not repeat the leap |

The second and third runs took 896 and 918 s, with 48 more tests and the last release's program cached. None of the three passed, so the goal is not met.

## Seven failures in one run

A run on a new and slower machine (0de9163) failed seven tests of 1,469. None had a wrong answer. The causes are from the logs and the code; only the first was certain from its message.

| Test | Cause | Change |
| --- | --- | --- |
| `a_cluster_renews_its_sessions…` | Slow looks made the store seem far, so a log's writer listed from a key on. S3 Express has no such listing | It is not sent there |
| `down_for_a_minute` | A stateless request waited 1,024 ms for a turn that a waiting handler held | See one-queue.md |
| `three_of_five_from_the_store` | 8.6 s against 8. The verdict takes 5 s by design, MinIO's puts took up to 0.7 s, and two heirs needed 2.3 s among the retries | Eight cores, like the other tests with a storm of retries |
| `differential::objects_on_one_node` | Running each pipe in a kept session too had doubled the bytes, and 16 cases passed their 30 s beside 30 other tests | Cores of its own |
| `tail_hears_objects` | workerd gives a line to its object's newest event, so an alarm's line could go to a request | The alarm has an object to itself |
| `processes_that_start_on_an_empty_bucket…` | The dying leader's last put landed in the empty bucket, and the next coordinator rightly refused to found a cluster there | That put is reset |
| `a_request_is_not_forwarded_to_a_node_that_has_just_been_cut…` | The known issue didn't show. After a burst the function has several homes, and the test could cut one that was no longer used | It lets the burst pass first |

## Lanes slow each other

6b33838 failed six timed tests, with no wrong answer. Five had lanes of four cores and missed a time: 5.02 s for 5, 8.01 s for 8, two requests of 1.3 and 1.5 s for 1, and a restart that still failed attempts after its allowance.
Four of those had passed half an hour before. The load average was 50 to 86, and the first second's cold start, before any fault, took up to 2.8 s where it can take 0.5.
This machine's cores slow each other (scale.md), and eight lanes fill all of them. The door's hold had also changed between the two runs (one-queue.md), and we did not separate the two causes.

Each such test keeps its four cores, its limits and its load, but only four now run at once. That gives up the 15 minutes. The thin margins are the product's, and remain: run that way, 4 of 63 still failed. Two seem to follow the door's hold. `from_everything_but_the_store` and `nothing_that_it_sends_arrives` stalled 6.8 and 5.4 s for 5, and were not traced.

The sixth, `a_node_that_is_cut_from_one_peer_serves…`, had one call fail as retryable within 0.15 s of the move that it had waited for. We infer that a node had not yet heard of the move, and the test now waits for that.

## Four cores were too few

Six more failed on 2668f2a, all in lanes of four cores. We had widened lanes one test at a time, and had never measured a lane. So we sampled one each second,
during `cuts::from_everything_but_the_store`, and ran release 0.3.0's program in the next lane. Builds kept the other cores busy, as other lanes do.

| On four cores | Idle in the seconds before the cut | Longest stalls in two runs, s (5 are allowed) |
| --- | --- | --- |
| 0.3.0 | 7 to 17% | 4.0; 5.5 |
| 2668f2a | 2 to 14% | 4.7; 22.6 |

The table at the top was a wrong guide. It averages over a test's set-up and its outage, and the same work takes half as much CPU time again when the neighbouring cores are busy.
So a lane had no room for a backlog, and the released program fails there too. That release's own configuration said so: a fault test "keeps about five busy", and reserved eight.

Every timed test again has at least the four or eight cores that most had then, now as its own. No limit, load or seed changed. It is easier than our lanes were.
A model reader who didn't write the change found it about as strict as the release's suite, and warned that it will hide any slowness that shows only when CPU is short.
The alternative was to keep four cores and cut the product's CPU until they sufficed, which would make each fault test a benchmark. The 15 minutes are not met.

The narrow lanes did find three faults that wide ones hide, and those are fixed:

| Seen | Cause | Change |
| --- | --- | --- |
| The 22.6 s above | The leader split a group 2 s after its failover, and the hand-over took 9 s. Its rule against that asks whether most nodes are over 70% busy, and nodes that share a full machine each use only a third of it | A node also reports how busy its machine is. Four more runs on four cores then stalled for 3.7 to 4.8 s, and 0.3.0 for 3.6 to 4.4. But the machine was quieter, so only a test of the leader shows the change |
| A healthy node was expired while the store failed a fifth of its requests | With [looks](swapped-stores.md), one attempt at a put is up to five requests, and any failure failed it. One of two runs on a quiet machine stalled for 4.0 s, where 0.3.0 stalled for 0.7 | A look that can stand by itself is repeated at once. Six runs then stalled for 0.50 to 0.55 s |
| Objects came back up to minutes after a whole restart | [Retries after an outage](retries-after-an-outage.md) has the trace | |

On eight cores, `goodput_holds_through_a_tenfold_spike` then missed by 133 ms to 128. It compares latency before and after a spike, while three other lanes start and end their tests.
The release's suite ran it alone for that reason, and allowed up to 500 ms as a known issue. It runs alone again, and keeps the strict limit.

## An order that 20 ms did not ensure

`only_the_call_whose_write_was_refused_is_told_that_it_was_undone` failed once on a busy machine. It sends a write, and an import 20 ms later. The write passes through a function and the import doesn't, so the import can
come first, and the write is then rightly told that it did not run. The failing run didn't print the error, but its log has no refused write in the last round. We infer that cause: 50 more rounds on two cores didn't show it. The test now asks for ten rounds in the intended order
out of at most 30, and accepts only that one other error.

## A second reading of the tests that changed after 8b1cc44

A model reader who wrote none of these changes read the changed and removed lines of existing tests, up to ea5182b. It did not run them to judge them. `.config/nextest.toml` is unchanged, and it found no limit in seconds raised.

| Test | Change | Verdict |
| --- | --- | --- |
| `a_process_that_has_not_used_a_bucket_since_it_was_copied` | A new coordinator's case no longer has to catch the broken variant. A new case, with one region's nodes, must | As strict on the product. The old case still runs, but would see that flaw in about 1 seed of 300 |
| The seeded simulation | One more roll of the dice, and half of the runs keep nodes' disks | Every seed is now another run. The checks are the same. Starts on empty disks got half as many runs, so the suite now has twice the seeds |
| `a_busy_process_passes_on_the_last_messages` | Three crowds, in place of one that meets a paused process. It had missed its 9 s on a starved machine | The same checks and limit, but the backlog is no longer certain. Its author saw it fail five runs of five on 0.4.0. It has a limit in seconds, and is in no timed group |
| `no_node_at_all_is_expired_among_short_stalls` | An expected failure, which now makes one node stall first | It shows the same bug. The passing test of random stalls is unchanged |
| `a_crowd_that_fills_two_thirds_of_the_region` | An expected failure, which searches 24 seeds | A fix must now pass them all |
| Three in `objects::chains`, of webhooks and of hand-overs that overlap | Expected failures, since their fix was taken back | They came with that fix. Their symptom is any cut of work, and their check of each payment comes after it, so it doesn't run |
| `a_stranger_that_is_first_to_meet_a_copy` | It passes, and now has a process that can object | Narrower than the old case, whose objector comes too late. That is back as an expected failure, with the put confirmed as a log's is |
| `an_intact_object_that_repeats_an_earlier_step`, `steps_with_no_retries_that_are_too_much` | Each is split into what now passes and an expected failure | As strict |
| `a_tenants_sort_leaves_a_share` | It expects a refusal, and no longer measures the free space | As strict for the same 165 MB, though any server error counts as the refusal |
| `rollbacks_keep_no_results_in_memory` | A limit of 32 MB, since runs now share four heaps | The same 128 MB |
| `code_and_values_are_read_past_a_stray_not_found` | The faults repeat, since a put's reading back uses them up | As strict |
| `stored_alarms_ring_on_time` | Another check of its set-up's packs | The check of the alarms is the same |
| `a_crowd_whose_work_follows_its_answers` | It passed for a while, and allows 503 | Stricter: it had ignored statuses. Its fix was [taken back](bugs/waituntil-crowd-is-never-shed.md), twice |
| `faults::restarts`, `a_put_counts_only_if_the_right_store_has_it`, the janitor's register, `services::disk_shares` | A limit of 15 s, shorter swaps, a check after a deletion, and no pause | Stricter |

The rest remove an expected failure's mark, add cases, or follow a changed interface.

## Three tests that the checks of a bucket, or a starved machine, proved wrong

A second reader has since read the first two. The second's fault is milder than it was: it also lets the node read a seal's header. `it_serves_no_cache_entry_when_it_has_lost_its_whole_log` has the old fault.

| Test | Change |
| --- | --- |
| `accepting_a_loss_fails_if_it_missed_shards` | Its fault refused every read of state, and so the heir's reading back of its own puts. It now refuses those of the last owner's files |
| `it_serves_no_cache_entry_that_was_deleted_elsewhere` | Its fault cut a node from its log, whose last slot now also tells it which bucket this is. The node then refused all requests, and the cache went untested. Reads of a slot's first bytes now pass |
| `a_busy_process_passes_on_the_last_messages` | [It pauses nothing](bugs/busy-process-drops-last-messages.md), and has three times the clients |

One whole run shared the machine with six builds, at a load of up to 235, and 19 tests failed. About half were timeouts, which we did not trace. The short audit saw a stall of 24 s, also untraced.
`only_the_call_whose_write_was_refused` showed a real bug, which a build from before these changes has too, in 1 run of 8 on starved cores: a refused commit ends its process, by our reading if that process has sent any output during the transaction.

## Expected failures that rested on timing

CI refused a commit because an expected failure did not show its symptom on a slower machine. A model that wrote none of them then read each one on real processes, except those of `objects::chains`, `objects::work` and `objects::neighbours`.
Most doubtful ones also ran two to six times on four cores, beside three to six busy loops and three other tests. None failed there, before or after the changes, so the hazards below come from reading.

| Test | What it rested on | Now |
| --- | --- | --- |
| `a_put_after_half_a_deletion` | The deletion closed its bucket within 2 s | It waits until the deletion fails at its commit, which takes 15 s |
| `a_long_block_keeps_the_order` | An RPC reached its node within 1.5 s | The block lasts until a call has arrived, or for 15 s |
| `an_unawaited_fetch_behind_a_proxy` | The other client's handler ran within 0.5 s | That client leaves once its handler has made its call. The two passing tests of this kind gain too, since they could pass with nobody leaving |
| `work_that_waits_for_a_sockets_reply` | The hand-over began within 1 s of the deploy | The reply is sent once an idle neighbour runs the new code |
| `a_loop_that_yields_is_stopped_while` | The test's client never missed 2 s of the loop's CPU time | The loop also calls the other object itself |
| `a_node_of_0_3_that_wakes` | One look at `/ready`, just after the node woke | It looks for 15 s |
| `bytes_that_a_paused_run_had_sent` | One reading of `/proc/net/tcp`, which can skip a socket | It reads until it finds the socket |
| `silent_sockets_of_many_functions` | No memory came free before one more socket | It opens half as many again |

These keep a margin in place of a construction:

| Test | Margin |
| --- | --- |
| `an_unawaited_fetch_behind_a_proxy` | Its object is blocked for 8 s, and the fetch is dropped after about 1 s |
| `a_crowd_whose_work_only_waits` | It needs 128 requests within 25 s |
| `an_api_request_does_not_wait_behind` | It needs 40 of 80 answers ahead in one of 20 rounds, and saw 78 in the first |
| `a_large_write_on_a_narrow_link_stalls_no_other_object` | The link needs 22 s more by the clock, where 15 are allowed |
| `a_request_is_not_forwarded_to_a_node_that_has_just_been_cut` | The function's home stays the same from one request to the next, and the leader takes about 3 s to drain it |

The hook's test and `a_busy_process_passes_on_the_last_messages` have limits in seconds, so they are now timed tests.

## Tests that were weaker than in 0.4.0

| Test | Outcome |
| --- | --- |
| The Postgres fixture took plaintext | Restored for its usual user. The one test that compares with a direct connection has a second user |
| `faults::stale` had a milder fault | The old fault is back in a test of its own. The node then refuses requests, so that test reaches the cache through open sockets |
| Tests of an earlier release had 1,200 s | They have 480 s again, counted from when that release is built. The rest is for the build, which has the lowest priority |
| The crowd that fills two thirds of a region took any of 24 seeds | The search now begins at seed 2, so that seed always runs. One fixed seed would fail the suite whenever a change let it pass by luck |
| No node at all is expired among short stalls | Not restored, since the system doesn't keep that. A node that is first to stall for a lease looks like one that is paused for good, which the expected failure shows on purpose. The passing test excuses only those nodes |
| A new coordinator's case had to catch the broken variant | Not restored. It would see that flaw in about 1 seed of 300. It still runs on the product, and a case with one region's nodes must catch the flaw |

The same reader checked three later changes:

| Test | Verdict |
| --- | --- |
| `a_hibernation_hook_that_has_its_object_called_keeps_its_sockets` | Weaker: it took a cut after any number of runs up to ten. It demands ten again |
| `a_stranger_that_is_first_to_meet_a_copy` | As strict. The old case is the expected failure, and the passing one adds 40 timings and a return to the original |
| `toJSON` with one string | Weaker: the case for stubs from `ctx.exports` was dropped with its fix. `entrypointsToJsonWithAKey` now pins it. The case for an object's stub was already pinned |

## Three failures on overloaded cores

| Test | Cause | Repeats |
| --- | --- | --- |
| `a_drill_under_load` | At a load of 235 its leader heard one node of three and resigned, and its nodes were cut off before the drill began | One run beside five other tests and two busy loops on four cores passed |
| `an_older_log_bucket::in_a_restored_cluster` | Its log is gone, so this is inferred. A log whose shards are all lost is read 60 times, 0.5 s apart. The test waits 90 s for that, so it fails once a reading takes 1 s | Ten runs passed, up to eight at a time beside eight busy loops on four cores |
| `differential::objects` | Its 380 cases run at once, some pipe gigabytes, and each has 30 s | Its twin for one node failed on four shared cores, with 120 timeouts. Three more cases had lost what an object kept in memory between two calls. We infer that it was evicted, since the log has gaps of over 10 s |

None was changed. The last has eight cores of its own in the suite.

## Two tests that passed only with more cores

We ran both on four cores again, while builds kept the machine at a load of about 135. Neither gave a wrong answer, and neither is fixed.

`wall_clocks_jump_an_hour_each_way` failed one run of three, with a stall of 5.43 s for 5. The store refuses a node whose clock is an hour out, so each jump is a failover.
From the first refused put, the leader took 2.3 s to end the lease, and the log was sealed at 2.7 s. The heirs needed the other 2.7 s for their objects and the waiting calls. The same run's first requests, with no fault, took 2.3 s.
So the clock plays no part, and the limit leaves a starved heir too little time.

`shards_leave_each_region_whose_machines_are_cut_off_and_come_back` failed all three runs. One region's requests took 1.3, 1.8 and 12 s for 1, each time from the second in which another's cut healed.
In the worst run, the cut-off leader had 32 puts under way, which all met the store at the heal. Four of six healthy nodes were then late with their renewals, and a node that was joining again was expired.
That fits the earlier guess, that the one MinIO of all regions is swamped by the requests which the cut held. We did not measure its CPU in these runs.

## Second readings of the last changes

Models that had not written them read these.

| Test | Verdict |
| --- | --- |
| The tenfold spike | [As strict, with one small gap](bugs/goodput-sags-in-a-spike.md#the-cause). Its 80% and its p99 are still only expected at times |
| The scene for `anchor-stays` | As strict on the product. It no longer shows that the busy scene catches that flaw |
| The seven expected failures that rested on timing | As strict or stricter. The yielding loop now calls the other object itself, so it doesn't single out traffic from outside |
| The crowd's search of seeds 2 to 25 | Looser than 2a23c7f's one seed, and not restored |
| The job that keeps ordering | Looser: 50 unpaid orders, not 10, in proportion to payments of 2.5 s, not 0.5 |
| The desk's webhook | It left its filler orders unchecked, which is mended |

Nobody has read the change to `silent_sockets_of_many_functions`, or the second put's test, which gained a put and a wait of 10 ms.
Nor has anyone read the D1 test whose last answer is lost, which now drops the answer to a poll, since that is where an import's commit is told.
