# Work that was set aside

## What it is

After 2a23c7f came 30,000 lines of features, speed work and a few fixes, which CI refused: `shards_that_leave_ahead_cut_no_chain_of_calls` cut six chains. That tree was decb49e.
Its own commits are gone. The whole tree is in our history as one commit, 7a90ffb, merged with `-s ours`, so `git diff 2a23c7f 7a90ffb` shows it, with its journal.

It has restores to a past moment, R2's S3 API, stored logs, usage and quotas, scoped tokens, rotation of the secret, automatic certificates, Secrets Store, Worker Loader, dispatch namespaces, previews and `tenant move`.
**It writes its new files under format 3,** which now means 2a23c7f. Whatever is taken from it needs a later format. Its restore to a past moment answers wrongly once the store has lost two matching files.

## The options

| Option | Verdict |
| --- | --- |
| Mend the one test, and land it all | Eleven model testers had just written 91 failing cases against the code beneath it, and much of it had met no tester |
| Drop it | It has fixes for a loss and two wrong answers |
| **Take only the fixes, each as if it were new** | Chosen |

## Its fixes

| Fix | Outcome |
| --- | --- |
| A call that may have run is never said not to have | Taken, and [written once for every service](bugs/workflow-created-though-refused.md) |
| Calls are paced for each process | Taken into [the new hand-over](awaited-calls.md) |
| A process that has been out of touch waits for an objection | [Taken](bugs/first-to-meet-a-copy.md), and [mended for a very slow store](bugs/no-leader-on-a-very-slow-store.md) |
| Shards leave ahead of their group | Not taken. It is what cut those chains. A group now leaves only once all its objects rest. `a_drain_cuts_no_chain_through_objects_that_only_pass_calls_on` has the same chains |

## Its features

They came over after 0.5.0 (6313473), by `git cherry-pick -n 7a90ffb`. A merge does nothing, since the commit is already an ancestor. 133 files conflicted.
One person resolved them all, and then cut the result by files into a commit for each feature. The files that several share are in the last, so the tree builds only from there.
Making each commit build would have meant splitting about 120 shared files by hunk, and a build of several minutes for each.

| Part | Outcome |
| --- | --- |
| Tokens and audit, certificates, R2's S3 API, Secrets Store, previews, networks, `tenant move`, Loader, dispatch, logs, usage, rotation, the image | Taken. Each gate on format 3 became one on format 5, and so did each record's own number |
| [Two gains in CPU](fewer-wake-ups.md) | Taken |
| History, with its simulation | [Rebuilt](history.md) once shards left in the new way. The audit's shops were left |
| A node that loses its cores, merging split groups for memory, and a hot shard's own heir | Left. They are more rules on CPU use, which the signal of delay is to replace. `git show 7a90ffb:journal/squeezed-nodes.md` and `merging-for-memory.md` have their figures |
| The hand-over in parts, and sockets that return during one | Left, as above |
| Fuzz targets for Hyperdrive's log-in, the mail listener, Workflows' queries, anchors and lists of sockets; a benchmark of moving sockets | Left. The code under them has been rewritten since |

**Taking "ours" in every conflict of a file is not enough.** Git had already merged the other hunks of the same rejected change, in 40 files or so that showed no conflict. So whole folders were put back
(`storage`, `objects`, `bucket/identity`, `placement`, the simulation), and the few lines that the features need there were added again by hand.

What merged silently and would have been wrong, besides the three that the review had foreseen:

- A backup's record took its format from its tokens in one tree, and from the cluster in the other. It needs the higher.
- Rotating the secret was allowed once a process of 0.3.0 could no longer start. It must wait until one of 0.5.0 can't.
- A queue's verdicts are printed lines, and stored logs put a mark before every line. A tail must take the mark off before it can leave them out.
- `/operator/outages` was new, and so closed to read-only operators, whose console needs it. Routes are closed by default, which is the safe way to be wrong.

### The review's weaknesses

| Weakness | Outcome |
| --- | --- |
| The audit record added two puts of the control bucket to each API write, and made `wrangler kv key put` fail while that was down | Writes of data are left out, as a binding's are. For D1 that is any SQL without `CREATE`, `ALTER` or `DROP` as a word. So `DELETE FROM seats` leaves no entry, which is the price: programs use that route for every query |
| Deleting rows doesn't lower a tenant's count | Open. An index knows only a file's length. Its head would need the number of free pages, which is a change to the packs |
| One run of certificates stopped at 275 of 301 orders | Not traced, and not run again |
| Rotation had not met `accept-copy` or backups | [A tester tried both](testing-the-growth.md). A copy from before a rotation can't open newer secrets until it is rotated again |

### What only the tests found

All of these compiled.

- **Limited tokens could do everything.** A token's limits and its audit entry are task-locals, and 0.5.0 answers the API on threads of its own. With no task-local there were no limits, so a read-only token dropped a table. Nine tests failed. A task with no task-local may now only read, so the next such slip fails a write instead of allowing one. We did not move the limits into the request's own value: the operator's routes and the services change the catalog without one, and would have lost the check.
  They are now carried over. A flag that no signature shows, and whose absence means "allowed", is a poor design. The limits should travel in the `Call`.
- **Workflows had no quota, and calls to objects were not counted.** Those lines were in files that had been put back whole. A search of all that was left out, for the features' words, found no more.
- **A loaded Worker's tail got nothing.** Since 0.5.0 a stub from `ctx.exports` is a proxy's, which has no `tail` handler.
- **A consumer's first batch had no spans.** The glue's own trial batch shares its trace, which was then taken for the node's.
