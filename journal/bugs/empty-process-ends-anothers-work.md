# An empty process had another's request killed

**Symptom.** Just after a deploy, a request that took a node past its memory budget got 502, though nothing else was running there. The whole suite found it:
`a_stored_object_whose_process_cannot_start_is_refused_after_one_try` failed in one of two runs, and then in 22 of about 30 on starved cores.

**Cause.** A process that has its node to itself is spared. A deploy now starts the objects' next process ahead of them. That had not yet rested for a second, so it counted as working, and the other was not alone.

**Fix.** The budget passes over a process for objects that has no object and no request, until it has rested. It is trimmed as before.

**A wrong guess.** We first passed it over only until it was retired, and 36 of 56 runs still failed. A log of the candidates showed that the same round retires it, and then judges the others. With that too, 30 of 30 passed.

**Cost.** A retired process with no objects can't be killed for the budget while its entrypoints finish their work. Its own limits still hold.
