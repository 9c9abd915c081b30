# `durableObjectReset` could land on the wrong error

**Found by** reading: the journal admitted it. A passed stub's proxy remembered a reset's message for a second, and gave the flag to the first remote error that had it.

**Fix.** The flag travels with its own error, as two invisible characters at the end of the message. The setter for `remote` takes them off (`glue/calls/resets.js`). No list or clock is left.

**Cost.** The setter stays on `Error.prototype` once an isolate has had such an error. The proxy's own log line has the mark.

**Test.** `calls::stubs::only_the_error_of_a_reset_is_marked_as_one_on_a_passed_stub`. Its first form, with four errors of each kind through passed stubs, passed on the old code.
With a hundred of each, the others on direct stubs, it fails there.
That change had dropped the first form, in which the other errors pass through a proxy too. The test now runs both.
