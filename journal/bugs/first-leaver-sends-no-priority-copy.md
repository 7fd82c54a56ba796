# A leaver's link stayed idle while the other leavers' shards were lost

**Found by** the simulator: half of 8 nodes leave on links of 4 MB/s, while a client writes.

**Cause.** The copies that began with the first notice kept their senders when those got their notices too. The first leaver was only a backup of these shards, and sent nothing.

**Fix.** A plan with a new leaver can pass a running priority copy to a less busy replica. [The measurements](../overloaded-copies.md#the-senders-of-priority-copies).

**Cost.** That copy starts again.

**Test.** `HandoverOrder.WritesOnLinksOf4MegabytesPerSecondLoseNoShard`, which was an expected failure. At 2 MB/s the links cannot carry the shards within the notice, and the job restarts.
