# A gateway's redirect confirmed puts

**Found by** a model tester of real stores' habits.

**How it showed.** For 3 s a gateway answered every request with 303 and a notice page. 263 writes were confirmed while no request reached the store.

**Cause.** The store's library uses an HTTP client that follows redirects. After a 303 that sends a GET, and the page's 200 and ETag passed for the put's.
The library has no setting for this.

**The fix.** Requests go through our own exchange (`bucket/src/s3/exchange.rs`), which follows no redirect. Any 3xx is an outage.

**Test.** `a_redirect_confirms_no_put_and_answers_no_read`.

**Cost.** A store that is reached only by way of a redirect no longer works. Its endpoint must be the address that serves.
