# A frozen room passed for its neighbours' work

**Found by** `sockets_that_cannot_follow_their_object_close_with_1012`, once [objects left one by one](../leaving-one-by-one.md).

**How it showed.** An object with a facet had all its sockets closed by a deploy, and was logged as having unfinished work, if a neighbour with sockets had left before it.

**Cause.** A room is frozen with a block that never ends. Its grant is revoked by then, so the glue counted that block among those of facets that it can't name, and these count for every object with facets for 30 s.
While a process's objects all left together, they had been asked before the first was frozen.

**Fix.** The glue doesn't count its own block.

**A wrong guess.** It showed only for sockets that had just been opened, so we first looked at those. They only made the object's first trial fail, which put it behind its neighbour.
That no longer happens, so `an_object_with_a_facet_keeps_its_sockets_beside_a_neighbour_that_was_frozen` puts it there with a payment.
