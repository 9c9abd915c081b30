# Wrangler's R2 keys lost all from their question mark on

**Found by** a model tester, who saw `wrangler r2 bulk put` merge `q?1` and `q?2`.

**Cause.** By its source, Wrangler puts a key in the URL unescaped, for a get and a delete too. The node read only the path, so both went to `q`, and deleting `q?1` deleted `q`.

**Fix.** The query is part of the key. These routes take no parameters.

**Elsewhere.** By the source of Wrangler 4.86.0, KV's keys and secrets' names are escaped. Workflows' ids and event types are not, but none can have a question mark.

**Left.** A `#` and what follows it never leave Wrangler, and a key's own `%41` can't be told from an escape.

**Test.** `a_question_mark_that_wrangler_does_not_escape_is_part_of_an_r2_key`.
