# Each download held a whole asset in memory

## How it showed

Found by a model tester of deploys. 150 slow downloads of twelve 20 MB videos took a node from 64 MB to 2.9 GB.

## Cause

A file was read whole, to check it before the first byte. The cache dropped its copy, but each response kept its own.

## Fix

A file of over 1 MiB is streamed in chunks of that size, which are cached and shared like small files. The checksum covers the
whole file, so the last chunk is held back until it is known to be right.

`new-code-never-cached` and `new-assets-never-cached` already passed on 0.3.0, whose cache drops what was used longest ago.

## Test

`tests::contents::a_download_holds_one_chunk_of_a_large_file` in the assets crate.

## Cost, and what is left

A damaged large file now breaks off short of its length, where it gave 500. An uncached download makes one read a MiB, and breaks
off if the store stalls for 10 s.
