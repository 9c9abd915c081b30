# The lower peak on three nodes

## The problem

[Beside 6313473](cheaper-requests.md#the-result-both-aims-are-missed-and-the-peak-may-have-fallen), 455ecbb0 peaked at 797, 752 and 0 saved writes a second, against 910, 950 and 737.
A node's death after the climb stalled objects for 8 to 10 s, against 6. We guessed that delay near the peak made the leader move shards.

## How the changes could break a promise

| Promise | How it could break | What prevents that |
| --- | --- | --- |
| Invariants 1 to 7 | | One change picks a node for a request that has not run, and the other a header of a refusal. Nothing stored or sent between nodes changes |
| A slow node's handlers leave it | Every other node declines to start them | Only one that is both busy and delayed does. It still takes those that it has warm |
| A function runs somewhere | Its home has too many starts, and the others are nearly full | It gets 503, as it did whenever their wait was over 10 ms |
| A region is well soon after an overload | A failover during one keeps `Retry-After` short | For 12 s only, in which it is 6313473's. Nodes that fail more often than that would keep it so |
