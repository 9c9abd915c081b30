# Refusals quoted secrets

## How it showed

Found by a model tester of tenants' isolation. New code that gave a stored secret to `JSON.parse` at start-up was refused with
V8's message, which quoted it. So was a secret in the wrong shape for `secrets-bulk`. Both end up in a build's log.

## Cause

The trial start's error and serde's error were passed on as they came.

## Fix

Errors of the wrong type no longer show the value. In a trial start's error, any run of 8 bytes that one of the version's secrets
also has is masked. Replacing whole secrets would have passed the case and no more: of a longer one, V8 quotes only the ten
characters on each side of the fault.

## Test

`tenants::credentials::no_refusal_quotes_a_secret`, and `functions::masking::tests`.

## Cost, and what is left

Secrets of under 4 bytes are not masked, nor is one that the code encodes before it throws. A message that shares 8 bytes with a
secret by chance loses them.
