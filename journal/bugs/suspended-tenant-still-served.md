# An asset's download outlived its tenant's suspension

## How it showed

Found by a model tester of tenants' isolation. A 24 MiB download ran to its end, 5 s after `tenant suspend` had returned. The same
case's tickets are in [tickets-outlive-their-token](tickets-outlive-their-token.md).

## Cause

A suspension ends streams by stopping the tenant's processes, and assets are served with no process.

## Fix

Large assets are now streamed, and each chunk of 1 MiB is sent only while the catalog shows the tenant as served.

## Test

`tenants::credentials::a_suspension_cuts_the_download_of_an_asset`, and `a_download_is_cut_when_its_tenant_is_barred` in the
assets crate.

## Cost, and what is left

What is already in buffers, a few MiB at most, still arrives.
