# An uncaught retryable error was answered as if its process had been lost

**Found by** a model tester of release 0.3.0. The client got 502 "The function stopped", and its ray was in no log.

**Cause.** A retryable error is a disconnection to workerd, which then closes the connection with no answer.

**Fix.** workerd prints a line for each such closing. A request whose connection closes waits up to 1 s for one, unless its process ends, and then gets 500. To catch the error in JavaScript would cost every request.

**Left.** While a function prints so much that its output is read over 1 s late, it still gets 502.

**Test.** `calls::stubs::a_retryable_exception_gives_500_and_is_logged_with_its_ray`.
