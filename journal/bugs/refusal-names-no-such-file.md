# In a restored cluster, refusals named files that were not there

**Found by** the model that wrote a test for each of the manual's procedures.

**How it showed.** The manual has the operator delete the claim that a node names, or put an empty history where a deploy's refusal says. In a restored cluster neither name led to the file.

**Cause.** Its files are under `generations/`, and the refusals left that folder out.

**Fix.** They give the full key. That costs nothing.

**Tests.** `data::procedures::a_lost_log_bucket` and `lost_code_and_assets`, each `in_a_restored_cluster`.
