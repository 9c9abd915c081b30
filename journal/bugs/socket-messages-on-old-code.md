# Old code took WebSocket messages after a deploy

## How it showed

Found by the project's audit, whose rule was then loosened to allow it. Messages on an object's open WebSocket were answered by
the old code for 0.48 s after the deploy had succeeded.

## Cause

A deploy was confirmed once each node had the catalog. New calls check the version, but a message on an open socket checks
nothing, and the object stays on its old code while calls in flight get their grace. My first test passed without the fix, because
an object with no call in flight leaves within milliseconds.

## Fix

After a change to a tenant that has classes, the API asks the owners of its shards to answer once no object has a call or socket
open to replaced code. An owner that can't be asked is waited for until the 12 s by which any hand-over ends. Closing sockets at
once would not have been enough, since the deploy could still have been confirmed first.

## Test

`objects::deploys::no_message_after_a_deploy_reaches_old_code`, which keeps a long poll in flight.

The audit's allowance of 4.4 s is gone.

## Cost, and what is left

One request to each owner for every such change, on a new peer path that 0.2.1 answers with 404. A deploy now takes as long as its
busy objects' hand-over. A socket that ends in a stateless Worker is a request in flight, and stays on its code.
