# A client could send its own identity headers

**Found by.** A model tester of release 0.2.1, of tenants' isolation.

**How it showed.** `Cf-Access-Authenticated-User-Email`, `Cf-Cert-Verified` and `Cf-Verified-Bot` reached Workers as a stranger wrote them.

**Cause.** Only headers that Leasehold itself sets were dropped.

**Fix.** The headers with which Cloudflare's edge names a client are dropped too, unless they come from a trusted proxy and `proxy-location` says that it cleans them. The signed `Cf-Access-Jwt-Assertion` passes.

**Test.** `client::tests::a_client_cannot_sign_itself_in`.

**Cost.** A cluster behind Cloudflare Access must set `proxy-location`.

**Wrong guesses and what is left.** Trusting every trusted proxy was the first idea, but a plain load balancer passes a client's headers on.
