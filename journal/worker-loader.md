# Loaded Workers run in their function's process, with no glue

The pinned workerd has the binding, and it starts isolates inside the calling process. So the sandbox, the outbound guard and the limits on a process already cover them.
A process for each loaded Worker would spare the others when one loops. It was not built: a facet must share its parent's process, and every capability in `env` would have to cross the node.

## What workerd's own binding would have done

Each of these came from reading its source.

| Problem | Choice |
| --- | --- |
| A main module that ends in `.py` turns Python on | The binding is hidden behind one that copies and checks the options. workerd itself refuses experimental flags, since no function has them |
| A name is never unloaded, so a function that makes names up would grow until it was killed | Named Workers get an entrypoint that calls `abortIsolate()`, and the longest unused are unloaded. Keeping only the first names would have left later, busy ones to load on every call |
| A `getCode` that throws leaves its error under that name, as one read during a failover could | Each attempt has a number of its own as workerd's name |
| The node can't see a loaded Worker's `waitUntil` | Such a function's processes are always given the 30 s |

## Facets

A loaded class can run as a facet, and workerd gives it no extensions. The glue is what tells the capture library that a turn has put something in a stream, or has reset itself.

Copying the glue into each loaded Worker would have added its compiling to every load, and some of it needs workerd's internal modules. Instead **the library assumes the worst of every facet in a function that has a loader.**
If such a facet loses a turn, the process ends before anything that may follow from it is saved or sent. That costs a restart where the glue would have known better, and loaded code can't evade it.

The library used to hand its notices to any isolate that asked. They name the function's objects, which a stranger's code must not learn, so only the first asker now gets them.

A loaded facet's `waitUntil` work is still cut by a deploy, with no line in the log. Three mends were thought through, and none was built:

| Way | Why not |
| --- | --- |
| Count it in the entry module that named Workers get, and ask them in each look | An unnamed Worker's stub belongs to one request, so no look can reach it. One Worker's work would also count for every object with facets |
| Take work that can't be seen for background work | Each move would then close the hibernatable sockets of every object with facets |
| Log each reset of an object with facets | The line couldn't say whether anything was cut |

## Wrong guesses

- **That unloading a name frees its memory.** 800 loads in one request still had the process killed, and so did 1,255 in one object. A stub holds its isolate until it is collected, and a small heap seldom is.
  So each load now makes and drops a buffer of the isolate's size. With the binding on stock workerd, 600 unnamed loads in one request peaked at 205 MB in place of 911, and named ones at 339 in place of 1,284. Tying the buffer to the stub gained nothing.
- **That `abortIsolate()` is quiet.** In a handler or a timer it logs an internal error. A few microtasks after the response, it logs nothing.

## Time

Medians in ms, as the range of three runs of 60 to 1,000 requests, one at a time, with the two sides in turn and every answer checked. The cluster was `leasehold dev` in the tests' build, on four cores of a crowded machine, before those two changes.

| Request | Stock workerd | Cluster |
| --- | --- | --- |
| To a Worker that is loaded | 0.26–0.32 | 0.54–0.60 |
| A new name, one line of code | 6.6–7.7 | 6.6–7.6 |
| `load`, one line | 7.4–8.8 | 9.3–9.6 |
| A new name, 1 MB of code | 25–38 | 29–35 |
