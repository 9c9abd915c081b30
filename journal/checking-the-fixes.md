# Checking the fixes that followed 2a23c7f

## Records

Model testers who had written none of the code recorded clients' calls under faults, and checked them with 120 rules that name 100 promises. The machine's load was 35 to 190, so times are rough.

| Build | Calls | Faults | Lost writes; stale reads from a node | Payments cut in calm and planned moves |
| --- | --- | --- | --- | --- |
| 2a23c7f, with Hyperdrive, mail and jurisdictions | 443,479 | 60 | 0; 0 | Not counted |
| 2a23c7f, as a control | 47,302 | 8 | 0; 0 | 3 of 990 |
| a35bf49 | 189,201 | 45 | 0; 0 | 0 of 917 |
| 3f226f8, with two rolls from 2a23c7f | 160,888 | 39 | 0; 0 | 0 of 4,381 |
| An early build of the fixes to stores | 381,373 | 62 | 0; 0 | Not noted |
| A late one | 57,454 | 12 | 0; 0 | Not noted |
| c9ea074, with scribes, rolls, Postgres, mail, jurisdictions and shifted clocks | 600,010 | 94 | 0; 0 | 0 of 2,373 |
| 01e46dc | 159,565 | 20 | 0; 0 | 0 of 964 |
| aac40b5 | 183,968 | 22 | 0; 0 | No breach of any rule |
| c5f61f0, with imports, reverts, renames, rollbacks and a restore | 264,373 | 68 | 0; 0 | 0 of 455 in the ticket shop |
| c5f61f0, a roll from 2a23c7f on 13 nodes with scribes | 74,273 | 22 | 0; not noted | Not noted |
| 1e209e4, the same roll at a lighter load | 127,055 | 20 | Not noted | Not noted |
| 1e209e4 | 156,690 | 41 | 0; 0 | 12, all while the machine had no memory left |
| a87a12b, with the last fix | 170,659 | 45 | 0; 0 | 0 of 523 |

a35bf49 and 3f226f8 had 36 breaches of other rules. Two were D1 calls that nodes of 2a23c7f cut in a roll, along with three unjudged payments. One was an allowed 502, and the rest were slow answers, of up to about 15 s in that roll.
Those runs had no scribes, full disks or wrong clocks.

On c9ea074 the checker had 144 rules for 104 promises, and caught 121 of 122 forgeries; the last had no call to forge. It counted 1,646 breaches, at a load of 90 to 215:

| Breaches | Of what | The tester's reading |
| --- | --- | --- |
| 996 | Limits of 1 to 15 s, by up to 24.5 s | Probably starved cores. **Not repeated on idle ones** |
| 491 | A region's independence, in one swap of another's bucket | Stalls of up to 9 s. A lighter run had none |
| 150 | Mail | All through nodes of 2a23c7f, whose bug is known |
| 9 | Others | The harness, or documented behaviour |

01e46dc had 14 breaches, all of limits on time, at a load of 110 to 148. aac40b5, at a lower load, had none.

On c5f61f0 the checker covered 110 promises. It counted 1,180 breaches, nearly all of limits on time, and 1,028 of them in one roll that shared four cores with a second cluster. A lighter repeat with that run's two worst faults had none.
Its one find was [a slow return after a pause of the store](bugs/slow-return-after-a-store-pause.md). As a control, everything was restarted on an old copy with empty disks, which gave 5,288 breaches, lost writes among them.
The roll with scribes had 493 breaches at a load near 90. Seven were not about time, and **were not traced**: three stale KV reads, three Workflows that did not end as expected, and a failed cache delete.
On 1e209e4 at a lighter load none of those recurred. That run had 223 breaches, most of them of limits on time. Eight came from one answer of `status`, in which a leader that had just woken gave its old map.

Two of the six runs on 1e209e4 fell in five minutes when our builds had taken all of the machine's memory, at a load of up to 340. They had 4,304 breaches: stalls of up to 133 s, failed calls, closed sockets, repeated cron runs, and 12 cut payments, four of them with no line in the log. No write was lost and no read was stale.
The other four had five breaches in 93,365 calls, all stalls of about 2 s when two nodes drained at once.

