# A missing dead-letter queue failed a deploy halfway

## How it showed

Found by a model tester of the services. With plain Wrangler the code went live and took messages, and then the request for its
consumer was refused.

## Cause

Only a grant could create what a config names. Cloudflare creates a dead-letter queue for anyone, so Wrangler doesn't look for it
first.

## Fix

It is created for any token, in the consumer's transaction.

## Test

`tenants::uploads::a_missing_dead_letter_queue_is_made_for_any_token`.
