# One deploy within every limit cost its node the lease

## How it showed

Found by a model tester of tenants' isolation. A Worker that bound 1,000 of its tenant's 9,900 queues by name took 2.5 s to
deploy. The node lost its lease, and a neighbour's request got 502.

## Cause

Each binding walked all of the tenant's resources twice, on a thread that also renews the lease. The same walk was in the count
for the limit, in each look-up of a class, in deleting a function and in the list of queues, which took queues times functions
times bindings before it was cut into pages. An upload's migrations had no bound but the 16 MiB of its metadata.

## Fix

The catalog indexes namespaces by name and alias, by tenant and by the function that runs them. The list of queues builds one map
of producers, off the node's threads. JSON bodies, bindings, `_headers` and manifests are parsed or encoded off them too. An
upload may make 2,000 changes to classes.

`headers-file-kills-node`, `long-host-stalls-node` and `many-routes-stall` already passed on 0.3.0. What was left of the first is in
[headers-file-never-cached](headers-file-never-cached.md).

## Test

`resources::tests::a_binding_costs_about_the_same_however_many_resources_there_are`,
`the_indexes_of_namespaces_follow_renames_transfers_and_deletions`, and the limit on changes in
`tenants::uploads::what_would_not_be_honoured_is_refused`.

## Cost, and what is left

Every node and coordinator holds each resource's name a second time. The indexes are rebuilt on reading, so no format changes.
