# A proxy's forwarding headers were misread

**Found by.** A model tester of release 0.2.1, of tenants' isolation. The scheme was a lead from reading.

**How it showed.** Behind a proxy that writes `X-Forwarded-For` with ports, every visitor had the proxy's address. A client's own `X-Forwarded-Proto` line was believed before the proxy's.

**Cause.** Only bare addresses were parsed, and the first line was taken.

**Fix.** Both headers are read from their ends by one function, and an address may have a port or brackets.

**Test.** `client::tests::a_proxy_may_write_an_address_with_a_port_or_brackets` and `the_scheme_is_the_proxys_word_and_not_the_clients`.

**Cost.** None.
