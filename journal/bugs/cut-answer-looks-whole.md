# Behind nginx, an answer that was cut looked whole

**Found by** a model tester who ran a cluster as an operator would.

**How it showed.** A node was killed in the middle of an answer. nginx, with its default proxy settings, gave the client 280,000 of 400,000 bytes with status 200 and no error, and then served them from its cache.

**Cause.** nginx speaks HTTP/1.0 to its upstreams, which has no chunks. An answer with no length ends with the connection, and both a dead process and a failed stream closed that in the ordinary way.
Compression, which 0.5.0 didn't have, took the length from answers that had one.

**Fix.** Once such an answer begins, its connection has `SO_LINGER` at zero until it is shut down, so any other end is a reset. The kernel does that for a dead process too.
And nothing is compressed for HTTP/1.0, since a length also gets through a balancer that turns a reset into a close. Behind the same nginx, the client now gets an error and nothing is cached.

**Left.** An answer with no length still ends in a plain close if its connection has been lent to an annex, or passes such a balancer. `proxy_http_version 1.1` avoids both, and brings compression back.

**Test.** `an_answer_keeps_its_length_and_one_with_none_ends_well_only_if_it_is_whole`.
