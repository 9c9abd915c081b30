# A test retried its refusals without counting them

**Found by** a model's review of checks that had been weakened after they failed. `requests_that_pile_up_leave_descriptors_for_the_store_and_for_other_requests` sent each of its
900 requests again, for up to 90 s, whenever it was refused as overloaded.

**Change.** It sends each once, and requires that none is refused. Nothing then failed: we saw no refusal at a load of over 100, or on 2, 4 or 8 cores. What caused the first failure is
not known, so the product was not changed.
