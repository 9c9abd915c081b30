# `leasehold deploy` ignored another tenant's `account_id`

## How it showed

Found by a model tester of tenants' isolation. `leasehold deploy --tenant live --env staging` succeeded although that environment
named the tenant `trial`. Production then ran staging's code on its own objects.

## Cause

A grant returned its tenant before the check that a token goes through. The aim was to ignore an old provider's id, but the check
already ignores ids that no tenant has.

## Fix

A grant takes the same path as a token. `nothing_reaches_another_tenant` had relied on the hole, by sending a grant with the other
tenant's id. It now asserts the 403, and deploys with the grant's own id.

## Test

`tenants::credentials::leasehold_deploy_stays_in_its_tenant_and_tells_a_build_of_no_other`.

## Cost, and what is left

A mistyped id still can't be told from an old provider's, and is ignored: the token or `--tenant` decides.
