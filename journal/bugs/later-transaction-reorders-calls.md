# A later transaction let an RPC overtake an earlier `fetch`

**Found by** a model tester of stubs. Release 0.3.0 keeps the order.

**How it showed.** An object called `stub.fetch()` and `stub.close()`, and ran a short `storage.transaction` before it awaited them. `close` ran first.

**Cause.** A block holds up a `fetch` that has not set out, and the node waits only 5 s for one. So that a long block would not lose the `fetch`, an earlier fix let waiting RPCs go ahead as any block began.

**Fix.** They go ahead only if a block is still running when the `fetch` is 2.5 s old. Never letting them would hang a block that awaits that RPC, which works on stock workerd.

**Cost.** Such a block now waits up to 2.5 s. A block that lasts longer still changes the order.

**Tests.** `calls::shops::a_later_transaction_keeps_the_order_of_a_stubs_calls`, and for the long block `calls::stubs::a_fetch_survives_a_later_call_and_a_long_block`.
`a_long_block_keeps_the_order_of_a_stubs_earlier_calls` is expected to fail.
Stock workerd lets the RPC pass there too, however short the block. Holding it for the whole block would hang any block that comes to await it, and the glue can't know that beforehand.
