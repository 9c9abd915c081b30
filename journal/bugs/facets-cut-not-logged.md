# A cut of an object with facets was often not logged

**Found by** a new test of [facets' work](one-facets-work-counted-for-all.md), which counted too few lines in about half of its runs.

**How it showed.** A deploy cut a facet's timer, and the log had no line for it.

**Cause.** An object with facets is aborted before its cut, so that the cut wakes no facet. The line was written at the cut, and only if the object still had an instance.

**Fix.** It is written as the object is revoked, unless the cut comes first.

**What failed.** We first wrote it at the abort, and 3 runs of 20 on busy cores still missed lines. A revoked object shows no work, so a retired process can end just after, and that end is taken as planned.

**Cost.** None.

**Test.** `objects::work::a_deploy_logs_each_cut_of_a_facets_work`.
