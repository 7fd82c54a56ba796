# The journal limit throttled a home of 20,000 objects

- **Found by.** A model that tested with real processes.
- **Symptom.** At 400 nodes, a burst of clients took 26 s and 14 snapshots, instead of 1.1 s.
- **Cause.** Each loader reads the journals of all nodes, so R136 divides 128 MiB among them. A home of all objects got 2 MiB too.
- **Fix.** The shards of chosen homes share another 32 MiB. The shares are equal, so one busy home among many still has a small limit.
- **Cost.** The journals of a job can take a quarter more. The largest limit of a node is unchanged.
- **Test.** `R136OnlyChosenHomeOfALargeJobStartsNoEarlySnapshot`.
