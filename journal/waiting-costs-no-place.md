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

## Measured

MEASURED

## Found on the way

- A pending RPC takes about 12 KB of its *caller's* heap: one handlers' process ran out with about 10,000. A crowd of requests doesn't meet that, since a process takes 2,500.
