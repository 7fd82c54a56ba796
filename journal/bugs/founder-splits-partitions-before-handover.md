# A founder splits its key partitions before it has handed any over

**Found by** the run `closure-from-one-node` on 500 machines, which had no result after 80 s. A static start takes 8 s.

**Symptom.** From second 30 on, the machines were 89% idle. The storage node on the first machine spent 60% of a core in its network thread, at only 1,000 to 2,000 packets/s. 65 joiners, whose only live seed it was, reached their join timeout.
On one host, with 120 joiners and that node confined to a busy CPU, the job tolerated no crash after 50 s. The node's profile showed `PartitionServer::receive_batch`, `take_receipt` and `malloc`.

**Cause.** A primary split its partitions until the pool had four for each member. A split needs only a view, and a move needs a copy, so the first holder became the primary of the whole pool: 2,048 partitions for 436 members.
That count is calculated, since the logs have no views. Every sender then had a stream to each of them, and each needed three copies from that node, whose polls visit all of its shards.

**Wrong guess.** The ranges of deep splits were suspected of clustering the keys in the index. They do not: the index uses other bits of the hash.

**Not fixed.** Commit 1088ca64 lets only a primary that is also a partition's owner split it. The planner gives a child another owner, so the pool then spreads like a binomial tree.
It passed the simulation tests with keys and 300 fresh seeds. Each cell is one run, unless it has two figures.

| | Without | With |
|---|---|---|
| One host at a load of 120: CPU time of the first holder in 50 s. Neither run finished. | 14.6 s | 2.4 s |
| Simulated growth from 1 to 64 nodes: views; busy workers in the second second after the joins | 99; 92% | 143; 74% |
| 500 machines: result | None in 80 s | **None in 65 and 55 s** |
| Workers' share of the CPU time | 0.0% | 2.3% and 2.0% |
| The founder's leave | 5.7 s, before any join | **9.9 and 10.0 s** |
| Reduced shares | 0 | **37 and 41** |

The runs with the change also had [the fix for joins](joiners-saturate-their-only-contact.md), and machines that were 40% slower, so the columns are no controlled comparison. On 300 machines, the leave had taken 9.9 s without it too.
The job computes with the change, but the first machine stays saturated until second 45 or later, and sends about 10 MB/s. Why its copies take so long was not traced. A likely cause is that the keys of 500 senders compete with them, since keys yield only to the copies of leavers' shards (R53).
A closure under churn also had a killed leaver with the change, and no run without it to compare. So nothing shows that it is harmless to leaves, and it was not merged.

**Next.** Combine it with a pause of the keys at a primary that is handing over far more than its share of the pool.

**Test.** `KeyRules.FounderHandsOverItsPartitionsBeforeTheySplit` is an expected failure: the founder is the primary of all 128 partitions. With 1088ca64 it has at most 32.
