# A broadcast of over 16 MiB, followed by any other, closed prompt readers

**Found by** a model tester of crowds.

**How it showed.** 16 of 20 clients were closed as too far behind, and got neither message. With 15 MiB, none was.

**Cause.** The [bound on slow readers](../broadcasts.md) counted a message that had only just come.

**Fix.** A socket's largest waiting message doesn't count, at its entry or at its owner.

**Test.** `socket::junction::tests::a_reader_is_not_behind_for_one_large_message`.
