# Unread uploads held up other requests on an HTTP/2 connection

**Found by.** A model tester of release 0.2.1, of the front door.

**How it showed.** A two-byte POST to another tenant took 3.5 s, behind uploads that a Worker had yet to read.

**Cause.** The connection's window was no larger than one stream's.

**Fix.** A stream's window is 256 KiB, and the connection's has room for all 256 streams.

**Test.** `listener::tests::unread_uploads_hold_up_no_other_request_on_their_connection`.

**Cost.** By arithmetic, one upload moves at most 256 KiB a round trip, a quarter of what it did, and a connection can hold 64 MiB unread.
