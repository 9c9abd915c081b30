# A binding kept failing after its bucket was made again

## How it showed

Found by a model tester of the services. A bucket was deleted and created under the same name. The API served it, and the Worker's
binding went on saying that it had been deleted.

## Cause

A config binds a bucket by name, and a version held only the id that the name had at its deploy.

## Fix

A version also records its buckets' names, and a binding whose id is gone leads to the bucket that has the name now. Rollbacks and
the API's views use the same look-up. Refusing to delete a bound bucket would have been less code, but Wrangler's users do that
today. Giving the new bucket the old id would race with the erasure of the old one.

## Test

`tenants::uploads::a_binding_follows_a_bucket_that_is_made_again`.

## Cost, and what is left

Versions have a new optional field, which 0.2.1 skips. One that 0.2.1 stored has no names, and needs one more deploy.
