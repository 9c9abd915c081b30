# A config never deployed again once its KV namespace was deleted

## How it showed

Found by a model tester, once and with no script. After a KV namespace that a deploy had made was deleted, each later deploy of
that config failed with "what it calls KV has been deleted".

## Cause

I first looked at `leasehold deploy`'s aliases, which were sound. For a binding with no id, Wrangler asks for the Worker's
settings, and inherits any binding of that name and type in place of making a namespace. The settings still listed the dead one,
and a version that binds something deleted can't be deployed.

## Fix

The settings leave out bindings whose resource has been deleted, so Wrangler makes it again.

## Test

`wrangler::resources::made_again`, on both releases of Wrangler.

## What the fix broke

A model tester of the fixes found that Wrangler 4.86's `secret bulk` then dropped the binding of a bucket that was deleted for the moment.
It sends the settings back as the whole list of bindings. That request now keeps those that the settings leave out, and
`tenants::uploads::a_binding_follows_a_bucket_that_is_made_again` covers it.
