# History runs backwards from the live state

**The problem.** A team that tried Leasehold could undo a bad write only by going back to a backup, and lost good writes with the bad one: `revert` kept 3 of 8 sales in the study of moving in. Cloudflare keeps 30 days for objects and D1.
We ship a log, but keep none of it: a fold composes 4 s of commits into one patch, merges compose those, and the sweep deletes the rest.

| Way | Why not |
| --- | --- |
| The sweep keeps old packs and checkpoints | Every merge's output is kept too, so the cost follows the size of the data and not the writes. The one deleter would get a rule about age, which invariant 6 forbids. Erasing a tenant would mean rewriting packs that saved records name |
| Keep the log's segments | They mix all of a node's tenants, and with scribes many nodes'. One object's day would be spread over millions of files, and an erasure would rewrite them all |
| Forward patches from a snapshot | Each object needs a snapshot that is at most 30 days old, so cold data is copied for ever, or patches are applied to it as they expire. The usual restore, of a few minutes, is the longest replay |
| A backup each minute | A minute is coarse for a sale, and each run reads every new pack |
| **Undos, from the live state** | Chosen. Data that isn't written costs nothing, expiry is a delete, a recent moment is the quickest, and nothing live depends on it |

These were weighed on paper, and only the last was built. The capture library already reports each page's old content, so an undo is the commit's own extents with the old bytes in them.

Undos are not in the log, since every write would carry them, and a settler would have to write them before a failover could end. The price is that a dead node's last commits
become one step. That is also why a bookmark of now forces a fold: in the simulation, `--flaw bookmark-in-tail` shows that a state inside a tail can be lost for good.

## The first form, and why it was rebuilt

7a90ffb has the first form, and `git show 7a90ffb:journal/history.md` its story. Two model testers made 1,464 restores on it through faults, and found only a false gap on a new node. The design review still called it the riskiest thing that was set aside, for two reasons.

**Two lost files gave a wrong restore by time.** Only an undo said that an object had been written, so a missing file read as a quiet spell. Each mend had added a witness that could itself be lost: a twin of each new file, a mark beside each old one, floors, a search 32 files further back, a wait for silent buckets,
and two allowances for clocks. Its journal named the one way that holds whatever is lost, and had not built it.

| Way | Outcome |
| --- | --- |
| More witnesses beside the files | Each can be lost with its file. This is invariant 7 broken by degrees |
| Each group's files in a chain, whose head is in the manifest | A split group has many writers, and a merge would have to change saved records on other nodes |
| Undos as entries of the packs | Moves, erasure and damage would come free. But every move would copy 30 days of history, and a damaged undo would bar live objects |
| **Each object's index entry has the time of its last commit** | Chosen. It costs 8 bytes a commit and an entry |

With that *stamp*, the live state says whether there is anything to undo, and each undo says the same of the state before it. A listing only finds files. All the witnesses above went, and so did the ordering by epoch and pack number, which had caused the false gap.
`no_set_of_lost_files_gives_a_wrong_state_or_hides_a_changed_object` loses each of the 32 subsets of five files.

Three things have no stamp to go by:

- **A deleted object** left no entry once merges reached its oldest pack, so it looked as if it had never been. Its last entry now stays for 30 days, without its name. That is fixed, and not `--history-days`, since a retention that was raised would otherwise find entries gone.
- **Commits from before format 5, and those that `accept-loss` gave up.** One file has the time from which stamps are complete. It fails safe: if it is lost it is made again with the present time. So `accept-loss` refuses earlier times for every tenant. A file for each group would spare the others, but its loss would look like no loss.
- **An object that lost writes and was replaced** by `import --replace` gets no undo, so there is a gap there. Only if its node dies within that fold does the heir write one, which leads to the state before the loss.

**It cost two puts for each tenant and fold,** and put a mark beside every pack, a settler's too. For 100 busy tenants on a node that is 50 puts a second, beside the log's 200, and each file was read again to be merged.

| Way | Puts a second for those 100 | Outcome |
| --- | --- | --- |
| A file and its twin for each group and fold | 50 | The first form |
| The same without twins | 25 | Enough for safety, once there are stamps |
| Keep a minute of undos in memory | 1.7 | A death would make that minute one step, and its 15 packs could not be merged |
| **One file for a fold, sorted by group every 2 minutes** | 1.1 | Chosen. A Bloom filter in its name spares readers the other nodes' files |

These are counted, not measured. The fold's one put goes beside its pack's, and the checkpoint waits for both. So a mark is needed only for undos that must be read from packs, and none for a settler's pack, which its number gives away. `settle` knows nothing of history.

The first form read one undo from the packs for each commit whose old pages it lacked. Every commit of a straggler is such a one, since its undo stays on the old owner, so a drain would have made thousands. Now the first of them in a fold is exact, which is the moment before a bad migration, and the rest of that fold is one step.

