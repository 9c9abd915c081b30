# Leases for reads, seals for writes

## The problem

A node that is paused for 20 s comes back sure that it owns its shards. Its writes must never be seen, its reads must never be
stale, and a dead node's objects must answer again within 5 s. A coordinator must do this for 1,000 nodes without a quorum
service of its own.

## What we read

**Neon's generation numbers** (`neondatabase/neon`, `docs/rfcs/025-generation-numbers.md`, up to its section on deletion). The
control plane numbers each attachment, and the number goes into every file name, so two owners never write the same key. An old
owner may keep writing, and a successor starts from whichever index it can read at the time. That is sound for them because the
pageserver is not where a write is confirmed: the log is upstream, and the RFC lets it be trimmed only after the control plane has
validated the generation. Our owner does confirm writes, so names alone would lose them, and validating each one would put the
coordinator in the path of every write. They also had to assume a store with no conditional put, and we don't.
We took three things: the epoch as a type of its own, which only the coordinator raises; a new identity for each start of a
process, so that two copies of one node can't collide; and the order for deleting, which is to save the record that drops a
file, then prove that you still lead, and only then delete.

**Chubby.** We could open only the abstract and introduction of Burrows's paper (writerscholar.com's copy), so the mechanisms are
from summaries: the "Sessions and Events" and "Locks, Sequencers and Lock-delays" pages of
devmahmud.github.io/distributed-systems-field-guide, and keikonakata.github.io/distr/2021-04-24-Chubby.html. One session lease
covers all of a client's locks, and a new master extends leases rather than ending them. We took both: one lease a node, and a new
leader that waits a whole lease before it expires anyone. We left the 12 s lease, which doesn't fit 5 s, and the KeepAlive that
the master holds until the lease is nearly out: ours is also the failure detector, so it must arrive often. Chubby's lock-delay is
for resources that can't check a sequencer. A leased read is exactly that, and `EXPIRY` is our lock-delay.

**Fencing tokens** (systems.lepei.co/foundations/leases-fencing-tokens). A check before a write is useless, because the pause can
fall between the two, so the resource itself must refuse. S3 can't compare tokens. It can only refuse a name that is taken, so our
token is a position in a log, and the seal takes the next one.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What is leased | The node | Each shard: 131,072 renewals twice a second |
| Where renewals are kept | In the leader's memory, answered after its next slot is saved | A file a node: 2,000 puts a second at 1,000 nodes. Answering at once: a sealed leader would go on granting, which the simulation catches as `early-grant` |
| Who elects | The bucket: one write-once claim a term | Raft or etcd: a second durable thing to run and to lose. With the bucket, one coordinator is a quorum |
| Where the claim is | A folder of its own | Slot 0 of the term's log saves a put, but then finding the newest term means listing every log |
| What a standby holds | Nothing. It reads a snapshot and at most about 128 slots, all at once | A warm copy: a second way to get the state, to save a few round trips out of the 10 s allowed |
| What a successor owes a leader that has lost the store | To [confirm no change](bugs/unknown-successor.md) until that leader's quorum is broken | Not to lead until then: failovers would wait too |
| The map | Runs of shards, in a persistent B-tree; nodes apply the leader's own log batches | A table of 131,072 rows on each of 1,000 nodes |
| The next epoch | One past the highest in the span that moves | Each shard's own plus one: neighbours would differ for ever, and runs would never merge |

Only the chosen ones were built. The others lose on a count.

Every answer of the leader's follows one rule: decide under a lock, and reply once the slot that was next at that moment is saved.
Joins, deploys, renewals and the sweep's view of the map all use it, so there is one argument for all of them.

## Telling whose fault it is

Safety needs none of this. It is what keeps one fault from becoming a failover of everything. slow-is-not-dead.md has overload.

- **The store or the node?** The leader writes to a node's log bucket while the node is silent or stalled, and acts only if that
  works. For 8 s after a failed or slow probe it blames no stalled writer, because writers take up to 4 s to give up on dead
  connections, and would otherwise be dismissed for an outage that had just ended.
- **The fleet or the leader?** A leader that hears under half of the nodes resigns and says so in its last entry. Nodes are counted
  by name. Counted by incarnation, a restart of everything looks like half a fleet gone.
- **Peers' word.** partial-cuts.md has this.
- **The disk.** A node with a full or hung disk says so, and is emptied like one that peers can't reach. It has the same standing on
  the wire, since a new one would be unreadable to the last release. On a hung disk a
  release never ends, so the node is then sealed instead. That path is tested in the core only, not on a real hung disk.

## Wrong guesses

