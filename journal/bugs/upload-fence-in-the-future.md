# A fast clock could bar a tenant's asset uploads

## How it showed

Found by a model tester who read the sweep and listed it as an untried lead. It was not seen on a running cluster. A node whose
clock is a day ahead while it sweeps sets the tenant's fence 22 hours into the future, and until then every deploy with assets is
refused as out of date.

## Cause

An upload was stamped with its node's clock, and the fence only ever moves forward.

## Fix

An upload's stamp is never before the fence. The sweep's safety rests on comparing the two, not on either being the true time.

## Test

`assets::tests::an_upload_never_begins_behind_the_fence` in the API's crate. It checks the stamp alone.

## Cost, and what is left

Such uploads' unused files stay until the clock has passed the fence.
