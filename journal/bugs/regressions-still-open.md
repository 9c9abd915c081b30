# What the fixes to memory, Workflows and imports broke (open)

**Found by** model testers of those fixes. 0.4.0 has none of these. Each cause was read, and not traced. None has a test or an attempt yet.

| How it shows | Cause | Why the fix stays |
| --- | --- | --- |
| From 30 s into an outage of the store, a function with `waitUntil(KV.put())` at 20 a second answers 503 on every path | Puts that time out count as the pace of its work | Before, a crowd lost about half the calls behind its 200s |
| With `waitUntil(env.SERVICE.book())`, 7 and 39 of 350 confirmed orders were never booked | Pacing refuses a caller that has already answered | It should not. There was no time to test taking it out |
