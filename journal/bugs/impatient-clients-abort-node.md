# A shared load ran inside its first caller

## How it showed

Found by a model tester of deploys. On 0.2.1 a 20 s store stall aborted every node, when clients timed out on code or assets that
were not cached.

## Cause

The load of a version, manifest, asset or history ran in the future of whichever caller came first. When that caller left, the
next began again, and moka panics after 200 such restarts. Version 0.3.0 had replaced moka, so the abort was gone and the case
passed. The restart was still there: callers that each give up sooner than one read takes never let it end, however healthy the
store.

## Fix

`LoadingLru` runs each load as a task of its own, which callers only wait for. All four loads have a time limit, so none is left
running for good. Of the other shared loads, `Recent` and the outbound guard's were tasks already. The KV cache and a node's links
share a future that any waiter drives. A peer's connection and a pack's block are still begun again by the next waiter, in tokio's
`OnceCell`, which has no limit on that.

## Test

`cache::loading::tests::a_load_ends_although_every_caller_gives_up_sooner`. It replaces a test that asserted the restart.

## Cost, and what is left

A load that nobody waits for any more runs on, for 20 s at most.
