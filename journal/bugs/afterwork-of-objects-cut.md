# A deploy cut `waitUntil` work that an object had left to an entrypoint

**Found by** a model tester of 0.2.1 (`waituntil-cut-in-object-process`).

**How it showed.** An object called `ctx.exports.Receipts.send()`, which answered and went on under `waitUntil`. After a deploy the receipt never came.

**Cause.** Such an entrypoint runs in the objects' process. That process counted `waitUntil` work only once it had been opened to visitors' requests, and asked about it only within 30 s of one.

**Fix.** Every process for objects starts the count before it gets an object. If it has ever reported such work, it is asked before it is ended, and before its node exits. Its objects leave it meanwhile.

**Test.** `a_deploy_waits_for_work_that_an_object_left_to_an_entrypoint`. The tester's case passed on the unfixed 0.3.0, where requests ran beside objects by default and so had started the count. This test fails there with that turned off.

**Cost.** One more request as each process for objects starts.
