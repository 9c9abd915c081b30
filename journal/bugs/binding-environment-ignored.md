# A binding's `environment` was dropped

## How it showed

Found by a model tester of tenants' isolation. A staging Worker bound a class and a service with `"environment": "staging"`. Both
led to production, and its test data replaced a real value.

## Cause

Bindings were read with serde's default of skipping unknown fields.

## Fix

Every field of a supported binding is now honoured or refused by name. That also catches `cross_account_grant`, `raw` and D1's
`internalEnv`. Fields that are null or false say nothing, and `environment: "production"` means the Worker itself, so those pass.

## Test

`tenants::uploads::what_would_not_be_honoured_is_refused`.

## Cost, and what is left

A config with another `environment` stops deploying until it names the Worker in full. A later Wrangler that adds a field is
refused until we know the field.
