# With many tenants, a node outside a jurisdiction downloaded its data

**Found by** a model tester of the storage core, with a proxy that looked for a secret in the store's answers.

**Cause.** A read of a pack takes in the bytes around it, unless the pack mixes jurisdictions. That was judged by its first and last shards, as if jurisdictions' groups came last. From the 510th tenant on, ordinary groups follow them.
The stretches that may be read together had the same mistake: a reader's two runs on either side of a jurisdiction were joined across it.

**Fix.** `Pack::is_mixed` looks where each jurisdiction would be, and a stretch never crosses one. Stored packs are unchanged.

**Cost.** Three binary searches a read.

**Test.** `an_heir_reads_nothing_of_a_jurisdiction_between_its_own_shards`.
