# What a credential had handed out outlived it

## How it showed

Found by a model tester of tenants' isolation. A revoked token's asset ticket went on storing files. A tail asked for under a
one-hour grant opened two hours later. After `tenant suspend`, D1's transfer URLs still worked and `/user/tokens/verify` called
the token active.

## Cause

Each ticket was checked by its own rules. An asset ticket named only its tenant, a tail had six hours of its own, a D1 URL was a
secret of the database's, and `verify` never looked at the tenant.

## Fix

A ticket names its caller, and is checked against the catalog at each use, once the node has caught up. It expires no later than
the credential that asked for it, and an open tail looks at that every second. D1's URLs carry such a ticket in their query, bound
to the database. Suspension is checked where a token is authenticated, so no endpoint can forget it.

## Test

`tenants::credentials::tickets_end_when_their_token_is_revoked_or_their_tenant_suspended` and
`a_tail_ends_no_later_than_its_grant`.

## Cost, and what is left

Asset tickets from 0.2.1 are still taken for their hour. A transfer that has begun may finish.

At first a D1 URL with no ticket was always refused. A model tester of the fixes showed that this failed imports through a balancer
during an upgrade, since 0.2.1 hands out such URLs. They are now taken while a node of 0.2.1 is live, as that node would take them
anyway. The tester's script shows that on the two releases. The project's tests show only the refusal, as they have no 0.2.1 to run.

**The first reproduction no longer runs to its end.** It ages a grant by setting the node's clock forward, and then finds that not both credentials are refused. By reading, that is because the API now follows
such a jump only if the store's clock bears it out.
