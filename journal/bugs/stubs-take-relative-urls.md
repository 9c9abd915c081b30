# Stubs took relative URLs at compatibility dates before 2024-06-03

**Found by** a model tester of calls. `stub.fetch("/a")` reached its object or service as `https://fake-host/a`, where stock workerd throws. We then found that `HTTP://host/` threw, where stock workerd sends it.

**Cause.** Until that date a `Request` doesn't parse its URL, and each stub does. A debug port's stub takes every URL as relative to a made-up one.

**Fix.** A URL with no scheme goes to a stub that is as strict as the native one, which refuses it in workerd's own words. A scheme is put in lower case. Objects' stubs still take relative URLs before 2021-11-10, as they should.

**Cost.** A program that relied on this now throws, as it would on Cloudflare.

**Test.** `differential::urls_at_an_old_date`.
