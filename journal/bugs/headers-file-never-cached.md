# A large `_headers` file was parsed for every request

## How it showed

Found by reading the code, while checking that no such file could stall a node or fill its memory. It was not seen on a running
cluster. A site with over 1.5 MiB of rules, of the 4 MiB allowed, would be read from the bucket and parsed again for each request,
and any number of sites at once.

## Cause

A site was weighed at 32 times its rules' text, and the cache doesn't keep what is over its 48 MiB. Nothing bounded the loads in
progress. The parser also kept every line of a rule before the limit of 1,000 was checked, which for 4 MiB is a million.

## Fix

The weight is capped by what the limits on patterns and lines allow. Thirty-two manifests load at once, shared among tenants. The
parser stops keeping a rule's lines once it has too many.

## Test

`the_largest_headers_file_is_parsed_once` and `a_rule_that_is_too_long_is_not_kept_whole`, in the assets crate.

## Cost, and what is left

A manifest that outweighs the cache through its paths alone, such as 100,000 of 200 bytes, is still read for each request.
