# A deploy or a move cut a running `webSocketClose`

**How it showed.** A handler that waited before its write was cut after 0.4 s. A socket closes only once, so the write was never made.

**Cause.** The glue counted only `webSocketMessage` as [promised work](../pending-work.md).

**Fix.** `webSocketClose` and `webSocketError` count too. Callers can now be held for up to 8 s for them.

**Test.** `calls::guests::a_deploy_waits_for_a_running_close_handler`. `webSocketError` takes the same path, and has no test of its own.
