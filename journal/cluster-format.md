# One format number for the cluster

## The problem

Release 0.3.0 had three tests for a process's age: a flag in the request to join, the text of its version, and fields that were absent. A model's review of the
design counted 39 files that mentioned 0.2.1. Two faults came of that. A binding deployed in mid-roll was accepted, and its function then failed on old nodes. And standbys of
0.2.1 left no trace, so a leader that took over waited ten minutes before it allowed scribes and the groups past 512. Tenants created meanwhile shared 480 groups for good.

The tests hid all of it: the one that ran upgraded a build to itself, and the three that needed the old program were ignored.

## The design

A release rolls only from the one before. Nodes say in each renewal the highest format that they read, and standbys in each report. One that says nothing is of 0.3.0.
Every admitted process reads format 2, so a leader moves to that at once, which ends the wait for scribes. Format 3 comes a minute after the last older process was heard.

| When to raise | Verdict |
| --- | --- |
| As soon as every process in sight can | The last old process ends the way back the moment that it stops, before its replacement has shown that it works. A pause of 4 s does the same |
| When the roster in the bucket lists no older process | It rests on a listing, and a machine that is gone for good would hold the format until an operator forgot it by hand |
| On an operator's command | It is easily never given, and fixes that need the format then stay off |
| **After a quiet time, which is a setting** | Chosen. A minute covers a pause or a restart, and not a slow reboot: that process is refused and says why. A longer setting, or one old standby, keeps the way back open |

Each leader counts the time afresh, so nothing about older processes is stored. A leader that keeps changing delays only new features.

**The map can't say what nodes read.** A leader of 0.3.0 drops the field from a request to join, and nodes are upgraded first. So it is in renewals too.

**An old standby can't be made to stop.** It ignores the leader's answer, and on winning a term it keeps it for a minute while it fails to read the state. Refusing it in
the peers' greeting would have had it log that its bucket may be a copy. Instead a claim says what its candidate reads, and a standby that finds a higher number in
`control/format` claims the next term at once. Any takeover is safe, so that file need only be a hint.

## What could not be deleted

The review listed some code as 0.2.1's that 0.3.0 turned out to need from its peers. It can go once a release no longer rolls from 0.3.0:

- The greeting's `upgrade_left`, `Node::knows_scribes`, `ScribeReport::wants_scribes` and the empty field of a queue's `Renew`. 0.3.0 refuses the message or the node without them.
- Two tables that queues and schedules create outside their schema's steps. As steps they would keep a node of 0.3.0 from opening an object that moved back to it.

Weights for nodes that measure nothing stay too, since the simulation's nodes are such.

## What a model tester found in mixed clusters

It rolled real processes under recorded load, in the wrong order, half-way and back, and with old processes paused or cut off while the format rose. No write was lost, and no answer was stale or from old code.

- **An old node that wakes after the raise says that it is ready,** and answers 503 for good: its bucket is a witness, so it has one, and readiness never asked whether it could follow the state.
  This release's nodes now ask. One of 0.3.0 can't be told. Peers could refuse its pings, but those don't say who sends them, and a node that is alone in its region pings nobody.
- **Marks piled up in mid-roll,** 42 after 40 deploys, because vouchers had replaced the code that pruned them.
- **Two placement cases had been cut from 600 tenants to 480.** The old bounds were wrong for 600 groups on 300 nodes. Each node gets exactly two, not one or two. When 60 join, 60 moves give the most even
  spread that whole groups allow, which is 0.6 of a share of 1⅔ where the test asked for 0.7. Any further move only swaps a node with two for one with one. Both cases are back, with exact values.

## Tests

The tests build 0.3.0 from history, in their own profile. That took 34 minutes of CPU on a machine of 32 cores with a load near 100. An unoptimised 0.2.1 built in about a third of the time,
but such a program is no fair subject for a limit of 1 s under load.

Golden buckets have a trap: a queue's messages expire after four days, so the test would have begun to fail in the week after it was written. The cluster that
opens one has its clock set back to a minute after the bucket was made.
