# Sound certificates were never served

**Found by.** A model tester of release 0.2.1, of TLS.

**How it showed.** A renewal with its predecessor's file times was not loaded. A client of an IP address got the first pair, and not the one for that address.

**Cause.** Changes were told by times, and such a client sends no name.

**Fix.** Changes are told by the files' hashes. With no name, the pair that has the connection's local address is chosen.

**Test.** `certificates::tests::a_renewal_with_the_old_times_is_served_and_so_is_the_pair_for_an_address`.

**Cost.** Every pair is read each second.
