# A save in one round trip

## The problem

On 100 machines the typical write took 61 ms, and half of that was its save: 5.3 ms to the scribe and back, 5.6 for the scribe's tick, 7.0 for the put, and 11.9 for
[the look and the read-back](swapped-stores.md) after it. On one machine, with twelve nodes:

| Store | 6313473 |
| --- | --- |
| S3 Standard's delays, off Amazon, at 1,200 requests a second | Write p50/p99 73/122 ms. The check doubled a save. Under half of the puts had the listing that was meant to hide it |
| An erasure-coded MinIO, at 600 to 900 | A collapse in two runs of three. Listings rose from none to 150 a second, and a save from 40 to 640 ms |

## What can prove a put

Nothing in a put's answer says which store gave it. So either the server keeps an order, or one answer is about two keys.

| Way | Verdict |
| --- | --- |
| The look and the read-back behind the put, on its connection, without waiting | Not built. MinIO answered 600 such triples rightly, in 2.5 ms against 3.1 in turn and 1.2 for the put. But it saves only distance, and on Standard's delays the three would still take 26 + 15 + 15 ms. A plain Node proxy let 64 of 200 gets overtake their put, which the client can't always see. So it would weaken the check, or add an assumption |
| The look and the read-back side by side, after the put | Unsafe. One visit can take the put and the read-back, and be gone for the look |
| One look for many puts | The look must be on each put's connection |
| Confirm once the owner and both scribes have the batch in memory, and check afterwards | A swap with a loss of power loses the write |
| A listing for each put, where looks take 5 ms or more | What 6313473 did. A store that is only busy passes for a far one, and then gets up to two listings for each put and each copy |
| **One listing for all slots in flight, at every distance** | Chosen |

What MinIO of 2025-01 spends, in ms of CPU, one request at a time on a busy machine:

| | Put | Get | Delete | Listing the last 3 of 100 | Of 1,000 |
| --- | --- | --- | --- | --- | --- |
| In memory | 1.2 | 1.9 | 1.3 | 1.2 | 1.6 |
| Erasure-coded, on four folders | 3.1 to 4.3 | 1.3 | 2.2 | 1.9 | 4.5 |

So a short listing costs about what the two gets do. A delimiter, or a prefix that matches only ten slots, changed nothing.

On a store whose time is its own work, a put takes effect just before its answer, and a listing can't overlap it. There the save is a put and a listing, which is two requests in turn where there were three.
A body, a pack and a log's first slot after 2 s of rest still take three. They have no recent neighbour that an old copy lacks.

## How it could break each invariant

This was worked out before the code was written.

| Invariant | Way | Answer |
| --- | --- | --- |
| The gate | A listing is the wrong store's | It must show a slot under 2 s old that only one store was sent, and the highest that is saved. Flaw `no-landmark` |
| | A copy is made while slot 8 is on its way. It has 7 and gets 9, and 8 is confirmed in the original | A listing proves only an unbroken run. 6313473 asked for no such thing |
| | A shared listing is older than a slot that it shows, so its landmarks are too | It counts only for the slots that had been sent before it |
| | A listing shows a file that the store has not yet made durable | The put's answer is still needed |
| | On a near store every look read the objections, and asked for an anchor that had just been heard of. Listings did neither | Both are now done beside the listing. A far store, where a busy log read no objections, reads them every 2 s |
| The fence | A listing shows a seal, and it is taken for our slot | Its length differs, and the put was refused |
| | A trim that takes seconds is broken off, or overtaken by a seal | Deletes already landed in any order and at any time |
| No stale output | A scribe or a listing that is quicker lets output go sooner | The gate's conditions are unchanged |
| Absence is no evidence | A listing is blank, late or fails | The look and the read-back follow, on the put's connection |
| One process, at most once, saved records | None: no grant, call or format changes | |
| Progress | A slow store gets more requests | Puts and listings each keep a distance that grows with their time. A test runs five speeds |
| | A store whose listings are slow becomes slower than before | A listing that takes over two puts' time counts as failed, and then as few as one slot in 64 has one |

The writer's safety is now in two files with no clock and no store: `prefix.rs` says which slots are saved, and `sight.rs` what a listing proves. Hedging is in `resolve.rs`, and timing in `pace.rs` and `lookout.rs`.
`resolve.rs` still holds one rule of safety, that a slot which was sent twice is no landmark.

## Reads

A read waits for what its process has [heard of](one-put.md). A process has one isolate, so that is just what the read can have heard of, and we changed nothing.
