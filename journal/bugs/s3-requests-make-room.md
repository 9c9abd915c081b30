# Uploads by the S3 API made a sale look as if it had room

**Found by** a model tester who ran a cluster as an operator would.

**How it showed.** After a rehearsal, `sale list` said that there was no room, at 19 ms a request. After 20,000 S3 puts in the same hour it said that there was, at 1.9 ms.

**Cause.** A request's cost is the tenant's CPU time over its requests. One to the S3 API or a public bucket runs no function, and was counted both as a request and as an operation of R2.

**Fix.** It counts only as the operation, and its bytes as egress.

**Left.** Assets, cached answers and an origin's still count as requests, as they would in the sale itself. An hour whose mix is unlike the sale's still misleads.

**Test.** `a_request_to_the_s3_api_is_an_operation_and_no_functions_request`.
