# Lone surrogates in keys, and very long cache URLs

**Found by** a model tester of the services, as leads. We ran the same calls on Miniflare, with the same workerd.

| Input | Miniflare | Leasehold, before |
| --- | --- | --- |
| A lone surrogate in a KV key, prefix, bulk get, value or metadata | Refuses the key, and replaces or keeps the rest | The same |
| One in an R2 key | Replaces it, so two keys share one object | Refuses the call, with error 10029 |
| One in R2's metadata | Replaces it | Refuses the call |
| A cache URL of 60,000 bytes | Works | Works |
| One of 66,000 bytes or more | Works | `put` keeps nothing, and `match` and `delete` throw. workerd's own HTTP client says "uri too long" before the node sees it |

**Cause.** workerd sends R2 such a character as three bytes that aren't UTF-8, and the JSON parser refused them.

**Fix.** They are replaced, as in Miniflare, since a name that was cut in mid-emoji is ordinary. So two keys that differ only in such a half are one object here too. The limit on URLs is workerd's, and docs/internals/differences.md lists it.

**Test.** `services::odd_values::r2_replaces_half_of_an_emoji`.
