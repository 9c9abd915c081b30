# A project's build could act as the operator

## How it showed

Found by a model tester of tenants' isolation. With `LEASEHOLD_CLUSTER` exported, as the manual advises, a build under `leasehold
deploy` ran `leasehold tenant list` and saw every tenant.

## Cause

The list of withheld variables had the secrets themselves, and not the one that leads to the operator's token.

## Fix

Every `LEASEHOLD_` variable is withheld, and so are those that lead to a container's or a web identity's store keys. One function
now starts both Node processes that run a project's code.

## Test

`tenants::credentials::leasehold_deploy_stays_in_its_tenant_and_tells_a_build_of_no_other`.

## Cost, and what is left

A build runs as the same user, so one that goes looking can still read the cluster file. Build untrusted projects elsewhere, with
a tenant's token.
