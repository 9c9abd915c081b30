# An empty answer with a content coding never arrived

**Found by.** A model tester of release 0.2.1, of the front door.

**How it showed.** A request ran, and its connection closed with no status line, if the answer was empty, said `Content-Encoding: gzip`, and the client had not asked for that.

**Cause.** workerd sends no bytes for it, in a body of unknown length, and the decoder took that for a cut stream.

**Fix.** The decoder starts only once there is a first byte.

**Test.** `ingress::bodies::an_empty_answer_with_a_coding_arrives`.

**Cost.** None.
