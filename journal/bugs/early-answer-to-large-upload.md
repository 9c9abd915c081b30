# An early answer to a large upload reached its client as a broken pipe

**Found by** a model tester, as a lead. A function that answered 413 or 401 without reading the body lost that answer for clients that send everything first, from about 5 MB. Stock workerd does the same.

**Cause.** The node read 1 MiB of the rest, and then closed the connection.

**Fix.** It reads up to the largest upload, for at most 10 s as before.

**Cost.** Up to 100 MiB are received for nothing.

**Test.** `calls::ends::a_client_that_sends_all_of_a_large_upload_before_it_reads_gets_an_early_answer`.

The same lead said that an object can't read a body after it has answered. The read throws, as it does on stock workerd for a client's upload. Stock workerd still delivers a large
buffer that came from the same process.
