# A token for one function reached other functions' data

## How it showed

Found by a model tester of limited tokens, before any release had them. Each way worked in three tries of three, through the API of a two-node cluster.

| With a token for `shop` | It got | Without the trigger |
| --- | --- | --- |
| Deploy `shop` with the class `Counter` as `expecting-transfer` from the function `counter`, and with no binding | Calls to all of `counter`'s objects through `ctx.exports`, writes included | A binding to that class: 403 |
| Send the start of an upload, wait until the tenant creates a KV namespace, and send the rest with a binding to it | The namespace, for good | The namespace made first: 403 |

A read-only token could also write, by `SELECT * FROM pragma_optimize(65538)`. That runs `ANALYZE`, so it made `sqlite_stat1` and could change query plans. No tenant's row changed.

## Cause

The check compared bindings, but a version also reaches each class that it hosts. Expecting a transfer edits nothing in the catalog, so the check on edits never saw it.

A resource counted as the upload's own if the catalog lacked it when the request arrived. The client decides how long ago that was.

The read-only check judged SQL by its text.

## Fix

`check_reach` covers hosted classes, and compares the draft with the catalog that the same draft began from. So whatever it takes for new is among the edits, which are checked.
A read-only token's statements run in a transaction that is always undone. The check on their text stays, since it gives the clear error.

## Test

In `tenants::tokens`: `a_functions_token_reaches_nothing_that_the_function_did_not`, `a_functions_token_binds_nothing_that_was_made_during_its_upload` and `a_read_only_token_sees_everything_and_changes_nothing`.

## What is left

Such a token's code can read and overwrite what the tenant's other functions keep in the cache, named caches too. Functions rely on sharing it, as in a zone on Cloudflare, so the manual now says so.
