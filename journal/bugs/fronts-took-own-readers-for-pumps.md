# The fronts on streams changed what plain code read

**Found by** a model tester of [the fix that added them](stream-inside-a-process-tells-of-undone-write.md), within minutes. It was never released.

| Code | What it saw | Cause | Fix |
| --- | --- | --- | --- |
| Reads its own stream with `preventCancel`, `new ReadableStreamDefaultReader` or a copied `Request` | Chunks turned into `Uint8Array`s, half a turn was saved, and `blockConcurrencyWhile` hung | Any reader that the glue had not noted was taken for a pump | These are noted too |
| Reads one branch of a `tee()` while the other is pumped | The same types | Both branches shared one front | Each has its own |
| Writes five rows and aborts | One row, and the error | The error emptied the front's queue | It waits until that is read |
| Extends `Response` with its own `body` getter | A `TypeError` | The glue called that getter inside `super()` | It calls workerd's |
| Keeps `getReader`, a reader's class or a body's method from when its module loads | Chunks turned into `Uint8Array`s, and its read left the turn | The glue began to watch those only when the first facet started | It wraps them before user code loads, and passes calls straight on until there is a facet |

**What we undid.** workerd doesn't say which reader is a pump, so the list of own readers can't be shown to be whole. A miss is a wrong answer with no fault, which is worse than the leak. So objects no longer get fronts.
Facets keep them: few programs have any, their leak was wide, and without fronts a facet's reset fails its parent's answers. In a process with facets, an object that sets its own WebSocket event timeout is taken for one.

**Why we missed it.** We took "wait when unsure" for the safe side. workerd's tests of streams have no storage, so they can't see a split turn.

**Tests.** `readingAnOwnStreamSplitsNoTurn`, `aKeptGetReaderGetsChunksAsTheyAre`, `aBranchKeepsItsChunksWhileTheOtherIsPumped` and `chunksComeBeforeAnError`, in the differential suite. The `Response` row has only the tester's script.

**Cost.** Wherever objects run, those methods are proxies, whose `toString()` lacks their name.

**Open until [the fronts were removed](../streams-inside-a-process.md).** In a facet, one `HTMLRewriter`'s output that is given to another stalls inside `blockConcurrencyWhile` or `storage.transaction()` (`a_facet_may_chain_rewriters_in_a_block`).
A model tester reported this of empty output. We read one rewriter's empty output there in eleven ways with no stall. The chain stalls whether it is empty or not.

A rewriter's input is pumped. Stock workerd stalls in a block too if that input is a JavaScript stream with chunks, or if any handler is called. The front turns the first rewriter's output into such a stream.
So only chains that rewrite nothing are worse off. Taking the front off again would mend those, at the risk of a stream that seems unused, and we left it.
