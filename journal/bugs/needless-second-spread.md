# A crowd that had been met was moved again

**Found by** the simulation, once its streams of random numbers had been separated. It is in 0.5.0.

**How it showed.** 40,000 requests a second were all served 1.05 s after they began. At 3.3 s the leader moved seven shards again, and their callers waited. The nodes that they left were 78% busy.

**Cause.** In mid-sale, shards leave only a full node, and that is judged by need. Need includes the rise that is foretold from the gap between the present rate and the usual one.
The usual rate takes 4 s to catch up, so two seconds after the crowd had stopped growing it was still taken to grow by 1.58 times.

**Fix.** Once a crowd has gained under 5% in a second, the foretold rise no longer counts towards a node being full. The first spread, and a crowd that goes on growing, are judged as before.

**Not chosen.** Ending the foretold rise altogether. It also sets the width of the first spread, and of an heir's, and we had no time to measure those on real processes.

**Test.** `a_crowd_that_needs_every_node_has_them_within_two_seconds`, whose seed 0 fails without the fix. Its nine seeds had passed by luck.

**Wrong guess.** That the first spread had left some node too much. It gave none more than three shards.
