# No deploy could mend a lost asset

## How it showed

Found by a model tester of deploys. After a pack was lost, `wrangler deploy` uploaded nothing and reported success, and the page
still gave 500.

## Cause

An upload took over the last version's files by their hashes alone.

## Fix

An upload lists the function's files, and asks again for those whose pack is missing or too short. A listing can't show a flipped
bit, and reading every pack would make each deploy as slow as the first. So a node that finds a wrong checksum leaves an empty
`.damaged` file beside the pack, which the listing shows. A damaged manifest means that everything is sent again.

## Test

`tests::contents::damage_is_never_served_as_whole_and_the_next_deploy_mends_it` in the assets crate, for small and large files.

## Cost, and what is left

One listing for each deploy with assets. A flipped bit that no request has met yet is mended only by a deploy after one has.
