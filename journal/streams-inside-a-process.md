# Streams that stay inside a process

## The problem

workerd pumps a JavaScript stream without waiting for the commit of the write before a chunk. The node's gate mends that for a stream that leaves the process.
Two kinds don't leave: a facet's stream to its parent, and any stream to an entrypoint from `ctx.exports`. Release 0.3.0 put a *front* before each of a facet's
streams, which held its chunks. That took 304 lines and changed what plain code saw, and it [couldn't be given to objects](bugs/fronts-took-own-readers-for-pumps.md).
So [an entrypoint could still hear of a write that was undone](bugs/stream-inside-a-process-tells-of-undone-write.md).

A model's review of the design proposed a rule at the boundary. What a reader has learnt does harm only once it is committed or leaves the process, and we see both.

## The rule

A transaction has *told* once its instance has put something in a stream. While it is open, its object commits nothing, and output is held as it already was.
If it is lost, the library ends the process, which takes the reader's memory with it. It applies to facets, and to all objects of a process once one has read an entrypoint
from `ctx.exports`. See `preload/listeners.rs` and `glue/calls/streams.js`.

The glue now only watches. With fronts, a reader that it mistook for a pump gave a wrong answer. Now a chunk that it reports needlessly costs a restart, and only if the turn is lost.

## How it could break each invariant

| Invariant | Way | Answer |
| --- | --- | --- |
| The gate | The reader's output leaves before the loss is seen | Any send during a transaction holds its object, and the process's other output. The library looks for losses before each send, and a process that ends releases nothing |
| | The reader commits what it heard, and then the write is lost | The object's commit and its bare removals wait. Other objects can hear only through the node |
| | A commit is put off, and its own answer leaves | Its edits are in the ring, so the node takes it for unfinished |
| | A chunk enters a stream unseen | Iterators and `HTMLRewriter` have no method to watch, so their instance counts from then on. The library clears each message, and the glue throws if it didn't |
| | A stream ends, or a write is taken, when a callback returns | [The glue reports that too](bugs/callback-end-tells-of-undone-write.md) |
| | A transaction that had been passed over tells later | It is held again, for up to 2 s |
| The fence, no stale output, one process | None: no lease, log or grant changes | |
| At most once | The restart fails calls that may have run | They get a retryable error, and are not resent |
| Saved records, absence | The process ends part-way through a change | The node drops it, as after a lost removal |
| Progress | A transaction awaits output that is held for its reader's commit | It is passed over when the loop is idle, or after 2 s. Several facets whose transactions always overlap, in a process that is never idle, would hold their object for as long |

## Options

| Option | Result |
| --- | --- |
| Any lost turn of a facet ends the process, as the review had it | Built as a trial. It failed all six tests of plain programs that we ran: a parent can't catch its facet's failure, and its sockets and streams break |
| End the process, but don't hold commits | Built as a trial. The first test passed, since a turn's loss is seen before its reader's commit. With a `storage.transaction()` that lasts 100 turns the parent saved "SOLD". That is now in the test |
| Count any instance that has ever made a stream | Not built. Most streams are open for long, and silent in the turn that is lost |
| The node asks the glue after each loss | Not built. It would have to queue the process's commits meanwhile, and JavaScript can't tell a dead instance from one whose input gate is shut |
| Send `ctx.exports` calls through the node | Not built. It does nothing for facets, and every such call would pay |
| Replace workerd's pump in memory | No: workerd stays unpatched. Gating pumps is still the right fix there |
| **Report each chunk** | Chosen |

### A way from JavaScript to the library

The report must arrive within the turn, and say whose it is.

| Way | Why not |
| --- | --- |
| A marked SQL statement, which the library's trace sees | Classes without SQL can't run one, and the glue never sees the storage of a facet whose class has no namespace |
| A pattern of empty `transactionSync` calls | It opens a transaction, and fails beside an unfinished `INSERT ... RETURNING` |
| A function of libm, such as `fmod` or `pow` | The compiler may inline or drop the call |
| **Growing a resizable buffer** | Chosen. V8 calls `mprotect` on it, even within one page, so the library can read the message and write a reply. It asks workerd which `IoContext` is running |

## Cost

`examples/tickets` has no facets and takes no entrypoint, so it sends no message. The library makes two more function calls for each transaction, and a comparison for each `mprotect`.
Its `Response` and `Request` constructors are behind a proxy, as they were, and the methods that read a body no longer are. We did not time that.

A parent reads its facet's whole stream, on a machine that was busy with builds. The new build is the tests' profile, and workerd is the same. Four runs each, in ms:

| Stream | 0.3.0, with fronts | Now |
| --- | --- | --- |
| 20,000 chunks of 10 bytes, all queued | 123; 108; 122; 106 | 55; 29; 41; 27 |
| The same, one for each `pull` | 157; 174; 133; 169 | 323; 358; 323; 351 |
| 1,000 chunks of 64 KiB | 311; 288; 181; 200 | 352; 285; 249; 221 |

The second row lost the front's batching, which had made it faster than stock workerd. The first bounds the cost of a message at under 2 µs.

**More restarts.** A facet that tells and is reset now restarts its process, wherever its stream led. One plain pattern meets this. We had a parent read three chunks of a facet that writes before each,
and then abort or delete it, by RPC and by `fetch`, ten times in each of twelve ways. Eleven never restarted. With a synchronous `pull`, RPC and `facets.abort()`, all ten did, since the pump is a chunk ahead.

## A parent that aborts its facet

The parent's JavaScript is running then, so the facet's turn has ended, and only its commit is still queued. The library makes that commit as the facet's database closes, as if the abort had come a moment later.
It does so only for a turn whose loss would end the process. The node's own abort, for a move, counts as a parent's.

| It could commit | So |
| --- | --- |
| A turn that called `ctx.abort()`, or threw in a block, whose parent caught that and aborted it | The glue reports both, and the object's open turns are then never finished for it |
| A turn that ran out of memory after some other abort | An abort must have come since the connection's last statement |
| What a facet heard of its parent's lost write | That loss rules out the object's open turns too |
| Half of a `storage.transaction()` | Only workerd's own transaction for a turn counts |

| Option | Why not |
| --- | --- |
| Commit before the abort, and begin again | The library must remove workerd's authorizer to run a statement, and can't put it back. It can't tell which facet is meant, either |
| Put off `facets.abort()` until the commit | A `facets.get()` just after it would reach the old instance |

## Not covered

- A buffer that is changed after it was enqueued, and the text of an error that `pull` throws.
- A variable of the module, through which any instance can tell any other, as on Cloudflare.
- A `storage.transaction()` that awaits I/O. workerd lets its calls out too.
