# A malformed base domain was accepted

## How it showed

Found by a model tester of tenants' isolation. On 0.2.1, a base domain with capitals could be claimed by a tenant, and one with a
scheme or a port started a node that matched no request.

## Cause

The setting was any string, and each of its users made its own comparison. Version 0.3.0 had lowered the case in two of them,
which left accents, a final dot and malformed names.

## Fix

It is parsed once, as the node starts, into the form that requests are matched in. Anything but a host name is refused.

## Test

`tenants::domains::tests::a_base_domain_is_a_host_name_and_no_spelling_of_it_can_be_claimed` in the API's crate.

## Cost, and what is left

A node with a malformed `base-domain` no longer starts.
