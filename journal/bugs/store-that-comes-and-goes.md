# A wrong store that came and went took a confirmed write

**Found by** the author of anchors, a model, by reading. A model tester's record of clients' requests then showed it on real processes.

**How it showed.** An empty store stood in for up to 0.15 s at a time. Writes that were confirmed as it went were missing after a restart.

**Cause.** A put counted if the looks before and after it found the anchor. A visit that fell between the two met neither.

**Fix.** After the look, the put is [read back](../swapped-stores.md#a-store-that-comes-and-goes). So is a file that a refused put finds in its place, since that may be its own first copy in the wrong store.

**Cost.** One more get, in turn, for every put: three requests where there were two. A busy log on a store that is 5 ms away or more is listed instead, as before. Amazon's own addresses pay nothing.
To keep a hand-over that loses its leader within its limit, a standby then seals and reads the last term while its claim is being checked. A listing that comes too early is sent again, which is quicker than a look and a reading back.

**What failed.** On a store where a third of the requests go wrong, a write waited for the slowest of its checks. In `stale.rs`, 52 to 72 checks of 120 then passed, where over 60 must. A check that needs no particular connection is now sent again after two round trips, and 89 to 102 pass.

On a store that takes 1 to 4 s, 3 seeds of 60 stalled for over 15 s, and the test's 12 hid that. Letting a landmark last while the store is slow, and looking during the wait for a listing, left 3 of 96.
There a put's copy often wins, and it was listed only after its answer. Now every copy is listed ahead, and they share what they see. The longest stall of 120 seeds was then 13.4 s.

**Tests.** `a_store_that_stands_in_for_one_put_is_noticed`, `a_store_that_refuses_a_repeated_put_and_shows_the_first_is_noticed`, and the simulation's `no_write_is_lost_to_a_store_that_comes_and_goes_between_two_requests`, which catches the variant `no-read-back`.

**Still open.** A store that takes the put and the reading back, but not the look between them. `a_store_that_stands_in_for_a_put_and_its_reading_back` is an expected failure.

More puts and gets can't close that. Each names one key. Let the wrong store get every request for a key that the write creates, and the right one all others: each answer is then that of a single sound store, and the file is not in the right one.
So each further check only asks for one more visit. It takes one answer about two keys, and we [tried both kinds](../swapped-stores.md#taking-the-round-trip-back) that the tests' stores have:

- `If-Match` on a key that only the right store has. MinIO answers 200 if the key is missing.
- A listing that shows the new file beside a recent one. That is built, for a busy log on a distant store. A body, a pack or the first slot after a rest has no recent neighbour, and one that is put for the purpose can go astray with it.

We have not tried a server-side copy from an anchor, which would have to carry the write in its metadata or its key.
