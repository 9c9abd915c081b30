# A method that was kept failed after 15 s, and could overtake a `fetch`

**Found by** a model tester of the call path: an object kept `stub.ping`, and it failed for good once the stub had also been used directly. The manual admitted the overtaking.
The case passed on the next build only because its two objects shared a process.

**Cause.** A call's lane was chosen when its method was *read*. The kept method stayed in a lane that had ended, and that the node later gave up on.

**Fix.** A remote property is a proxy that chooses its lane each time that it is used (`lateProperty` in `glue/calls/stubs.js`). Native calls already had one.

**Cost.** One proxy for each RPC on an object's stub. Not measured.

**Test.** `calls::stubs::a_method_that_is_kept_keeps_its_order_and_goes_on_working`.
