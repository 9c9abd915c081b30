# Forwarding dropped a GET's body, and gave a HEAD a length of 0

**Found by.** A model tester of release 0.2.1, of the front door.

**How it showed.** Through another node, a chunked GET reached its Worker empty, and HEAD of a streamed resource said `Content-Length: 0`.

**Cause.** HTTP/2 between nodes drops `Transfer-Encoding`, without which the HTTP/1 client sends no body for a GET. The peer port's router states the length of any body that it knows to be empty.

**Fix.** The envelope says that the request was chunked. A HEAD's answer gets a body of unknown length.

**Test.** `ingress::bodies::forwarding_keeps_the_body_of_a_get_and_gives_a_head_no_length`.

**Cost.** One optional field in the envelope, which 0.2.1 skips.

**Wrong guesses and what is left.** Marking every unsized body as chunked was rejected: an HTTP/2 client may end a GET with an empty frame, and its Worker would then see a body where it had none.
