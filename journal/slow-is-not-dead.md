# Slow is not dead

## The problem

On 277 machines at 94% CPU, with the control bucket's store full, 159 healthy nodes were expired in 40 s (scale.md). Each expiry made
heirs start processes, which made them later still. Yet one dead node must move in 5 s, and a cut-off region in 15 s.

## Finding the cause

`testing/sim/tests/saturation.rs` gives 60 nodes one ill at a time for 40 s. Every node lives throughout. These are the nodes expired,
for each of four seeds. The middle column is 2ab30f2 with one rule switched off: that a node with no answer for 0.8 s stops renewing.

| Ill | 2ab30f2 | Without that rule | Now |
| --- | --- | --- | --- |
| The control store takes 0.5 to 4 s | 0, 0, 0, 0 | 0, 0, 0, 0 | 0 |
| It takes 1 to 8 s, and the leader dies | 0, 0, 0, 1 | 0, 0, 0, 0 | 0 |
| Messages are up to 2 s late each way | 43, 46, 46, 47 | 20, 19, 19, 20 | 0 |
| Nodes stall for up to 4 s | 45, 45, 46, 45 | 50, 49, 48, 52 | 0 |
| The slow store, with messages up to 1 s late and stalls of up to 3 s | 20, 31, 32, 25 | 8, 11, 8, 14 | 0 |

So the slow store alone does nothing: a hello is answered without it. Late nodes are the cause, and the rule doubles or triples the
toll, since it adds a whole slow round trip to each gap. It was worse than it looked, because an answer over 3 s late was thrown away,
so such a node never renewed again. But taking the rule out leaves a third of the fleet expired. The fault in the design was that the
leader judged each node alone, and so could not see that fifty at once are a different event from one.

Reading the code showed three more ways for slowness to become work, which the table doesn't separate: heirs started processes for
any node 1.2 s late, a put 2 s late had its node dismissed, and three missed pings had it emptied.

We can't say which of these struck on the 277 machines, as we have not had so many again.

## Options

| Way | Verdict |
| --- | --- |
| A longer lease | Misses 5 s for everyone |
| A limit on expiries a second | A region's hundred nodes must go at once, and any limit that allows it allows the 159. A low one still bleeds healthy nodes at that rate |
| A timeout for each node from its own past gaps | The first long gap is the one that kills, and each node must survive its own |
| Renew from a thread and a connection of their own | A node whose runtime is wedged, say on a hung disk, would keep its lease and release nothing. It also does nothing for a slow network |
| **One patience for the fleet: 3.2 s, or 7 s while many nodes are in trouble** | Chosen |

Only the last was built. A slow node gets a word in within 7 s and a dead one never does, so the two cases part by themselves, with no
rate to tune. The count has to be higher than three, because an owner and two heirs may die in a row and must all move in 15 s. In a
small cluster that is most of the fleet, so a node that was late and came back counts twice: it proves that silence here is not death.
We began with 8 s. A region that died with its leader then took 12.4 s in the simulation, before any process starts; 7 s gives 11.5.

The price is that a node which really dies in a strained fleet takes 7 s to be expired.

## Seven seconds was not the end of it

By accident we ran 1,000 members in one process on a machine with a load average of 200, in the middle of a rebalance. They fell silent
for over 7 s, and there were 969 expiries in 40 s. We had only moved the cliff. In the simulation, stalls of up to 10 s still cost 53
and 50 nodes of 60, and messages up to 4 s late cost 10 and 8.

What tells that from a lost region is that nodes keep *coming back* from silences for which they could have been expired. A lost region
has no returns. So while returns go on and many are silent, the wait is 30 s. Those two ills now cost 3 and 4 nodes, and none. The few
are lost at the onset, before anyone has had time to return. Run again on a machine with a load average of 85 to 130, the
1,000 members were strained for minutes and lost one lease, though without the rebalance. A longer wait still has a limit, so that the dead are buried in the end.

## Thirty seconds broke the promise

The promise allows 15 s, and a node that really died in a swamped fleet waited 30. The simulation now kills an owner a third of the way
through each ill, and times its burial: from its death until some node sees that it has heirs. These are ranges over 24 seeds.

