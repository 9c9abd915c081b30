# One tenant could spell out another's prompt

**Found by** a model tester of Workers AI, before its release.

**How it showed.** On llama.cpp, a tenant that knew how another's prompt began read its next three digits in 30 calls.

**Cause.** The server has one cache of prompts. Its `usage` was passed on whole, and `cached_tokens` rose by one for each right guess.

**Fix.** Only the three totals are passed on.

**Left.** A right guess may also be answered sooner. That was not measured, and only the server can prevent it. [The manual](../../docs/ai.md) says how.

**Test.** `a_tenant_runs_the_models_that_are_mapped_and_granted`.
