# A restore brought revoked tokens and deleted tenants back

**Found by.** A model tester, who read the code.

**How it showed.** A backup holds the catalog, tokens included. Someone who deletes data with a leaked token, which is then revoked, got it back with the restore.

**Fix.** `restore` leaves all tenants' tokens out, unless it is given `--keep-tokens`. Serving needs none, so the cost is a new token for each tenant before its next deploy.
Reading the revocations from newer backups, or from the original's bucket, was ruled out: the one that matters most is made after the last backup, and that bucket may be gone.

**Tenants** that were deleted or suspended since came back serving, with their cron triggers and queues. Those that the newest readable backup shows as deleted or suspended are now restored suspended, and named.
They are not left out, since undoing a deletion is what a backup is for.

No record need survive of a change after the last backup, so the command gives that backup's time. Suspending every tenant, as every token is dropped, was ruled out: a restore after a disaster would then serve nobody.
Writing each deletion to the backups' place would need the cluster to hold keys to it, and whoever took the cluster could then reach its backups.

**Tests.** `data::backups::a_restore_brings_back_no_token_unless_it_is_told_to` and `a_restore_serves_no_tenant_that_a_later_backup_knows_to_be_deleted_or_suspended`.
