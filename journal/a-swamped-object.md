# A swamped object

## The problem

One seat map of 50 KB served 3,500 reads a second on three nodes of 3 cores, and 1,740 to 2,144 when 20,000 came. Holds then took 4.2 to 4.5 s instead of 15 ms, and 76 to 87% needed a retry.
Its thread computed for 35% of the time, waited for a core for 25%, and slept for 38%. With answers of 20 B it served 7,900, and 4,748 of 20,000.

The aims: 90% of the peak at ten times the capacity, a p99 of 250 ms for a rare kind of call, each stub's order kept, and 1,000 saved writes a second beside 2,000 reads at a p99 of 100 ms.

## How each change could break a promise

| Promise | The danger | Why it holds |
| --- | --- | --- |
| Order on a stub | Kinds take turns, so a `hold` passes an earlier `read` | A stub's next call leaves its caller only once the last has started. So a stub has at most one call in any of these queues |
| At most once | A call is refused after its process has it | Every new refusal comes before the call is dialled. The door's comes before the handler |
| The gate | The capture library changes a socket | Only its size. Nothing is read or sent on another path |
| A hand-over's wait is bounded | Two batches double what stands in a process | They are sized together, to the 30 ms that one was |
| No deadlock through nested calls | A call waits for a turn to open an object, behind its own caller | Only outside calls take those turns, and an opening that takes 50 ms gives its turn back |
| A burst is served whole | The door throttles a patient crowd | Only a refusal begins that, and an object refuses only once callers leave or 8,192 wait |
| One object can't stop its neighbours | The door throttles a URL that leads to many objects | Only requests that share every part which the refused ones share, and only if the node was short of cores when it began. **Objects that are chosen by a cookie or a body are held back together.** The door did that to them before, for as long as its cores were full |

## Why the thread slept

A study guessed that each batch waited for the last one's ping. Reading the code gave two more suspects: an object's eight turns, each of which takes a trip through the node's queue of tasks, and the wait for a kept session.

So a node was built to show which of those it was in, and a sampler noted that whenever the thread was asleep (the commit "Experiment: show why a swamped object's thread sleeps, with a switch for each remedy").
These are release builds on three nodes of 3 cores of an idle AMD EPYC, with S3 Express's delays, one run of 5 s each. Kinds already took turns. The figures are shares of all the time.

| Answers; offered a second | Variant | Served | Ping | Session | Turns | No call waits | Sleeps a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 KB; 20,000 | As before | 3,495 | 0.29 | 0.11 | 0 | 0 | 647 |
| | Turns for a whole batch | 3,049 | 0.30 | 0.08 | 0.01 | 0 | 699 |
| | Two batches at a time | 3,479 | 0.06 | 0.38 | 0.01 | 0 | 741 |
| | Both | 3,259 | 0.07 | 0.38 | 0.01 | 0 | 663 |
| | Both, and no wait for a session | 2,928 | 0.31 | 0 | 0.04 | 0 | 624 |
| 20 B; 40,000 | As before | 7,659 | 0.07 | 0.02 | 0.19 | 0.09 | 284 |
| | Turns for a whole batch | 7,919 | 0.09 | 0.02 | 0.07 | 0.26 | 183 |
| | Two batches at a time | 7,903 | 0 | 0.01 | 0.07 | 0.29 | 213 |
| | Both | 8,017 | 0 | 0.02 | 0.04 | 0.35 | 184 |
| | Both, and the door's throttle | 8,926 | 0 | 0.03 | 0.04 | 0.30 | 192 |
| | That, with batches of up to 512 | 9,126 | 0 | 0.05 | 0.04 | 0.29 | 157 |

**With large answers all three guesses were wrong.** Each remedy only moved the sleep to another column. The clue was the last one: 650 sleeps a second for 12 batches, or one for every five answers.
`strace` showed workerd offering 17 MB to its socket, which took 219,264 bytes each time. It then slept until the node had read them, and on a full node that takes a millisecond or two. The ping's answer and the word that a session had opened
stood behind those 17 MB, so the node saw only that the process was slow to answer.

With small answers the eight turns were the largest cause, and the ping the next. Mending both raised what was served by only 5%, since the door then let too few requests in.