| Wait while nodes keep coming back | Burial, stalls up to 6 s | Burial, stalls up to 10 s | Burial, messages up to 4 s late | Live nodes lost of 60: stalls up to 10 s | Up to 20 s |
| --- | --- | --- | --- | --- | --- |
| 30 s, if many are silent (0.2.0) | 4–21 s | 11–46 s | 6–17 s | 1–6 | 3–23, median 4 |
| A flat 11 s (0c45df2) | 6–11 s | 7–11 s, once 16 | 10–17 s | 0–2 | 7–49, median 31 |
| The longest recent return plus 2 s, and at least 9 s | 4–10 s | 9–13 s, twice 16 | 8–14 s | 0–5 | 1–42, median 14 |
| **The same, and at least 11 s** | 6–12 s | 9–13 s, once 16 | 10–17 s | 0–2 | 1–24, median 8 |

A flat limit keeps the promise on paper and loses half the fleet once live nodes are silent for longer, which is the collapse that we began
with. The chosen rule lets the living set the limit. At the onset of an overload the returns grow longer just ahead of the silences, so
any number of slow nodes are spared, and any number of dead ones go 2 s after the slowest has spoken. It passes 15 s only where live nodes are
themselves silent for over 9 s, and then no verdict could serve their objects in time.

The late messages' column includes up to 4 s in which the dead node's last renewal was still on its way. It is worse than before, because the
wait no longer needs many nodes to be silent at once. We dropped that condition when a live node that stalled twice in a row was expired
at 7 s, in 2 seeds of 24 with stalls of up to 4 s.

Wrong guesses. We blamed that column on nodes that stop renewing while they hear nothing, and began to design a new message for them.
But the flat rule gave the very same times, so no return had been over 9 s. And remembering the longest return for 30 s, not 6, saved no nodes.

## Each new leader began to count again

The audit then killed one node of four while two others paused for 4 s at a time. With three silent, each leader resigned, and its successor gave the
dead node its whole time afresh: 15.2 s in that run, and without end in principle. The two burials of 16 s above were probably the same.

Entries now carry each late node's silence, and a successor counts on from there. It still waits out a whole lease from its own start, so safety rests on
nothing new. That alone was not enough: with pauses of 4 s, three resignations in a row kept the verdict from ever falling late enough in a term, even
when no successor could resign in its first 3.5 s. So a successor now keeps its predecessor's doubt, and doesn't resign, for as long as the fleet is strained.

With stalls of up to 10 s every burial of the 24 is now within 12.6 s. The price is paid where live nodes stall for up to 20 s: 5–29 of 60 are lost,
with a median of 14 for 8. Two limits in `saturation.rs` hold for its two seeds and not for all 24: a third of the fleet there, and a tenth with late messages (7 in one seed).

With that fixed, the same fault still cost one object 15.2 s in the next audit. The verdict came at 11.3 s as designed, and the heirs were the nodes that kept
pausing. But the 11 s were there only for a node that stalls twice in a row, and with pauses of 4 s that takes 9. So the wait is now twice the longest return,
between 7 and 11 s. Over the 24 seeds, burial with late messages fell from 12–16 s to 11–14 s, and the median of live nodes lost there rose from 2 to 3. The rest hardly moved.

## Two nodes are not a fleet

The same fault later stalled calls between objects for 16.5 s, once in 14 tries on an overbooked machine. We left it, believing that to expire nodes which keep
coming back is to invite the cascade. Confining the audit's whole rig to a few cores reproduced it at will, and the record showed no blocked call, only a queue: 1,400 calls
waited for nodes that ran for 15% of the time, and a call through two objects joined the queue twice. No tuning of the gaps could mend that.

The real fault was larger than the finding. A node that has come back counts twice, so **two** such nodes made any fleet of under 100 look strained, for as long as
they went on. In the simulation they still owned objects after 25 s in 24 of 24 seeds with 4 nodes, and in 19 with 8.

| Option | Verdict |
| --- | --- |
| Add up a node's silences | On paper it fails: by the time they add up, the third node has died and the leader resigns |
| Ask them to hand over | A release has to fit into their gaps |
| Let a node say whether it was frozen or starved | It would be the node's word, and its objects suffer the same either way |
| **Trouble that has stayed with three nodes or fewer for 4 s, and with no more than half, is theirs** | Chosen. Only this was built |

