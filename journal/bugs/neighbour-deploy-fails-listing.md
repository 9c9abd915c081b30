# One Worker's deploy failed another's

## How it showed

Found by a model tester of deploys. Beside a stream of other Workers' deploys, 5 of 5 runs of Wrangler failed with "the Worker
changed meanwhile".

## Cause

A listing reads each Worker's history under the name that the catalog had when the request came, and a deploy deletes the history
that it replaces.

## Fix

A history that is gone is looked up again in the present catalog, and a Worker that has been deleted is left out. The sweep alone
still reads exactly the file that it was given.

## Test

`tenants::mending::a_listing_outlasts_the_history_that_it_was_about_to_read`, which keeps the listing's read from the store until
the file is gone.
