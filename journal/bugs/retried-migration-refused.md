# A repeated upload with a migration was refused

## How it showed

Found by a model tester of deploys. A balancer lost the answer to a deploy. Wrangler sent it again, got 412 and stopped, with the
new code live and its schedules missing.

## Cause

The repeat starts from the old tag, and the Worker was already at the new one.

## Fix

An upload whose new tag is the Worker's present one makes no migration, and is otherwise deployed as usual. Wrangler itself sends
none when the tags are equal.

## Test

`tenants::uploads::a_repeated_upload_succeeds_and_makes_its_migration_once`, whose migration would empty the object if it ran
twice.
