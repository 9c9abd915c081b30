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
Of 300 seeds, five caught the first flaw and two the second. None caught a third, in which a settler reads past a gap, so that rule has a unit test instead.
