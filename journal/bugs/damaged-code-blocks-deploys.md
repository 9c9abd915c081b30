# A damaged version could not be replaced

## How it showed

Found by a model tester of deploys. With one bit flipped in the latest version's file, the function was down, and `deploy`,
`versions upload` and `rollback` all failed.

## Cause

Each of them first reads that file: an upload for the secrets that it keeps, and a rollback to see whether they differ.

## Fix

Skipping the file would have deployed without the secrets, or with older ones, and said nothing. So a history now lists each
version's secrets by name. An upload goes on if it needs nothing from the lost version: there were no secrets, it brings them all,
or it asks to keep none. A rollback goes through Wrangler's usual question about changed secrets, and the next deploy takes its
secrets from the version that serves. Any other upload is refused with these ways out.

## Test

`tenants::mending::damaged_code_is_replaced_but_no_secret_is_dropped_or_brought_back_unasked`.

## Cost, and what is left

Histories have a new optional field, which 0.2.1 skips. For a version that 0.2.1 stored the names are unknown, so it needs the
rollback or `keep_bindings: []`.
