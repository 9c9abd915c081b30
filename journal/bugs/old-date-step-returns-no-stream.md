# A step dated before 2022-11-30 could not return a stream

**Found by** a model developer, and listed with no test.

**How it showed.** The step was saved, and its instance then failed with an error that asks for the flag `streams_enable_constructors`.

**Cause.** The glue made the saved stream with `new ReadableStream()`, which such a date lacks. [Mail](old-date-takes-no-mail.md) had the same mistake.

**Fix.** Both now use one function, which falls back on an `IdentityTransformStream`.

**Cost.** At such a date the stream's first part is read even if nobody wants it.

**Test.** `a_step_whose_date_has_no_stream_constructors_can_return_a_stream`.