The last record, on a87a12b, checked 109 promises at a load of 14 to 100. It had the on-sale through a killed node, a drain and a deploy, and a roll from 2a23c7f. It had 17 breaches:

| Breaches | Of what | The tester's reading |
| --- | --- | --- |
| 10 | Stateless requests got 503 as the store was swapped for a young copy | Like the known issue with an empty store. It came again in one swap of three at a load of 20, and is not traced |
| 5 | A drain stalled objects for up to 4.9 s | At a load of 98. Three drains at a load of 10 took 0.3 to 0.7 s |
| 2 | A forwarded request got 502 when its node was lost | Allowed |

That tester also read the checker. Its limits on time have slack, such as 1.3 s for 1 and 16.5 for 15. Its payments last only seconds, it can't see alarms that overlap on two nodes, and a promise counts as checked if one clause of it is.

## The testers' cases

All 259 were run on a debug build of c9ea074, three at a time on three busy cores. 225 held, 16 failed and 18 could not tell.

| Cases | Why |
| --- | --- |
| `closed-socket-cuts-pending-save` | [A bug that we had taken for fixed](bugs/close-behind-a-message-is-not-seen.md). It now holds |
| `d1-scan-restarts-restore` | [Fixed since](bugs/d1-scan-restarts-restore.md). It now holds |
| `waituntil-crowd-kills-process`, `shared-inner-step-runs-twice`, `inner-rollback-stops-all`, `lost-store-server-stalls-cluster` | Open bugs |
| `accept-loss-does-nothing` | It gives neither `--backup` nor `--no-backup`, so the command refuses to serve objects empty |
| `unawaited-call-never-arrives` | The cluster delivers 20 RPCs that stock workerd drops, and the case wants the same count |
| `many-rooms-killed-at-deploy` | 2,740 of 6,000 sockets closed with 1012, and 2,957 on a quiet machine. That deploy reached its 30 s. The case asks for a release build, and on one of c5f61f0 none closed, in one run |
| The rest | Most expect a tenant's objects on every node, or an older layout. We did not trace each |

## What the fixes broke

Four other testers each read some of the fixes for half an hour, and ran the same scripts on 2a23c7f. With the records' tester they found 18 regressions, half of them in the new hand-over.
The question that paid was "what worked before, and now doesn't?" The suite then found [a hang](bugs/deposed-in-a-move-spins.md) that none of them had.
Four testers of the fixes up to aac40b5 found 14 more, five of them in [the pause of alarms](bugs/alarms-stall-a-move.md). Most were fixed, two fixes were taken back, and the rest are known issues.
Later testers found about a dozen more, three of them in the pacing of crowds, which was taken back. Four others were found by reading alone, while the machine was kept quiet, and each then showed on its first run.

A run of the suite at a load of 170 gave us little: at least 16 tests failed, of which we traced four to a fault in the code or the test. Two that timed out twice took 15 s on both builds once they had a core.
In a later run beside builds, two tests of moves stalled for 1.1 s, where 1 s is allowed. On idle cores one stalled for 0.45 to 0.60 s in six runs, against 0.51 to 0.59 s for 2a23c7f, and the other for 0.34 s. We changed neither.

## What the fixes cost the main job

2a23c7f and 01e46dc took turns, three times each, on an idle machine of 32 AMD EPYC cores with MinIO in memory. The second reads each put back, and notes its last slot on disk.
The command was `cargo xtask bench many-tenants --no-peer --rounds 1 --rate 3300 --seconds 20`. No request gave up. The peak was not measured.

| At 3,300 requests a second | 2a23c7f | 01e46dc |
| --- | --- | --- |
| Write p50, ms | 11.6; 11.0; 10.6 | 12.2; 11.9; 12.3 |
| Write p99, ms | 31.7; 26.6; 26.1 | 33.8; 53.8; 57.3 |
| Read p99, ms | 14.6; 13.6; 12.7 | 15.1; 18.9; 26.9 |
| CPU a request in the node, µs | 832; 813; 818 | 867; 861; 887 |

So a write takes about 1 ms longer, and the node 6% more CPU. Its p99 doubled in two runs of three, which we did not trace.
