# Telling two lines of history apart

## The problem

A leader on an old copy of the control bucket follows the nodes' files to wherever shards have moved. It went by epochs alone. But a copy that has served has forked the history, and both lines count on from the same epoch.
The abandoned line had usually counted further, so a later leader of the copy followed it, undid the copy's confirmed writes, and swept them. Model testers showed that in [two](bugs/restart-follows-passed-over-files.md) [ways](bugs/second-upgrade-revives-writes.md), and each got a fix for its own case.
A model's review of the design traced both to the comparison of epochs, and proposed this. It had not run it.

## The design

- A term that assigns a shard first adds its number and its claim's random id to the map's *descent*. Each holding has the term that assigned it.
- A node saves the descent in its bucket beside its first note of assignment in that term, and at the end of that note.
- A trace that is ahead of a holding is followed only if its owner's descent has the holding's term. Otherwise it is passed over.
- A leader that follows a trace first adds its owner's descent to the map's. The first form [left that out](bugs/second-copy-passes-over-the-first.md).

A copy that has served a shard has assigned it in a term that the other line never saw. One that has only been led has not, and still follows.

## How it could break each invariant

This was thought through before the code was written.

| Invariant | The danger | What is done |
| --- | --- | --- |
| Nothing is served old or empty | A trace of the cluster's own line is passed over | A note has the descent until that has its own file, and adoption waits for both. The file is swept one sweep after its owner's last file. One that is damaged excludes no term, nor does one for the terms that it has forgotten |
| The same | A leader follows one bucket's trace, and then holds its own term against another bucket's later one | Following is a change of its own, `Reinstate`, which keeps the holding's term |
| The same | A file is marked as passed over for one shard, and the leader dies before it has followed it for another | Marks wait until what was followed is saved |
| The same | The abandoned line's higher epoch hides a true trace in the same bucket | A survey keeps the latest trace of each line |
| Only saved records count | A late put winds a descent back | Each is a new numbered file |
| The fence, the gate, at most once | None: it changes only which of two old states a doubting leader starts from | |

Nothing changes for a cluster whose control bucket has never gone back, since no trace is then ahead.

## Holdings of earlier releases

| The copy | The abandoned line | The holding's term |
| --- | --- | --- |
| Has reached format 5 | Any | The raise gives its term to every shard with a live owner. A trace with no descent is then foreign |
| Has served under an older release | Reached format 5 | The last term whose claim reads less than format 5. The first descent begins with the last 64 claims for this. A shard whose owner is expired is exempt, since a leader that waits for a bucket leaves them so |
| Format 4 | Format 4 | None. It goes by epochs, as before. `a_fork_within_format_4_is_told_apart` is expected to fail |

The second row has a price. An older release's leader that took a term on the copy and served nothing passes for one that served. The abandoned line is then passed over, though it could have been followed. Its files are kept, and the operator had asked for that copy.

## Options that were dropped

None of these was built.

| Option | Why |
| --- | --- |
| One term for the whole map | A copy that went on without one region would give up that region's writes too |
| Add each term as it begins | A coordinator that fails in a loop would push the useful terms out. The extra change would also hide by one that a node is ahead of its leader |
| Put the descent only in the note of assignment | Notes are swept while their owner's checkpoints and estate still count |
| Save the descent beside the note, and not in it too | A crash between the two leaves a true trace that looks foreign |

## Cost

The first form saved the descent before the note, and we guessed that the read of the estate would hide that. In the simulation, the loss of a leader in a hand-over then stalled an object for 1.01 s, against a limit of 1 s. Now the two puts go side by side.

So there is one more put for each of a node's first adoptions in a term. A survey reads one more file for each incarnation, and each note twice. A takeover before format 5 reads up to 64 claims at once. No time was measured.

## What is left

A lost descent makes its owner's traces look foreign, if the control bucket has also gone back. A foreign trace whose epoch is below the holding's is swept like any old file.
