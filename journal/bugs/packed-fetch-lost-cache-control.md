# A packed `fetch` gave its callee another `request.cf`

A model tester of the call path found it, by comparing 57 kinds of `fetch` on a service binding with stock workerd.

**What happened.** With `cf: { cacheTtl: 5 }`, a native `fetch` adds `cacheControl: "max-age=5"` to what the callee sees. A packed one did not. Fetches on objects' stubs were packed in the same way.

**Cause.** The glue wrote `request.cf` as it stood. workerd adds the field only as it sends the request.

**Fix.** A `fetch` whose `cf` has `cacheTtl` is not packed. By workerd's source only the option `cache` changes it otherwise, and that was never packed. `plainRequestsAfterAnRpc` has the case.
