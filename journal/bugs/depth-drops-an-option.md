# A `fetch` in a circle of bindings lost `encodeResponseBody`

**Found by** a model tester of calls. It was new in 0.3.0. From the 17th call in a circle of service bindings, a `fetch` with `encodeResponseBody: "manual"` gave decoded bytes, still marked as gzip.

**Cause.** To add the depth's header the glue makes a `Request`, which doesn't pass that option on. The watching of bodies had made [the same mistake](cut-bodies.md).

**Fix.** One function now says what must be given again beside such a `Request`.

**Test.** `ingress::loops::a_call_that_has_a_depth_finds_its_object_as_any_other_does`.
