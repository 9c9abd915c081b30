# An object lost a `fetch` if it then called the same stub in `blockConcurrencyWhile`

**Found by** a model tester of the fixes to calls. Release 0.2.1 does the same. The object was blocked for 5 s, and the `fetch` then failed as retryable, without having run. Stock workerd answers both at once.

**Cause.** In an object, a native `fetch` sets out in a later turn, after the output gate, and so must pass the input gate too. The block has shut that. The glue had numbered the `fetch` first,
so the node held the later call for it, and that call held the gate. A plain `fetch` travels as an RPC, and escaped this.

**Fix.** A call that is made in a block first ends the lanes of its stub's fetches that the block holds up. The node then stops waiting for them, and runs them when they come. That is stock workerd's order.
An async context says which block a call is in (`glue/calls/blocks.js`). While a stub has a `fetch` that has not set out, later ones are not packed, or they could pass it.

A model tester of that fix then showed the same with `storage.transaction`, whose callback is now a block too. workerd's source has no third caller of that gate.

**Wrong guess.** We had thought that the glue can't see whether a `fetch` has set out. A `fetch` of a `data:` URL waits for the same gates and goes nowhere, so its answer says so.

**Cost.** One such `fetch` for each that an object makes and that is not plain. RPCs that follow a `fetch` which a call in a block has passed may pass it too.

**A call before the block.** An RPC that already waited behind such a `fetch` still gave it up, if the block lasted over 5 s and made no call on that stub. The glue now notes the stubs on which an RPC waits like that,
and ends their fetches' lanes as a block of that object begins. Test: `a_fetch_survives_a_later_call_and_a_long_block`.

**Tests.** `calls::stubs::a_fetch_survives_a_call_on_its_stub_that_blocks_their_sender` and `only_a_call_in_a_block_passes_the_fetches_that_the_block_holds_up`.