They then rejoin and pause again, which with one death is three silent nodes of four. So they come back on probation: for 10 s they get no shards that another could
take, and their silence counts for nothing. Over 24 seeds the steady nodes now own every object after 5.7–6.2 s, or 10.4–10.9 s with the death.

The audit's fault ran three times on each of these, in release builds, with the store and the recorder on the same cores. The figures are the longest stalls.

| Cores for everything | 3ad1ac4 | 1daa9f4 |
| --- | --- | --- |
| 8 | 8.3, 11.0, 11.2 s | 3.6, 3.6, 3.6 s |
| 4 | 14.1, 11.5, 15.9 s | 7.1, 4.8, 6.4 s |
| 3 | 15.9, 16.1, 17.2 s | 11.0, 11.2, 11.9 s |
| 2 | 18.8, 25.6, 19.7 s | 12.9 s, and one of 18.8 s that spans the other two |

On two cores it still breaches, and one call failed as retryable in calm. There the longest stall began between faults, with every node running.

The audit then broke that with pauses of 2.4 s, which never let a lease run out: 16 to 32 s in four rounds of four, while the balancer moved shards from one
stuttering node to the other. So each lease now has an *absence*, which grows by every silence of over 1.2 s and shrinks by the time between. Any absence makes a node the last
choice for shards, unless the fleet is strained, and 5 s of it has the node dismissed if the trouble is confined. In the simulation, two such nodes of 4 or 8 lose their objects for good
within 10.5 s, or 14.7 s if their gaps are only 0.1 s. With a death as well, three of four are in trouble, and in 22 seeds of 24 the two keep their shards. We left that: it is what an overloaded
fleet looks like, and one node would have to take everything.

The price is paid by small fleets in which every node stalls. With 60 nodes, only the figures for messages up to 4 s late changed: 0 to 8 live nodes were lost, where it was 2 to 8.
These are live nodes expired in 192 seeds, before either change and after both:

| | 4 nodes: before | After | 8 nodes: before | After |
| --- | --- | --- | --- | --- |
| Each stalls for up to 4 s at a time, for 40 s | 246 | 292 | 112 | 178 |
| Messages up to 2 s late, and a slow control store | 2 | 7 | 0 | 0 |

## One judgement in place of the rules

By 0.2.1 the sections above had become three states of the fleet (strained, swamped, confined), a probation, a waiting time for sidelined nodes and a quarantine for disks. Each had been added for one finding.
They left gaps (partial-cuts.md), and two limits in `saturation.rs` held only on its two seeds. da8fbaa replaced them with one verdict (avoid, drain, seal), one patience and one hold-off.

The patience is one rule: while more than a few nodes are in trouble, wait longer than the slowest that came back. "A few" is at most half of the fleet, which does
what "confined" did. The shortest such wait fell from 7 s to 5 s, because a cut must now mend in 8 s. These are live nodes lost of 60, over 24 seeds. The first two rows were not committed.

| Rule | Stalls up to 10 s (limit 6) | Messages up to 4 s late (6) | Stalls up to 20 s (20) |
| --- | --- | --- | --- |
| Twice the longest return, from 5 to 10.6 s, or 2 s more than it | 0–5 | 0–8 | 11–43 |
| When most nodes are late, the fourth longest *open* silence counts as a return | 0–5 | 2–8 | 6–22 |
| The wait is 5 s plus the longest return. When most nodes are late, a stalled log seals nobody (da8fbaa) | 0–3 | 0–1 | 5–20 |
| A wait that would break the promise anyway is 30 s (5de0e75) | 0–1 | 0 | 2–15 |
| Open silences count only as far as they follow on from the returns with no gap of 2 s (b2df04c) | 0–1 | 0 | 2–15 |
| **The same, without the jump to 30 s** | 0–1 | 0 | 3–17 |

Printing the reason for each loss found the third row's changes in one run. We had taken the losses under late messages for silences. They were stalled logs:
a put is a round trip, so it is twice as late as a renewal, and no heir's would have been quicker. With long stalls, many were lost in the first seconds, when the only returns were
short and doubling them gave less than the floor. The rest are lost while the overload grows, and the margin can't be wider: a dead node among stalls of 10 s has heirs after up to 12.9 s.

Counting the fourth longest open silence was wrong by itself: five dead nodes in an overloaded fleet kept each other waiting for 30 s. Ignoring open silences lost 11–42 nodes again, and counting
the longest few too let one slow node delay a dead one's heirs to 13.9 s.

