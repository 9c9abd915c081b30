# A drain cut Wrangler's requests in progress

**Found by** a model tester of connectors. 0.4.0 has it too.

**How it showed.** A node that owned nothing stopped 1.5 s after SIGTERM, in the middle of an R2 upload and a D1 write through its admin port. The write still committed.
An import's retry through another node waited 55 s, and was told that the outcome was lost. The manual gave requests in progress 30 s.

**Cause.** A drain waited only for the ports of functions. The admin port was left open to the end, to tell load balancers that the node was not ready, and so nothing waited for it.

**Fix.** Once `waitUntil` work has ended, the admin port closes as the others do. Then the node waits for its imports and exports to save their outcomes. All three share 30 s, so that a drain's longest time is unchanged.

**Rejected.** Closing the admin port with the others, which would end its readiness and metrics up to a minute early.

**Tests.** `d1_files::drain::a_drain_waits_for_an_upload` and `a_drain_saves_the_outcome_of_an_import_whose_client_has_left`.

**Cost.** A drain can take longer, by up to 10 s for a connection that has sent nothing. An import that needs more than the 30 s still loses its outcome, and the node logs the cut.
