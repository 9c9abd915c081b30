# JSON variables were sorted and rounded

## How it showed

Found by a model tester of deploys. A Worker saw its variable's keys in another order than the config's, and 0.21291890726713458
with another last digit.

## Cause

The variable was parsed into serde_json's `Value`, whose maps are sorted and whose default parser of floats is not exact, and then
written again. A service's `props` had the same fault.

## Fix

Both are kept as the text that was uploaded. Turning on serde_json's `preserve_order` would have changed every crate's output.

## Test

`tenants::uploads::json_reaches_the_function_as_it_was_written`.

## Cost, and what is left

Stored versions keep their altered text until the next deploy. The API's view of a binding is still sorted; Wrangler inherits
bindings by name, and doesn't send that view back.
