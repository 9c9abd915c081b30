# One put for a write through two objects

## The problem

A hold goes from the buyer to a cart, which asks the seat map and then records its answer. The seat map's answer waited for its put, and the cart's for
another. In a busy process the cart's *call* waited too, for whatever its neighbours had committed. With 20 ms added to each store request, puts were nine tenths of a write's time.

## The rule

Output that goes to a process of objects on the same node need not wait for the bucket. It waits until the commits before it have their place in the log.
The receiving process then *hears* of that place, and from then on all its output waits until that is saved. See `storage/src/node/joint.rs`.

It rests on one fact: a node's batches are confirmed, and inherited, only as a prefix. What the hearer commits comes later in the log, so it can't count alone.
Nothing in that is about processes, so it holds between two functions of a tenant too, and for calls, answers, errors, streams and sockets alike.

Nothing goes ahead while the node has no lease, a put is failing, or over 2 MiB is unsaved. The hearer's neighbours would wait too long.

The seat map's commit would still take a put of its own, and the cart's would follow it a quarter of a put later. So a batch of commits is now sent when something
waits for it, or after 5 ms.

## How it could break each invariant

| Invariant | Way | Answer |
| --- | --- | --- |
| The gate | The hearer writes nothing, and answers, throws, fetches, sends on a socket or writes to a binding | All of those wait for what it heard. Flaw `hearer-goes-free` |
| | It tells a third object, which answers | What a process has heard is passed on with its own commits. Flaw `hearsay-goes-free` |
| | It keeps the answer in a variable of the module, and a neighbour, an alarm or an entrypoint tells | The whole process hears |
| | Its objects leave, and work that remains in the process then needs no gate | Not while it has heard of something unsaved |
| | The teller's turn is lost: by `ctx.abort()`, a crash, a commit that storage refuses, or a cut | Nothing goes ahead of that. The commit is whole and queued first, and then outlives its process |
| | The teller is reset, moves or is released afterwards | A queued commit is saved all the same, and a release follows it in the log |
| | The hearer is reset or moves | Its memory goes. Its commits and its release follow the teller's commit |
| | An heir gets the hearer's commit without the teller's | The log is sealed and folded once, for all heirs |
| | Scribes save a later batch and miss an earlier one | Receipts count only in order, and a settler stops at the gap |
| | A call goes ahead, and its callee turns out to be on another node | It then waits for the bucket |
| | The node has rejoined, and the two processes write to different logs | A process can hear only of its own log |
| The fence | The node is sealed between the two commits | Neither gate ever opens |
| No stale output | A deposed node's object is read by its neighbour | The lease is checked when output goes ahead, and again when the hearer's leaves |
| One process, saved records, absence | None: no grant or file changes | |
| At most once | A call has run, and its caller's earlier commit is lost | So is all that the callee did. It is not sent again |
| Progress | Two objects that call each other are no longer slowed by the store | They are, at 2 MiB |

Logs are exempt from the gate, and can now show what an object heard of a write that was then lost.

In a quarter of the simulation's seeds, objects tell each other all that they know. An answer then counts as showing what its object has heard, and what each of its writes followed from.
Of 300 seeds, five caught the first flaw and two the second. None caught a third, in which a settler reads past a gap, so that has a scene of its own, `no_batch_counts_that_follows_a_gap`.

## Figures

`cargo xtask bench slow-store --short --seconds 10`: one shop at 600 requests a second, with 20 ms added to each store request. Four clusters ran side by side, on eight
rotating cores each, three times. **Other work kept the machine at a load of 60 to 120,** and the last three rows are one build in the tests' profile, with switches (69368c3). That
build follows each put with [a look](swapped-stores.md), so its puts take two round trips, and 0.3.0's one. No answer was wrong.

| | Write p50, ms | Read p50, ms |
| --- | --- | --- |
| Release 0.3.0 | 75; 113; 80 | 3.7; 18; 5.6 |
| Nothing goes ahead | 147; 240; 158 | 5.9; 48; 9.7 |
| Output goes ahead, and each commit is sent at once | 85; 70; 73 | 59; 56; 57 |
| **And a batch is sent when something waits for it** | 65; 67; 59 | 53; 53; 48 |

So a write takes about 0.4 of the time. The aim was 0.55 of 0.3.0's. Once the look was off a write's path (4d8ee9e), it was 0.44 to 0.47, in three pairs at a load of 15 to 40:

| | Write p50, ms | Write p99 | Read p50 | Read p99 |
| --- | --- | --- | --- | --- |
| Release 0.3.0 | 68; 67; 68 | 90; 95; 85 | 1.6; 1.3; 1.5 | 27; 26; 26 |
| Now, in the tests' profile | 30; 29; 32 | 68; 68; 66 | 22; 22; 23 | 52; 60; 60 |

**In a busy process, reads pay for it.** With 100 holds a second the process has always heard of something unsaved, so a read takes nearly as long as a write.
That shop has five reads to a write, so its mean is worse than before. We kept the rule because the main job is judged by its writes, and a quiet process seldom has a read to delay.

| Who waits for what was heard | Verdict |
| --- | --- |
| The one call | Wrong. The object remembers, and its next call tells |
| The one object | Not built. Reads would be as before, but an answer that is cached in a variable of the module would leave unsaved, which on Cloudflare it can't. The node would also have to take the glue's word for which object called |
| **The process** | Chosen |
| The process, but nothing goes ahead while its reads far outnumber its writes | Not built. It is as safe, since going ahead is always optional, and would give a busy shop its quick reads and slow writes back |
