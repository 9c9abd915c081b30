# Making the suite dependable

## The problem

CI refused five of eight submissions, mostly for one timed test that failed once, or an expected failure that didn't show. About 170 tests are timed.
If they alone explain that, each fails in 0.6% of runs, and passing 95% of runs needs 0.03%. So we changed the rig, and no test's limit, load, seed or cores.
[The earlier work](test-suite-time.md) made the lanes.

## Separate streams in the simulation

One sequence of random numbers served the faults, the clients, the scheduler and the product. A change that added one request gave every seed other faults.

| Option | Outcome |
| --- | --- |
| Four streams | Not enough. A fault rolls more or less often as it finds an owner or none, so the product would still shift the next fault |
| **A stream for each process, link and store client, and a fork for each fault, call and message** | Chosen. `more_requests_leave_a_seed_its_faults` checks it |
| Each number a hash of what it is for, such as a request's key | Not built. Keys hold random ids, and one more round trip moves all that follows it anyway |

So a seed now keeps its faults and its calls. It does not keep the order in which requests land, and a scenario with a thin margin can still tip over.
The plot's stream is the old sequence, and the others are seeded from the one roll that the scheduler used to take first. So each seed kept its cluster's shape and its kinds of fault. All else was redrawn, once.

That redraw failed one test, and it was [a bug in the product](bugs/needless-second-spread.md).

**The runs that had caught bugs** could not be kept as seeds: each had been redrawn many times since. Most have a test that plays the same story.

| Bug | Kept by |
| --- | --- |
| [A seal during a lease](bugs/sealed-during-its-lease.md) | `no_log_is_sealed_while_its_lease_runs` |
| [A drained log](bugs/drained-log-holds-up-old-copy.md) | `a_log_that_is_gone_is_not_waited_for_if_its_node_has_left_an_estate` |
| [A repeated slot](bugs/repeated-slot-hides-a-copy.md) | `a_copy_that_gets_a_second_put_of_the_last_slot_is_noticed` |
| [A flaky store](bugs/flaky-store-deposes-healthy-node.md) | `a_store_that_was_quick_may_lose_five` |
| Late alarms | `the_pause_between_offers_of_an_alarm_grows_with_its_lateness` |
| A 409 on a claim, and a paused owner's report of damage | We found no test. They showed in 4 seeds of 6,500 and of 16,000, so the suite's 800 seldom held one before, either |

**The broken variants.** Of the 47, the search caught 44 by seed 251 of its 5,000, and 40 by seed 42. Those in the scenarios' own files caught theirs by seed 13 of 500.
The other three were caught only by luck, and now have scenes. Those are one search each, on four threads of a busy machine.

| Variant | First catch among drawn faults | The scene | Seeds that catch it |
| --- | --- | --- | --- |
| `any-log-counts` | Seed 510 | Another node's sealer seals the shared logs of an owner that has lost the store | 11 of 16 |
| `no-second-mark` | Seed 940 | A cut-off owner writes over its seal, on a store that ignores conditions | 7 of 16 |
| `scribes-unsealed` | None in 12 minutes of CPU | An owner loses all but its scribes | 5 of 16 |

The last scene first caught nothing: the owner asked a peer for the map, and heard of its end before the seal.

The search for a hand-over that stalls for just over a second took 183 s of its 480 to reach seed 160, on one thread of a busy machine. A change that moved it to seed 450 would have failed the suite.
It now tries the same seeds on four threads.

## Two stages

nextest's priorities only order the tests' starts. The simulation's last tests, Clippy and the builds of earlier releases could still be running on the first lanes' cores.

| Option | Outcome |
| --- | --- |
| **Two runs of nextest, with all builds and linters joined between them** | Chosen |
| One run, whose lanes wait for the rest | The wait would count towards each test's timeout |
| Keeping some cores for the rest | The lanes fill all 32, and busy cores slow their neighbours |

The earlier releases are now built side by side, each with a third of the jobs. Each build ends in a long stretch on few cores, and three in a row would have held up the second stage.
The simulation's priority went from 19 to 14, so that five builds at 19 don't push its tests past their timeouts.

The lanes' locks moved from `target/` to the user's cache. A test used to wait for cores while it held the one turn to gather, which among checkouts would hold up tests on other cores.
It now lets go of everything, and then takes its cores in order.

**A trap.** The kernel shares CPU among sessions first. While one session's tests kept four cores busy, its own build at priority 19 got 2% of a core on the other 28, which other sessions were using.
A whole run has the machine to itself, so it doesn't meet this.

## The optimised program

Timed tests ran the product at `opt-level = 1`, which no user runs. A whole run now also builds the profile `timed`: the release's, with assertions and overflow checks.

| Option | Outcome |
| --- | --- |
| Optimise the dev profile | Every edit would pay for it, and the tests' own code too |
| **One more build, of the program alone, beside the first stage** | Chosen. A run of some tests doesn't make it |
| That build for ordinary tests too | They would have to wait for it |

It aborts on a panic, as a release does. A task that panicked unseen now ends its node, which is stricter.
It is also easier on the product: a limit that only unoptimised code misses no longer fails. The runtime's three timed tests run in their own process, and stay as they were.

By reading, no timed test's expected failure needs slow Rust. They wait on timers, a narrow link, MinIO's timeout, JavaScript or an earlier release.
The tenfold spike's clients must outrun a faster product, from the same six cores.

## Margins

`is_within` and `within` check a limit and record the result. They serve a trial's `Verdict`, and most limits of the other tests under `faults::`.
Not yet recorded: the audit's rules, which are in JavaScript, the tenfold spike, and the limits in `objects::{work, chains, neighbours, moves}`.

## Expected failures

We read those that had refused a submission, and looked for a race in each.

| Test | Finding | Change |
| --- | --- | --- |
| Forwarding at half of the budget | No race. Groups are whole there, so every function's home is the one node that has the tenant's objects. When that was the node that the test entered at, nothing was forwarded | It enters at the other, and must show the bug every time |
| The long polls | No race that we could find. A poll that comes late lifts the pause of alarms all the same. It misses only if none of 20 objects is on the node that drains | None |
| A put after half a deletion | It stopped the coordinator, and waited 15 s for the commit to fail | It holds the deletion at a pause point |

A new test uses the same point to put an object between a deletion's last look and its commit. Until then, 24 delays of up to 46 ms had to hit that by chance.
These still keep a margin in place of a construction: `an_unawaited_fetch_behind_a_proxy`, whose race is inside workerd, and `a_request_is_not_forwarded_to_a_node_that_has_just_been_cut`, whose race is with a decision of the leader, which can't wait.

The forwarding's test and the new one passed 30 runs of 30 on a busy machine.

## The tests of a change

A table maps folders to modules of tests on clusters. Coverage would be exact, but every such test starts the whole program, and so covers most crates.
For a change to R2, its 17 tests on clusters took 48 s on four busy cores, with the build done. We did not time the larger rows, such as that of `crates/objects`.

## Not measured

- A whole run. Its steps were rehearsed on five tests, with the profile `timed` at `opt-level = 0` and no Clippy. We expect it to be 2 to 4 minutes longer, for one more build and the wait between the stages.
- How often each variant is caught, but for the three new scenes. The first catch is one sample. The thinnest left are `hearsay-goes-free` (251), `earlier-put` (178) and `roster-counts-unsaved` (136).
- How often `a_crowd_that_comes_in_a_second_has_its_nodes_within_two` would miss on other seeds. It wants a width of 80 nodes, and one seed of nine has 75. Its smallest crowd takes 1.95 s of 2.
