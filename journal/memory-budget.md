# One memory budget for every kind of process

## The problem

Only stateless processes gave way when memory was short. After 30 s of new carts, the ticket shop's object processes held 3,659 MB of a budget of
1,000. They still held 3,214 MB after 36 s of rest, and every `/health` got 503, since no stateless process could start. Alarms and cron runs did the same.

## What an object's memory is

On stock workerd, 2,000 objects with one key each took a process from 9 to 450 MB. Sixteen idle seconds later it still had 450.

| Option | Verdict |
| --- | --- |
| Have the capture library call `malloc_trim`, which workerd exports | It freed nothing in 100 calls |
| Call the allocator's own release function, found by its address | It freed 9 MB of 450. We didn't find out why |
| Refuse new objects at the budget, and wait for workerd to drop idle ones after 10 s | Not built. It allows one budget of objects in 10 s: about 160 carts a second for each GB |
| **Count places, evict idle objects so that theirs are used again, and end processes that are mostly waste** (272c498) | Chosen |

Our first guess was that the allocator merely kept freed memory, and that one call would give it back.

The second was that an evicted object's memory is all used again. With eviction alone, the shop's processes grew from 850 to 1,052 MB while 5,600 objects
passed through, which is 36 KB for each. In a faster run they reached the line at which processes are killed, twice. So a process that has seen many objects
leave is ended in good order before that.

## Alarms

Admission can't slow a storm of alarms, because workerd's own timers make the instances. They do so even for objects that have left. Only the end of a
process clears them. So the node counts each process's timers by the second, and ends a process whose next burst would not fit. Its own wake-ups then pass admission.

## Cron runs

Sixteen runs begin in the same second at 12 MB each, and have 60 MB more before the next measuring. So a run first reserves its heap. The first version
judged a tenant greedy by measured memory alone, and let in so many runs that a request found no room. Reservations now count toward that.

## Measured

One run each of a dev build on 8 cores of a very busy machine, with one node, a budget of 1,000 MB and a store that takes 35 ms. The times are rough.

| Case | Before (ea80298) | After (272c498) |
| --- | --- | --- |
| 250 buyers make carts | 3,659 MB after 30 s, then 503 at rest | At most 883 MB in 40 s, and no failure. With eaf1cda, 931 MB and 81 refusals at the door |
| 10,000 objects each set an alarm | 155 s, with 420 failures | 13 s, with none |
| Those alarms fall due together | Not reached in time | 1,035 MB 5 s later; the whole cluster peaked at 1,203. The latest of 6,000 sampled was 8.2 s late |
| Another tenant meanwhile | | No failure. Its slowest write took 111 ms, and its alarms were 2 ms late at most |

## What is left

- A process with a socket is ended for its waste only [when it is idle and its memory is wanted](bugs/idle-objects-keep-the-budget.md). Counting such memory as free, like that of cold
  stateless processes, was rejected: a process would be promised its own memory for its next burst of alarms.
- An eviction ends what an idle object was doing unseen, such as a timer or an outbound connection. So does a move.
- The node's own memory is outside the account. Its buffers and caches have fixed limits.
- Client connections, the window between two nodes and reads from the store have no share for each tenant.
- Annexes stay. They answer a limit on descriptors, which no account of memory raises.

## What an idle, fast machine showed

The figures above are from a busy machine, where objects came slowly. On an idle one both tests of the budget failed. We first blamed the 200 ms between measurings.
A trace of each process's memory showed otherwise: admission held at 363 MB of 400, and then wear alone added 50 MB a second until a process was killed.

| Finding | Change |
| --- | --- |
| One worn process was ended each second at most | The next is ended 250 ms after the last has gone. With the budget used up, vacant places count for nothing, which slows the wear |
| Every alarm called one counter. Its process was ended, the alarms held every place while they waited for it, and it waited for a place until it was refused | A call that has waited 1 s may overdraw, slowly past a sixteenth and not past an eighth. An alarm may not |
| Ending a process that ran requests gave its objects 0.4 s to leave, and under load their calls were cut | It first takes no more requests or objects, and has 2 s to finish the requests that it has |
| A burst of alarms was weighed against the vacant places of all the function's processes, and then killed one | It is weighed against half of its own process's, and the tenant's room |

