# An object loses a `fetch` if it then calls the same stub in `blockConcurrencyWhile`

**Found by** a model tester of the fixes to calls. Release 0.2.1 does the same. The object is blocked for 5 s, and the `fetch` then fails as retryable, without having run. Stock workerd answers both at once.

**Cause,** which we read and did not trace. In an object, a native `fetch` sets out in a later turn, after the output gate, and so must pass the input gate too. The block has shut that. The glue has numbered the `fetch` first,
so the node holds the later call for it, and that call holds the gate. A plain `fetch` travels as an RPC, and escapes this.

**Not fixed.** The later call could go first, as it does on stock workerd. But the glue can't see whether the `fetch` has set out, so it would have to give up the order of every call made in a block. A retryable error is the smaller harm.

**Test.** `calls::stubs::a_fetch_survives_a_call_on_its_stub_that_blocks_their_sender` is expected to fail.
