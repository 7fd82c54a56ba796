# One job, one history: the order of runs

Since clients became durable, two runs of one job are no longer interchangeable. Three places still assumed so: a finished result had no fence, a *private* run (one that `--seed` members found) answered clients, and
such a run took the number of the directory's next run. Testers lost acknowledged updates through each.

## Fencing an answer

| Option | Verdict |
|---|---|
| Fence only if the job has objects, or the later run has a log | The later run can get its first client after the check. |
| **Fence every result** | Chosen. A writer that is silent for the recovery timeout loses its answer, and the job repeats the work since the snapshot. |

## Private runs

| Option | Verdict |
|---|---|
| Delete them; the members wait for a directory | Simplest, but a job whose directory is gone for good could no longer finish after a lost shard. |
| Keep the number of the lost run, with a new nonce | All comparisons would stay. But R132 needs the nonce of the claimed ancestor, and an evicted member could not tell that the private run is later. |
| Execute requests and hold the replies | The client would resolve its earlier batches against a run that lacks their history. |
| **Hold the requests, and order runs by (claimed number, private runs since)** | Chosen. Clients, tools and nodes all compare that rank. |

The directory lists at most 16 members. Those tell the old voters and a sample of 16 others when they have joined, and so on, so the announcement reaches a large run without a broadcast by one node.

## Two runs that cannot meet

If every listed member has gone and the new node has another address, neither side knows the other. Release 0.3.0 refused to start then, by a marker. That also refused every restart after a kill of all nodes, which looks the same
from the directory. The second run stays allowed: the old one answers no client and cannot store its result in the directory. It wastes its machines, and its members print their own answer, unless [the job has had a client](unconfirmed-results.md).

## The simulator

`--seed-members` adds such members, the departure of all nodes with the directory, and private runs. Each fix was removed in turn:

| Removed | Detected by |
|---|---|
| The fence of an answer in `JobDirectory` | Both `R65AnswerPauses*` scenarios. 200 random seeds missed it, because the check in `conclude_job` leaves only a short window. |
| The ownership of partial files | 6 of 200 seeds |
| The rank | 6 of 200 seeds |
| The test of R214 for answered clients | 3 of 200 seeds |

The first model had no private run in 300 seeds: a crash of the nodes with the directory usually took the quorum too. They now leave, and shards are lost more often meanwhile. The announcements between runs
and the reply gate are modelled there, not run; the cluster tests and the main simulator cover them.