- We thought that a node which can't hear would be caught as unreachable or as unable to write. It was, and was told so, by
  messages that it couldn't hear, while its renewals kept arriving. The stall was 8.7 s. Now a node with no answer for 0.8 s stops
  renewing and only says hello, and the stall is 4.4 s.
- We thought that "a grant in the last 1.2 s" was proof enough of a leader to start a release. In a rolling restart of the
  coordinators, shards were released to a leader that had just stopped, and a call waited 1.76 s. Now the owner asks the leader
  first, and nodes look for a successor at the first refusal. The slowest call is 0.27 s.

The figures are from `testing/sim/tests/recovery.rs`, the worst of 12 seeds, before and after the fixes in 1eaf8ba.

## A leader that dies during a release

Released shards have no owner until a leader hears. With the usual takeover the simulation stalled them for 2.3 s, against a promise of 1 s.

| Way | Verdict |
| --- | --- |
| The owner takes them back if the leader is silent | Unsafe: the leader may have saved the release. Settling that through a write-once file only moves the window to after that file |
| The heir adopts on the owner's word | Closes the window, but a shard then has two possible owners in the map, and settling, sweeping and routing must all know |
| **A quicker takeover, only while shards move** | Chosen: about 0.8 s, though one held call took 1.1 s. It changes no rule that safety rests on |

Stillness of the log can't be trusted at 200 ms, as any slow put looks the same, and a false takeover causes the very stall. So the
standby also calls the leader, and needs both signs. At rest it does neither, and costs nothing more. The first version measured no
gain at all: a standby that had lost the race for a claim never read who won, and so had nobody to call. The second replaced a leader
of 833 nodes that was only starved of CPU, so the wait now grows with the fleet, and a strained fleet is not hurried.

That left a leader which answers the standby but has lost the store or the nodes. The second stalled released shards for 2.5 s in the simulation.
Each now has a witness of its own, and they stall for 0.8 and 0.9 s.

- **The store.** When a quick heartbeat is overdue, the standby makes two puts itself. If they land and the log still stands still, the store is not to blame.
  We thought of letting the claim be that test, but on a store that is slow for everyone it would land late and depose a sound leader.
- **The nodes.** The leader calls eight nodes every 50 ms, and if none answers it marks its entries as resigned, and leads on. Really resigning would leave a
  lone coordinator's cluster with no leader for over a second. Releases before this one already obey the mark.

Nothing helps when every standby is far from the bucket.

## No single control file matters

One flipped bit in a snapshot or in any of 128 slots kept every successor from leading, and showed only once the leader had died.
Nodes hold the state too, but none can prove that its copy is the last. So snapshots are written twice, and each batch is echoed in
the next slot. The hard case is the last slot, which has no next: nothing is acted on until the echo is saved, so the last slot is
always one that may be dropped. The two puts go together, so a change costs one more put and no more round trips.

## What a dead log leaves

Each restart left slot 0, the last segments and the seals in the bucket for good. Segments can go once the settling is saved. A seal
can't go on anyone's word but its writer's: a paused owner may wake at any time, and its put into the freed slot would confirm a write.
Deleting by age would make writes depend on a clock, and a note in the data folder can be copied along with a machine. So a node that
outlives its incarnation, by a drain or by being deposed, erases the log itself, and a killed one leaves about four seals of 40 bytes.
The bucket is bounded over restarts, and grows by that much for each crash.

Erasing logs exposed an older bug. `export` reads the map once and each owner's log later, and took a shard that the log didn't name
for one never adopted. If the shard had moved in between, it read the state from before that owner. It now reads the map again.

## Clocks that are slewed or jump

The first margin, 3.0 s against 3.2 s, allowed 6%. That is ample for quartz, but chrony corrects an offset by slewing at up to a
twelfth, and `CLOCK_BOOTTIME` is slewed with it. Two machines may be slewed in opposite directions, a ratio of 13/11.

| Option | Outcome |
| --- | --- |
| Expire after 3.55 s | Adds 0.35 s to every failover |
| `CLOCK_MONOTONIC_RAW`, which is never slewed | It stops during a suspend, and a hypervisor's rate error would go uncorrected |
| A lease of 2.7 s | Chosen. A lapse only makes reads wait for a put, and 0.2.1's leader, which waits 3.2 s, gives the same margin |

Only the last was built. A jump can't simply be added to `Env::now`, though that was the first plan: the leader reads the same clock,
and would expire nodes early. So a holder times its lease by `Env::lease_now`, which leaps a day at each jump. A renewal that was
sent before the jump and granted after it then extends nothing, with no further rule.
