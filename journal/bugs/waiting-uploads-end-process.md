# Uploads that waited for their object ended their function's process

**Found by** following up a model tester's lead. 1,000 uploads of 1 MB were passed to objects that began to read after 6 s. Release 0.2.1 answered all. The next build answered 514, and
gave the rest 502, since the watchdog had killed the handlers' process for its memory.

**Cause.** An upload whose receiver isn't reading holds buffers in the sender's workerd, and the watchdog allowed 128 KiB for a request. They were about 450 KB in 0.2.1, so it had the same bug at a
higher count. The [copy of streamed bodies](cut-bodies.md) made them 870 KB, and held all of a `Request` of up to 1 MiB.

**Fix.** The copy reads 16 KiB at a time for a body's first MiB, and only a `Request` of up to 128 KiB is held. The watchdog allows 768 KiB more for each large upload, by the most that
the process has had at once, since its allocator doesn't give the memory back as they end.

**Wrong guess.** We expected smaller reads to be enough. With 600 uploads the process had 561 MB at 64 KiB, 525 at 32, 446 at 16 and 444 at 8, against 311 in 0.2.1.

**Cost.** A process that has had 2,048 uploads at once may use 1.5 GiB more until it ends. The node's budget still counts all of it.

**Test.** `calls::uploads::uploads_that_wait_for_their_object_are_not_taken_for_their_functions_memory`.
