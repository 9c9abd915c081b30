# Telling a bucket from its copy

## The problem

A restore drill on a copy of the bucket destroyed the original's data. The copy holds the original's addresses and needs its secret,
so the drill's coordinator told the original's nodes that it led a later term, and they believed it. Two clusters with one log bucket
swept each other's files. And `s3://logs` was resolved by each reader's environment, so a leader could seal an empty twin of a log.

## Between processes

| Option | Outcome |
| --- | --- |
| A stored cluster id | The copy has it too |
| The bucket's URL in the id | One bucket has several addresses (a proxy on each machine, as in our own tests), and a copy on another store may have the same one |
| A fresh challenge through the store for each connection | Sound, but no connection could be made during an outage, and 300 nodes make 90,000 |
| A mark that each process leaves as it starts, checked both ways | Chosen. The original's marks are in the copy, but the drill's is not in the original |

Only the last was built; the others fail on an example. Marks alone would still cost a read for each pair of processes, at the worst
time: after a failover, or while the store is down. Agreement is transitive, so a greeting names the last coordinators that its sender
agreed with, and standbys greet each leader. A node then reads one mark in its life, as a rule. Finding a mark is not agreeing: the
drill finds the original's marks, so only a verdict from both ends makes a witness.

The first plan was a new ALPN name. rustls refuses a client that offers only names that it doesn't know, and 0.2.1 would take any
offer that included its one name for a raw stream. So a process says that it greets by a second name in its certificate.

Admitting every 0.2.1 peer would have left the likeliest drill open, which is to try this upgrade on a copy. An old peer can't prove
anything, but its leader's log can: it grows in the live bucket, and stands still in a copy. The cost is that a lone coordinator that is
upgraded before its nodes refuses them until they are upgraded too. A copy that is being mirrored as the drill runs also grows, and
defeats this check, though not the marks.

## Log buckets

A copy's leader needs no peer to do harm there, since it seals and sweeps through the store. A token that both buckets rotate was
rejected: whoever rotates first after the copy wins, and that may be the drill. So the `owner` file records where the control bucket
is. A process whose own address for it differs looks there for its own mark. The address is relative when both are on one store, or
every process would depend on the proxy of whichever node made the claim.

Writing the endpoint into every log bucket's URL would have frozen it into packs for good. It is written only where it differs from the
control bucket's. A bucket can then be known by two URLs, which the sweep bears because it names files without their bucket.

## The probe

It passed a store that ignored conditions but took one write a second to a key, since eight of nine puts failed and it counted only
successes. Now the last put is repeated until the store either takes it or refuses the condition.
