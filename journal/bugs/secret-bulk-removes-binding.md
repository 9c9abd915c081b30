# Deleting a secret in bulk removed any binding of that name

## How it showed

Found by a model tester of deploys. `wrangler secret bulk` with `"CARTS": null` removed a KV binding and deployed the result.

## Cause

`secret delete` checked the binding's type in its own handler. The bulk endpoint and `versions secret` shared the code below that
check.

## Fix

The check is now where the new version's bindings are made, against the version that is really being changed.

## Test

`tenants::uploads::a_change_of_secrets_removes_only_secrets`.
