# An interrupted `restore` refused its own repeat

**Found by** a model tester of the operator's tools.

**How it showed.** The manual said to run the same command again. If a newer backup had been taken meanwhile, that failed with "is not empty". Nothing was lost.

**Cause.** With no `--number` the repeat picks the newest backup, and the target's mark is another's. Refusing is right, since the two would be mixed, but the message named the wrong cause.

**Fix.** The refusal quotes the mark, and says to give its number.

**Test.** The end of `damage_to_any_kind_of_file_is_found`. Without the fix it got "is not empty".
