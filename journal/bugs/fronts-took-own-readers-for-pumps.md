# The fronts on streams changed what plain code read

**Found by** a model tester of [the fix that added them](stream-inside-a-process-tells-of-undone-write.md), within minutes. It was never released.

| Code | What it saw | Cause | Fix |
| --- | --- | --- | --- |
| Reads its own stream with `preventCancel`, `new ReadableStreamDefaultReader` or a copied `Request` | Chunks turned into `Uint8Array`s, half a turn was saved, and `blockConcurrencyWhile` hung | Any reader that the glue had not noted was taken for a pump | These are noted too |
| Reads one branch of a `tee()` while the other is pumped | The same types | Both branches shared one front | Each has its own |
| Writes five rows and aborts | One row, and the error | The error emptied the front's queue | It waits until that is read |
| Extends `Response` with its own `body` getter | A `TypeError` | The glue called that getter inside `super()` | It calls workerd's |

**What we undid.** workerd doesn't say which reader is a pump, so the list of own readers can't be shown to be whole. A miss is a wrong answer with no fault, which is worse than the leak. So objects no longer get fronts.
Facets keep them: few programs have any, their leak was wide, and without fronts a facet's reset fails its parent's answers. In a process with facets, an object that sets its own WebSocket event timeout is taken for one.

**Why we missed it.** We took "wait when unsure" for the safe side. workerd's tests of streams have no storage, so they can't see a split turn.

**Tests.** `readingAnOwnStreamSplitsNoTurn`, `aBranchKeepsItsChunksWhileTheOtherIsPumped` and `chunksComeBeforeAnError`, in the differential suite. The last row has only the tester's script.
