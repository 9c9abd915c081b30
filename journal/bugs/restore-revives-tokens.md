# A restore brought revoked tokens back

**Found by.** A model tester, who read the code.

**How it showed.** A backup holds the catalog, tokens included. Someone who deletes data with a leaked token, which is then revoked, got it back with the restore.

**Fix.** `restore` leaves all tenants' tokens out, unless it is given `--keep-tokens`. Serving needs none, so the cost is a new token for each tenant before its next deploy.
Reading the revocations from newer backups, or from the original's bucket, was ruled out: the one that matters most is made after the last backup, and that bucket may be gone.

**What is left.** Tenants that were deleted or suspended since come back as they were. Undoing a deletion is what a backup is for, and no record of the later change need survive.
The command says so, with the backup's time.

**Test.** `data::backups::a_restore_brings_back_no_token_unless_it_is_told_to`.
