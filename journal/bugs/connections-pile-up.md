# Overlapping requests opened a connection for every `fetch`, and then hung

**Found by** a model tester of the call path: 20 requests of 500 fetches each hung for good. The case passed on the next build, since its plain fetches on objects are packed.
Fetches on a service binding still piled up.

**Cause.** A connection belongs to the request that opened it, and closes only with it. The glue remembered one for all handlers, so requests that took turns each threw out the other's.
At the node's bound new connections waited for old ones, which were waiting for them.

**Fix.** workerd can't be asked which request is running, but each has its own `/tmp`. `glue/calls/requests.js` keeps a number there. A connection past the bound is now closed,
which fails its call as retryable.

Trying remembered connections in turn costs an exception each, and every request's first `fetch` would try them all. We worked through several ways of sampling, and each failed when long and
short requests were mixed.

**Cost.** A request that has made such a `fetch` has the file `/tmp/.leasehold-request`. Service-worker scripts can't use it, and still open a connection for each turn, up to the bound.

**Test.** `calls::stubs::requests_that_overlap_keep_to_one_connection_each`.

**Still open for service-worker scripts.** Ten requests of 100 fetches left about 2,000 descriptors open on the node. We looked again for anything else that is kept for each request and can be read at once: timers'
ids belong to the isolate, and a debug port's client has no `close`. A worker of our own could make each `fetch` in a request that then ends. But every error would arrive as `remote` and without
`durableObjectReset`, in all such scripts. `calls::scripts::a_scripts_requests_that_overlap_keep_to_one_connection_each` is expected to fail.
