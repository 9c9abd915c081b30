# A body whose generator threw was read as whole

**Found by** a model developer, in running the tests of uploads at other compatibility dates. From 2026-02-19 a `fetch` takes an iterable as its body. If that threw half way, the object read the first half as the whole body. Stock workerd does the same.

**Cause.** The [fix for cut bodies](cut-bodies.md) watched only a body that was given as a stream.

**Fix.** The glue makes a `Request` of such a `fetch` first, which turns the iterable into a stream, and watches that.

**Cost.** Its chunks pass through the glue's pipe.

**Test.** `calls::uploads::a_body_arrives_whole_or_fails_at_every_date`. The other dates showed no fault.
