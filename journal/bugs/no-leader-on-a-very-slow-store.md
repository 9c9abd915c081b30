# No coordinator came to lead on a very slow store

**Found by** a roll from 0.4.0 on an overloaded machine, in which puts took up to 5 s.

**How it showed.** No new coordinator led for almost two minutes.

**Cause.** A [watch for objections](../waiting-for-an-objection.md) began again whenever the anchor went 5 s unseen. And a standby gave up each look at the leader's log after a fixed time, though its first makes about ten requests in turn.

**Fix.** A slow step of a watch counts for 1 s, so a silence uses up little of it and a slow store still ends it. A standby whose look times out measures one request, and allows sixteen of those.

A leader could then take over just as the store recovered, and in one seed it expired a node that was still waiting for slow answers. One that the store has held up now blames no stalled log for 8 s, as after a slow probe.

**Tests.** `a_watch_ends_on_a_store_that_is_silent_for_six_seconds_at_a_time`, and the simulation's `a_coordinator_that_starts_on_a_very_slow_store_comes_to_lead`.
