# One damaged history stopped a whole tenant's deploys

## How it showed

Found by a model tester of deploys. One flipped bit in an unrelated Worker's history failed every deploy with migrations or
queues. Nor could that Worker be deployed or deleted.

## Cause

Listings read every history and failed on the first error. So did the sweep.

## Fix

An empty history in its place would have let a bound class or queue be deleted. So it is rebuilt from the versions that the
catalog says are serving, and the next deploy stores that. The migration tag is lost, so Wrangler sends every migration again.
They are not run, since that could delete objects: they count as made if they end in the classes that exist, and are refused
otherwise.

A file that is merely not found is rebuilt for reading only, because absence proves nothing. The sweep passes over a function
whose history or manifest is damaged, keeps all its files, and goes on with the others.

## Test

`tenants::mending::a_damaged_history_holds_up_nothing_and_no_migration_is_made_twice`.

## Cost, and what is left

The versions that were not serving can't be rolled back to. Their files and the damaged history stay in the bucket, even after the
tenant is deleted, and the sweep's log names the history. A new migration that only deletes a class and makes it again is taken as
made, if it comes with that first deploy.
