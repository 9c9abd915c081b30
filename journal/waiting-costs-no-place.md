# Waiting costs no place

## The problem

A waiting room parks its crowd on long polls or event streams, and one write releases them. With 900 polls that write took 0.07 s. With 1,500 it was refused for 15 s, until the polls timed out, because an object could have 1,024 calls in flight.
With 8,000 streams, 6,144 opened, which is a tenant's 2,048 requests on each of three nodes, and the write got 503 for all of the 22 s that it was tried.

This is about the calls. The door has [its own limit](../docs/internals/admission.md#the-door) for requests that only wait.

## What a waiting call held

| Place | Now |
| --- | --- |
| One of its object's 1,024 | Gone. Pacing already keeps a process's queue short, so the number protected nothing but memory |
| One of the 8,192 that may wait for its object to open | Calls that have been admitted no longer count |
| One of its tenant's 2,048 unanswered calls on service bindings | That is now for each kind, and there are twice as many in all |
| Credit, and a turn | It never did. Both are given back as a call starts |

## Telling a waiter from the write

Memory still needs a bound, and whatever is refused at it must not be the write. Neither has run at that point.

| Option | Verdict |
| --- | --- |
| Let every call in, and cut those that turn out to wait | Not built. A call that is cut has run, and its object still holds the promise, so nothing is freed |
| Reserve places for writes | The node can't know that an RPC will write |
| A signal from the glue that a call is only waiting | Not needed, and every RPC would pay for a wrapper |
| **Count open calls by kind, and let a kind have three times what is still free** | Chosen. It is the rule by which tenants share a node's limits, and needs no clock |

A kind is an RPC's method, or a `fetch`'s route and whether it reads. The count is for a process, since memory is, and so a thousand rooms' polls are one kind. The first 256 open calls are only counted, with no lock.

**A write that has the same method as the waiters is refused with them,** as in `dispatch("poll")` and `dispatch("release")`. The manual says so. WebSockets are not counted.

## How it could break a promise

| Promise | The danger | Why it holds |
| --- | --- | --- |
| At most once | A refused call has run | It is refused before it is dialled |
| One tenant can't take a node's memory | 30 times as many calls may be open | They are in the process's memory, which the node's budget counts. The watchdog allows 128 KB for each, as for any request |
| A stated limit refuses, and doesn't reset | The process is killed before the limit | 20,000 streams took 2,014 MB, and the watchdog killed at 2,432, since an answered call had no allowance. Those past the first 256 now have one |
| A hand-over ends | It waits for more calls | Slow calls from outside get 0.4 s, however many they are |

## The write is answered last

With no place in its way, the write that released 20,000 polls still took 0.65 to 0.70 s. Its object makes all their answers first, and the write's then stood behind 20,000 tasks on the node, and behind their answers in the handlers' processes.

So a call that joins over 1,024 of its kind is relayed in turns. Whenever it is woken it waits for one of 64, and goes once more through the node's queue of tasks. The write's answer has at most about 1,400 ahead of it.
An answer then joins the gate later, which can only make it wait for more commits.

## Measured

Development builds, with two nodes sharing 3 cores of a busy machine, S3 Express's delays, and a raised limit at the door. The polls have no timers, since workerd allows an object 10,000.

| Waiting | Relayed | The write, s | Waiters hear, p50/p99 in s | The object's CPU, s | Its process, MB |
| --- | --- | --- | --- | --- | --- |
| 20,000 polls | At once | 0.70; 0.65; 0.70 | 0.76/1.27; 0.79/1.22; 0.88/1.34 | 0.41 to 0.52 | 839 |
| | In turns | **0.37; 0.48** | 0.79/1.30; 0.81/1.33 | 0.41 to 0.46 | 839 |
| 20,000 streams | At once | 1.81 | 1.63/1.99 | 1.37 | 2,014 |
| | In turns | **1.04** | 1.33/1.63 | 1.14 | 1,265 |
| 32,000 streams | In turns | 2.50 | 3.0/3.5 | 2.52 | 3,185 |

Of the 32,000, 30,256 opened and 1,744 were refused. All that opened heard.

A release build on an idle machine, from before answers were relayed in turns, took 0.72 and 0.79 s for the write with 20,000 polls, and 1.5 and 2.0 s with 20,000 streams. All heard.

**Streams miss the aim of 0.5 s.** The object's own thread needs about 60 µs for each, and workerd sends nothing until it has done them all. What would mend that is what broadcasts have: the glue gathers like writes, and the node spreads them.

## Found on the way

- A pending RPC takes about 12 KB of its *caller's* heap: one handlers' process ran out with about 10,000. A crowd of requests doesn't meet that, since a process takes 2,500.

## Uploads were taken for polls

A model tester of crowds sent one swamped object 300 orders a second, of 100 kB each. They waited, so they were parked, and their handler's heap filled in five runs of five. That cut unrelated requests, where 6313473 had refused the excess.
An unanswered request with a body of over 4 KiB is no longer parked. In one run of the tester's script, none of 500 other requests was cut (`uploads_keep_their_places_until_they_are_answered`).
A handler that builds much in its heap for a small request, and then waits, can still fill it. We have not tried that.
