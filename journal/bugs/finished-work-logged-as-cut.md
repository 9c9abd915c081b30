# A drain logged a cut of a facet's work that had just finished

**Found by** `objects::work::a_drain_waits_for_work`, in one full run. We had put it down to a starved machine.

**How it showed.** A facet worked for 14 s after its last call, and finished. The drain then logged a cut of background work, which closes the object's sockets.

**Cause.** Some of a facet's work can't be seen. So an instance that is still there 12 s after its last call is taken to have some, since workerd drops an idle one after 10 s. But those 10 s run from the end of its work.

**Fix.** The 12 s also run from the last look that saw work.

**Cost.** Unseen work that follows seen work goes unnoticed for 12 s, as it does after a call.

**Test.** `objects::work::a_drain_logs_no_cut_of_a_facets_work_that_has_just_ended`.