The jump to 30 s was taken out again. It spared about two live nodes in the worst seed, which no limit asked for, and where most nodes pause for 14 s it made a dead node's
objects wait 30 s in place of 16.

The wait passes 10.6 s only while most nodes are late and keep coming back. So the promise's two exceptions, for long silences and for many pausing nodes, are now one assumption that it
always made: that other nodes have time to spare. With all nodes but one pausing in step, for 2.4 to 20 s at a time, the longest stall was 7.0 s.

The hold-off doubles because a fault may vanish with the load: a node that crashed was refilled 2 s after each return. It is kept by name in the leader's memory, so a new leader forgives
everyone. We accepted that rather than add to the stored state. The disk's own quarantine remembered relapses for an hour and this does for two minutes, so that a run of unrelated faults doesn't
leave a small cluster's shards on one node.

## Limits that held only on their seeds, again

Two tests of `saturation.rs` failed after changes that had nothing to do with health, with 25 nodes lost against 20 and a burial of 14.0 s against 13.2. Any change redraws the
simulation, so we traced those seeds and measured on more.

| Cause | Change |
| --- | --- |
| At the onset nobody has come back yet, so eleven nodes that fell silent one after another were taken for a rack | While more than three have only just fallen silent, the wait is 10.6 s |
| One node stalled twice in a row, and its return of 12 s kept a dead node waiting for 14 | One return alone counts for 10.6 s at most |
| The slowest are sealed, and so never seen to come back. The wait stuck at 17 s among stalls of 20 | Past 10.6 s, each second of the longest return counts twice |

With the first two alone, stalls of up to 20 s cost 2 to 26 nodes of 60 over 72 seeds, which was worse than before. With all three (e2660a8) they cost 1 to 13 over 48, and the longest burial among
stalls of 10 s is 13.0 s. The price is paid where most nodes pause for 14 s: a dead node's objects then wait 19.4 s in place of 16.

## Two smaller changes

Both came from reading the code. A new leader now tells the nodes of itself, where before the whole fleet polled the
store that was already slow. And when a region's cut healed, the leader's probe of its bucket could arrive before its nodes' renewals,
which expired them all. They now get their time afresh.

## A node with nothing to save

A node rejoined, was given 256 shards, and lost its store half a second later, before it had read them. No object could open, so it had no commit, its
log never stalled, and the leader gave it 256 more. Calls stalled for the whole 6 s of the fault. We could have added a symptom for failed reads. But the
leader already knows how to judge a stalled log against the bucket's health, so an open or a restore that takes over 0.5 s now writes an empty slot.
A node that can't even load a function's code is not caught this way.

## On real processes

`faults::saturation` keeps eight nodes flat out on two cores, and delays the leader's puts by up to 2 s. One run of each:

| | Expiries in 20 s |
| --- | --- |
| 2ab30f2 | 0 |
| 2ab30f2, with the links to the leader up to 2 s late each way | 7 |
| Now, with those links | 0 |

Busy processors alone did not make renewals late here, which is another reason that they got no thread of their own. On the 277 machines,
packets went through tunnels that shared the nodes' cores, so late messages are the likely cause there.

Our first version of this test proved nothing. It had two coordinators and slowed every control request, the leader resigned at once, and
its successor took 17 s to start. With no leader, the old code expired nobody.

## Nodes that only surface

A return used to start a node's wait afresh, however brief it was. [Silences are now added up](bugs/nodes-that-only-surface.md) while a third of the fleet is steady.

## Other signs than silence

Every rule above reads one thing, the time since a renewal, and each of the last open cases had two states that look alike by it. So we added evidence, not rules: [peers' pings](bugs/lossy-leader-deposes-nodes.md) tell a bad link from a dead node,
[a connection to its port](bugs/saturation-limits.md) tells a slow node from a dead one, and a node [counts its own pauses](bugs/nodes-that-only-surface.md). Safety still rests on none of them.

These changes redrew the simulation, and a hand-over that loses its leader then stalled for 1.06 s against a limit of 1, as it did in 8 seeds of 240. The owner slept before it told the new leader of its release, since it had already heard the
announcement that ends that sleep, and a standby went on reading the log after it had seen a resignation. Without both, it is 4 seeds of 480, and the worst is still 1.06 s.
