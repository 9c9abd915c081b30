# Uneven machines

## The questions, written before the runs

[The run at full size](the-full-size-table.md) had three times the processes that its functions need, moved 1,300 shards a second, and kept its tail. No other build ran on its machines.
One machine can't say why: a thread that stands in for a host is steady, and takes no time to wake an idle core.

1. On one set of 24 machines, in turn, is today's build slower than 6313473?
2. Which of the rules that avoid slow machines pay there, each by itself: favours, racing an offer, withdrawing, and emptying a slow node?
3. What does an object wait for when its opening is slow?

24 nodes are the fewest that have scribes, several slow machines at once, and room to avoid them.

A second fleet, of 14 nodes, asks what an opening's crowd waits for after its split has been ordered. It takes that many to serve a crowd that swamps one owner several times over.

A third, of 24 again, asks whether the changes below hold on machines that they were not tuned on, in three runs of each build in turn, and whether a node should lag in a slow region too.
