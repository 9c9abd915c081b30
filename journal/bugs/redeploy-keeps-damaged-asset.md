# No deploy could mend a lost asset

## How it showed

Found by a model tester of deploys. After a pack was lost, `wrangler deploy` uploaded nothing and reported success, and the page
still gave 500.

## Cause

An upload took over the last version's files by their hashes alone.

## Fix

An upload lists the function's files, and asks again for those whose pack is missing or too short. A listing can't show a flipped
bit, so it also reads the packs that it would keep, for 10 s at most and in a random order. For sites that are too large for that, a node that finds
a wrong checksum leaves an empty `.damaged` file beside the pack, which the listing shows. A damaged manifest means that everything is sent again.

We first held that reading every pack would make each deploy as slow as the first. But the node reads from its own store, which is not the user's uplink, and without it
`verify` could name a pack that no deploy would mend.

## Test

`tests::contents::damage_is_never_served_as_whole_and_the_next_deploy_mends_it` and `a_deploy_mends_damage_that_no_request_has_met` in the assets crate, for small and large files.

## Cost, and what is left

A listing and a read of the last version's files for each deploy with assets. In a site that takes over 10 s to read, damage that no request has met may take several deploys.
