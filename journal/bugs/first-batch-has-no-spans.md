# A consumer's first batch had no spans

**Seen:** `traces::a_collector_gets_the_sampled_spans_of_a_function_that_asks_and_none_of_the_glues` waited in vain for a queue's span, once traces had been merged with release 0.5.

**Cause:** a trace that has one of the glue's entrypoints in it is dropped whole. Since 0.5, the dispatcher shows the glue a batch of its own before a process's first real one, in the same trace.

**Fix:** that span is dropped alone. The test above fails without it.