We did not try each change by itself. Without the winding down and the slow overdraft, five of eight runs on a crowded machine failed. A reserve of places for calls was not built: the places shrink
when a process ends, and the reserve would be the first to go.

## Room that was given out twice

The test of 3,000 alarms on 400 MB later failed again: two object processes were killed at 119% of the budget, and a request got 502. It failed so in 1 of 16 further runs on 32 cores.
That run's trace showed 17 MB become 446 in half a second, which is too fast for wear. So the guess that we had dropped above was right too.

A function's places were its instances, plus its vacant ones, plus its tenant's room. An object that opened added an instance at once, and took from the room only at the next measuring.
So the free places never fell between two measurings, however many were taken. The same held for three other things: a new object process, an object that had been granted but had no instance
yet, and the timers that we had judged to fit, whose room the node's own wake-ups then used as well. And each of a tenant's processes could have 127 timers unjudged.

| Option | Verdict |
| --- | --- |
| Measure more often | Not built. It narrows the window, and a faster machine opens it again |
| Count a function's places as of the last measuring | Not built. Each function and tenant would still spend the whole room |
| **Whatever is let in claims its memory in the one account, until a measuring that began after it was taken** (c8b0971) | Chosen. It counts some memory twice for up to 0.4 s |

The processes' highest memory in MB, sampled ten times a second, with dev builds on a very busy machine. Processes are killed at 475, which includes 1 MB for each that this leaves out.

| Test, and cores | Before | After |
| --- | --- | --- |
| Alarms, 32 cores | 383-462 in 16 runs, one with a kill | 355-386 in 16 runs |
| Alarms, 2 cores | 435 in one run | 347-377 in 13 runs |
| Alarms, three tests on one core | 381-442 in 3 runs | 386-399 in 3 runs |
| New objects, 32 or 2 cores | Not run | 346-372 in 13 runs |

Admission now stops at 325 MB, the greedy tenant's mark. The rest is wear, which stops at 400.

A starved node can fail the alarms' test in another way. About 1,000 alarms fit in memory, they all call one counter, and it refuses the test's read as overloaded.
That happened in two of the three runs on one core before, and afterwards in one of the runs on two cores, at a load average of 205.

An object that workerd has put to sleep keeps its grant, so a call wakes it with no admission. We expected that to break the budget too. But 2,100 objects that were opened in three waves,
and then called together, reached only 348-373 MB in six runs, since idle ones were evicted in time. Making sleepers leave when places are short gave 328-361, and was not kept.
So that case still rests on eviction being quick enough.

## Starved cores

The alarms' test still failed on cores that it had to share. We ran 10 to 20 copies at once, up to five on a pair of cores, beside compilers. Each row adds to those before it,
and the machine's other load varied, so the counts are rough.

| Finding | Change | Then failed |
| --- | --- | --- |
| | None | 8 of 12 |
| A process that was ended for memory gave its calls 1 s, and cut the rest. Alarms that were running held every place, and all queued at one counter | Such calls get their objects' own grace. A wake-up keeps its turn until its alarm has run. A call waits 12 s for memory, not 4 (91e97f5) | 6 of 12 |
| Alarms that were lost with their process looked like impatient callers, so the counter cut everyone's wait to 0.5 s | Only callers in stateless processes count (89b34a6) | 1 of 14 |
| A process that still had a request after 2 s handed its hundreds of objects over one by one, missed the deadline and was killed | It keeps them for 20 s, since it stays for the request anyway (e3e1c92) | 1 of 20 |
| One ping to the counter's process took up to 41 s, so the calls behind it passed their 15 s | That limit counts the process's CPU time (02dcf1a) | 0 of 30 |

We first took the last one for a deadlock: a request that waits for memory which its own process holds. A change for that, which let a function open one object every 3 s
however short memory was, left 4 of 10 failing. A log line at each refusal then showed that none came from memory, and the change was dropped.