## How it could break each invariant

| Invariant | The danger | What prevents it |
| --- | --- | --- |
| 1. The gate | A bookmark or a restore's answer tells of a commit that is not saved | A bookmark is of a state that a saved checkpoint has. A restore answers after its own gate. Undos are made only of saved records |
| 2. The fence | A deposed owner restores, or writes undos for commits that don't count | A restore is a commit under a grant, in the owner's log. An undo counts only if the live state leads to it |
| 3. No stale output | A paused owner, or a straggler's node, gives an old state as "now" | Every question goes to the shard's owner, passes its gate, and checks that the epoch is still served |
| 4. One process | A restore writes under a running instance, or a straggler | It takes the object as an import does, which calls a straggler back. A process is not given an object that has a promise |
| 5. At most once | A restore is repeated after later writes | Once it has committed, a lost node gives "outcome unknown", which is not resent. `revert` uses tickets. The commit that keeps a promise removes it |
| 6. Only saved records count | History is found by listing, and expired by age | No live state is reached through it, and the sweep is unchanged. A state is committed only with its old checksum. Expiry goes by the clock that the store witnesses |
| 7. Absence is never evidence | A missing undo reads as "not written since" | Stamps |
| Restores stay quick | Packs that are owed undos pile up unmerged | At most 8 of a node's own are held. Past that, a death leaves a gap |
| Tenants stay apart | An object asks for another's history | The node answers only for objects that the asking process has been granted |
| Jurisdictions | Any node may read a recent file | Their undos are never in one |

## What the rest of the system needed

- `verify` said that a retired log bucket could be removed while it held the only copy of some history. It now looks there too, and heirs fetch it within seconds, where the hourly round would have left an operator waiting.
- A tenant could have passed its quota by restoring what it had deleted. A restore that grows is refused while it is over.
- The count of a tenant's objects took in deleted ones, which had not mattered while those soon went.
- A node learned the cluster's format on another task than the one that adopts shards, so a first commit could have gone without a stamp.

An heir first left all its inherited packs unmerged for 10 s, before it looked for marks. The manual's procedure for an older copy of a log bucket then lost five writes in a restored cluster, every time: the copy's checkpoint still led to packs in the control bucket, which a late merge had let the sweep delete.
That can befall any copy that is taken just before a merge, but history had no reason to widen the window. Packs with no mark are now free after a second.

The random test of storage failed on its twelfth seed after the rebuild. It expected an exact time after a bulk write in the same fold, which the new rule above gives up. It now accepts the state before that write, and nothing else.

## What a model tester found after the rebuild

**A time just after a restore gave the state from before it,** if one more write followed within the fold. A restore is logged in pieces, so its undo is dug, and a dug step lasts to the fold's end.
The random test had counted restores as bulk writes, and so allowed it. It no longer does.

| Way | Outcome |
| --- | --- |
| Name restores among the inexact cases | The state given is the very one that its user had just got rid of |
| Let a dug step end in mid-fold | It would make the time after any bulk write exact, but changes what every dig may assume. Not tried |
| Fold before the restore answers | Forced folds are 500 ms apart, so `revert --at` would wait that long again for each batch |
| **Answer, and keep the object until the fold** | Chosen. Only that object's next call waits, for about half a second. A move or another restore takes it at once, and folds anyway |

**`onNextSessionRestoreBookmark` cut its own call after 0.4 s,** so code that saved the undo somewhere slow lost it. The session was ended by a forced hand-over, which takes a call that makes no progress for a long poll.
While an object has a promise, its calls now count as promised work, and get the 8 s of that. The price is that a real long poll delays the restore by as much.

**An alarm that a promise brings back waits for a call, if the node dies before the session ends.** An heir finds a promise only when it opens the object, and nothing in the index tells it to.
Giving the promise's commit an alarm would wake the object, but that alarm would be in the state that the undo leads to. It was [mended later](bugs/restore-waits-for-a-call.md), by keeping the true alarm in the promise.

## Measured

[The internals](../docs/internals/history.md#figures) have the costs and times.
History added 1, 17 and 8 µs to the node's 740 to 790 µs a request, in three stretches side by side, which is under 1% of a request's CPU. It added 0.6% to the puts.

On storage alone (`--example measure -- --latency-ms 5 --rate 2000 --seconds 12`, with and without `--history`, in a development build on busy cores), a commit took 119, 120 and 116 µs with it, and 112, 123 and 96 without. The noise is as large as the difference.
Both sides of both comparisons copy the old bytes of each page, which a commit now always does, so that part is not measured. Nor is a failover with and without history: its path has no request for it, but an heir reads up to a dozen marks, one second after it has adopted.

The simulation's scene passed its 120 seeds. Of 300 on an earlier build, one never converged after a swapped store during a storm, with the leader missing an anchor for good. That was not traced, and no file of history was named in it.