## What was built

| Change | By itself |
| --- | --- |
| **Kinds take turns,** for credit and at the object. A kind is an RPC's method, or a route | With a lane for each kind at the door too, a hold's p50/p99 beside 20,000 reads of 50 KB was 96/400 ms, and 34/72 beside 40,000 of 20 B |
| **The answers' socket grows** to 4 MB once it has been filled. Only its sender can ask for that, so the capture library does | With the other changes, the thread's sleeps fell from about 590 a second to 145, below. Its gain in answers has not been measured apart |
| **Batches count bytes too,** at 4 ns each. 512 answers of 50 KB ahead of a hold are 100 ms, though the process spent 50 on them | Not measured apart |
| **An object has turns for its share of a batch,** and not eight | 3%, above |
| **Two batches at a time** while calls are cheap | 3%, above |
| **The door throttles a swamped URL** | 11% with 20 B. With 50 KB, refusals that had cost a handler's run fell from 3,327 a second to 115, and handlers' cores from 3.0 to 1.2 |
| **A call takes its turn before its object is opened** | It is for moves: a queued call to a new cart no longer makes an object to hand over |

### The throttle's first form kept too long a queue

It let in 1.125 requests for each answer, and none for a refusal, as the throttle on forwarding does. An object whose reads take 350 µs then served 2,783 of 30,000 a second, which is 98% of its peak. But reads took 645 ms, and a hold's p99 was 505.
The object's queue had left its overload, so nothing was refused while the queue grew back to its callers' patience. We take the holds' tail to be the thousands of refusals that then came at once.

So a call that has queued for 100 ms now lets in only 0.875. That is the wait for credit or a turn alone. The whole time until a call starts would include the trip to another region, which no throttle can shorten, and it would have shut the URL for good.

The owner's own node sees the longest queue, since the others' credit stands ahead of its calls. So it refuses the most, which also leaves its cores to the object.

### Wrong guesses in the pace

| Guess | What a test on paused time showed |
| --- | --- |
| Each batch can be sized from its own ping | One that was sent alone doubled, and so did the next: 46 ms stood in the process. They are now sized together |
| A crowd's batches will grow | With eight turns the process always kept up, so it got no ping, and the batch and the turns stayed at eight. Calls that have no turn now count as unstarted |
| The ping can be sent by a task of its own | That task may run after the next batch has been sent. Read from the code, and not seen |

## Not built

| Option | Why not |
| --- | --- |
| Handlers at a lower priority than objects | The node's delay is measured at the node's priority, so it would no longer show what handlers wait |
| Reading a process's answers in the node's own lane of tasks | That lane wakes another thread for each task, which every calm call would pay for |
| Several connections to one process | A kept session, and the order of an object's events, belong to one |
| Refusing by the length of the queue | A patient burst is served whole on Cloudflare, and here |
| Batches of up to 512 | 2% in one run, and twice as much behind a crowd whose calls turn dear |

## Measured

Optimised builds from before and after these changes took turns, twice, with two nodes sharing 3 cores of a busy machine. The later one also has the door's changes of the same time.
The seat map is 50 KB, and there are 100 holds a second, half of them through new carts. Those cores are the limit here, and not the object. Each figure covers 4 s.

| Offered a second | Served, before | After | A direct hold's p50/p99 in ms, before | After | Sleeps a second, before; after |
| --- | --- | --- | --- | --- | --- |
| 2,500 | All | All | 16/110; 18/38 | 24/118; 14/25 | 717, 649; 357, 746 |
| 3,500 | 1,136; 3,020 | 2,066; all | 1,698/gave up; 984/13,210 | 775/1,987; 21/81 | 453, 596; 45, 426 |
| 10,000 | 2,683; 3,210 | 2,866; 3,184 | 6,522/10,522; 3,520/8,021 | **54/108; 57/106** | 561, 614; 123, 166 |

One object took 500, 1,000 and 2,000 saved writes a second beside 2,000 reads of 20 B with a write p99 of 30, 113 and 35 ms, on the idle machine, in one run of the experiment's build. Its thread was 43% busy.

