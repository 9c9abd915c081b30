# A config could not get its KV namespace back

## How it showed

Found by a model tester, once and with no script. Once a KV namespace that a deploy had made was deleted, that config never
deployed to a working Worker again.

## Cause

For a binding with no id, Wrangler asks for the Worker's settings, and inherits any binding of that name and type in place of
making a namespace. The settings still listed the dead one.

## Fix

The settings leave out bindings whose resource has been deleted, so Wrangler makes it again. This is the one way that I found to
the report's symptom.

## Test

`wrangler::resources::made_again`, on both releases of Wrangler.
