# A `revert` that was given up landed after its repeat

**Found by** a model tester of the operator's tools. It is fixed for objects, and open for the keys of KV and R2.

**How it showed.** The operator's link to a node dropped packets, so the command was stopped and run through another node. When the cut healed, the kernel sent the dead
command's upload again, and the object lost what clients had written since.

**Cause.** An upload of any age was taken. `import --replace` sends the same request.

**Fix.** The command first gets a ticket from the object's owner. The owner takes only its newest ticket, once, within two minutes and at the same epoch.

**Cost.** One more request for each object that is replaced. A move between the two fails the command, which is then run again. Nodes of 0.2.1 give no tickets,
so `import --replace` waits for the end of a roll. The command of 0.2.1 sends none, and is served as before.

**Keys.** Their puts and removals are ordinary writes, which any node sends on to a partition. A check at that node would leave the way from there open, so the partition
itself would have to keep tickets, in a call of its own. That is not built. It has been shown only with a balancer that delivers a request after timing it out.

**Tests.** `data::late`. The one for keys is an expected failure.