Release builds then ran on an idle AMD EPYC, two clusters at a time on 16 cores each: 6313473 once, and the new one twice. The host held those cores back for 2 s in all in the old one's run, and 35 and 94 s in the new one's.

| Read, offered a second | Served: 6313473 | New | A direct hold's p99 in ms: 6313473 | New |
| --- | --- | --- | --- | --- |
| 50 KB, 5,000 | 3,620 | All; 4,630 | Gave up | 59; 89 |
| 50 KB, 40,000 | 2,805 | 3,744; 3,542 | 11,022 | 130; 124 |
| One that fills the object's thread, 2,500 | All | **661**; all | 57 | 488; 42 |
| The same, 3,500 | 1,671 | **718**; 2,181 | Gave up | 155; 710 |
| The same, 30,000 | 2,744 | 2,738; 2,907 | 9,022 | 442; 452 |
| 20 B, 10,000 | 6,826 | 7,924; 4,927 | Gave up | 115; 141 |
| 20 B, 60,000 | 7,657 | **3,714; 3,192** | Gave up | 134; 194 |

The bold figures are worse than before. Those at 60,000 are traced [below](#why-it-serves-less-of-60000). With 661 served the object's thread was 99% busy. At 60,000 it was a quarter busy, and the nodes took 6 cores.

## Why it serves less of 60,000

6313473 and the new build ran side by side on an idle AMD EPYC whose host took nothing, with three nodes each and reads of 20 B. Fewer cores stand in for a host that takes them. Each cell has two windows of 6 s, from one run.
The client has 13,000 connections, and drops a request that finds none.

| Cores a node | Served: 6313473 | New | Refused: 6313473 | New | Read p50, ms: 6313473 | New | Cores left idle: 6313473 | New |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 11,680; 11,232 | 11,965; 9,408 | 0; 0 | 1,715; 20,464 | 1,544; 1,513 | 1,000; 41 | 2.6; 2.8 | 2.1; 2.0 |
| 2 | 10,739; 10,536 | 6,690; 6,758 | 1,412; 1,965 | 25,091; 24,918 | 1,417; 1,296 | 33; 34 | 1.0; 1.0 | 1.4; 1.4 |
| 1 | 3,770; 4,196 | 2,178; 2,940 | 24,122; 24,185 | 25,370; 25,324 | 124; 123 | 38; 35 | 0.15; 0.16 | 0.44; 0.51 |

It is no fault of the object's queue or of the throttle. There are three causes.

1. **The host.** The runs above that served 3,200 to 3,700 had their cores held back for 35 and 94 s, and the old build's for 2. With 3 cores that are really there, the new build serves 9,400 to 12,300.
2. **The old build was offered less.** It kept all 13,000 connections waiting for 1.5 s, holds included, so its client could send only what was served. The new one refuses after 0.5 s, and so is sent 25,000 more a second, at about 50 µs each. Its holds take 41 to 56 ms.
3. **The door runs too few.** With 1 core both refuse as many, and the new build still serves 30 to 40% less, with a sixth of its cores idle. Its reads are too quick for any call to have been late or refused, so the throttle has ended, and the refusals are the door's.
   The door used to fall to 24 turns a core only while the cores were full. It now does so while the node's delay is high, which a flood of refusals seems to bring about by itself. 72 turns at 35 ms are 2,060 a second, which is about what was served.
   This is inferred from those figures. No build with more turns was run.

Nothing was changed. A refusal's profile is flat. Holding refusals for longer would only starve this client of connections, and would triple what a real crowd keeps open.
What should be tried is more turns while cores are idle, against the spikes that the door's present signal was chosen for.

## What stands in the way

- **90% of the peak at ten times the capacity** was shown only where the object's own thread is the limit: 98%. With answers of 20 B, 40,000 a second left 86% of the best seen, the object waited for calls for 30% of the time, and nodes spent 4.2 of their 9 cores. A cheaper refusal at the door is what would mend that.
- **An overload's first seconds.** Until callers begin to leave, it is taken for a burst and the queue grows. Holds took 775/1,987 ms then in one run, above. Where they waited was not traced.
- The throttle's second form has a unit test and the runs above, and no run on the idle machine.
