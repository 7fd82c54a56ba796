# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. The files describe the time at which they were written; [the manual](../docs/architecture.md) describes the present.
[bugs/](bugs) has one note for each bug, named after its symptom. All testers and reviewers were language models.

## Membership and failures

- [Failure detection: round trips between the nodes that can block each other](failure-detection.md)
- [Congestion and silence: a lease is counted in round trips (R250)](congestion-and-silence.md)
- [A refused connection is no proof of an exit](refused-connections.md)
- [Reports through the tree](report-tree.md)
- [Joins while another node is silent](silent-joins.md)
- [A live replica is evicted before its peers crash](evicted-replicas.md)
- [Silent replicas of object shards](silent-replicas.md)
- [Stragglers: a node measures itself against its neighbors, and leaves](stragglers.md)
- [A loaded link is judged by the job's own traffic](link-speed-from-traffic.md)
- [Losing the founder, and load on the file server](founder-loss.md)
- [Rules that seem to exist only to avoid a restart](rules-that-avoid-a-restart.md)
- [States in place of flags in the membership layer](membership-states.md)

## Replication and placement

- [Replication: adopt the longest log, and never undo an entry](replication-log.md)
- [Placement of replicas](placement.md)
- [The order of copies in a handover](handover-order.md)
- [Changes of membership on saturated machines](overload-limits.md)
- [Shares of the pools by speed](pool-shares.md)
- [Waves under constant churn](waves-and-views.md)
- [Task shards retire](shard-retirement.md)
- [Letting a pool grow, and placing it evenly](shard-splits.md)
- [Copies of object shards as pages](page-copies.md)
- [Nodes with little memory](small-nodes.md)
- [Flat memory under churn](memory.md)
- [Taking the objects off the network thread](executor.md)

## Network

- [Transport](transport.md)
- [Flow control](flow-control.md)
- [Fewer packets and connections in large jobs](two-hop-routing.md)
- [A budget of packets instead of pacing](packet-budget.md)
- [Results of any size](large-messages.md)
- [Large values travel outside the view](large-values.md)
- [The network thread holds large values by reference](large-values-by-reference.md)

## Tasks, steals and rounds

- [The worker pool](worker-pool.md)
- [Tasks that block on shared objects](blocked-workers.md)
- [Searches without parallelism, and one node against OpenMP](chains.md)
- [What a remote steal costs](steal-cost.md)
- [Stealing before running out](steal-policy.md)
- [Remote steals, short rounds and start-up](steal-tuning.md)
- [Running stolen chunks before the commit](speculative-steals.md)
- [Chains of steals on machines that stall](steal-chains.md)
- [Termination: waves that wait, and phases](termination.md)
- [Short rounds](short-rounds.md)
- [Starting and ending a round in few message delays](round-latency.md)
- [A paused node holds every round (open)](silent-node-in-rounds.md)
- [Rounds on 500 machines: the overloaded home of a record](record-home-overload.md)
- [The first tasks of a joiner (open)](joiner-shares.md)
- [Large checkpoints, results and reports](large-checkpoints.md)
- [Joins while the pending tasks are large](large-tasks.md)
- [Large results](large-results.md)
- [Tasks travel to their keys](unique-tasks.md)
- [The checkpoints of a saturated closure](checkpoint-lag.md)

## Shared objects

- [Requests to objects](object-requests.md)
- [Storing and moving objects](object-storage.md)
- [Deferred updates and bounds](deferred-updates.md)
- [A repeated task must not see its own past](repeated-tasks.md)
- [What a job reads of the updates of abandoned tasks](abandoned-values.md)
- [Telling a repeated step of set-up code from a new one](set-up-steps.md)
- [A repeated task undoes a client's update](uncommitted-updates.md)
- [Reads that share packets](read-batches.md)
- [Table reads at memory speed](table-reads.md)
- [Batches of table calls in a large job](table-batches.md)
- [A slow shard is not a silent one](slow-shards.md)
- [Copies on nodes without spare CPU time](overloaded-copies.md)
- [A node's cache, and remembered table entries](node-cache.md)
- [Releasing constants](constant-collection.md)
- [Type ids](type-ids.md)

## Snapshots, clients and the job directory

- [Snapshots and the restart marker](snapshots.md)
- [Snapshots that finish](snapshot-capture.md)
- [The final snapshot when all nodes leave (R31, R32)](final-snapshot.md)
- [Few and incremental snapshots](incremental-snapshots.md)
- [The parallel restore](parallel-restore.md)
- [Members without the job directory](storage-writers.md)
- [One job, one history: the order of runs](run-ranks.md)
- [May a run without the job directory publish its answer?](unconfirmed-results.md)
- [Faults of joins and job files that were left open](open-operator-issues.md)
- [Output commit](output-commit.md)
- [Model checking of output commit](output-commit-model.md)
- [The files of the client log](client-log-files.md)
- [Suspected losses of clients' updates](client-loss-leads.md)
- [Client journals](client-journals.md)
- [A replay of client journals that is deferred to each update's round](deferred-journal-replay.md)
- [The job directory](job-directory.md)
- [One guard and one set of rules for the files of a job](job-files.md)
- [Job identity](job-identity.md)
- [Saved work in a job directory](saved-work.md)
- [Leads about the job directory that did not reproduce](leads-not-reproduced.md)
- [The job directory on NFS](nfs.md)
- [Streaming solutions exactly once](solution-stream.md)
- [Where the partial solution file lies](solution-location.md)

## User code

- [The simple interface, and long tasks behind short ones](simple-interface.md)
- [Optional members are found by name](optional-members.md)
- [The codec accepts only what it reproduces](exact-codec.md)
- [A class that is copied as bytes is declared free of pointers](declared-pointer-freedom.md)
- [Numbers are exact, or the job fails](exact-numbers.md)
- [Nodes that compute differently](derived-data.md)
- [Declared derived data, and one order of start-up](declared-derived-data.md)
- [What a C++ node lacks of the user's process](state-outside-the-problem.md)
- [Shared libraries in the program's fingerprint](program-fingerprint.md)
- [Mapped input files](input-files.md)
- [Long tasks](long-tasks.md)
- [Stopping without losing work](stopping.md)
- [Child processes, and tasks that outlast a notice](child-processes.md)
- [Crashes of user code, and `replay`](user-code-crashes.md)
- [Tasks that exhaust a node's memory](memory-exhaustion.md)
- [Worker processes](worker-processes.md)
- [When a worker may be a fork](independent-workers.md)
- [The Python binding](python.md)
- [One description of a Python search](python-transfer.md)
- [Python tasks by value](python-tasks-by-value.md)
- [Which Python values the nodes may compare](python-values.md)
- [Changes to imported Python modules](module-state.md)
- [Comparing a Python search with its caller](caller-comparison.md)
- [Checks that hold for every Python task](python-every-task.md)
- [Changes inside the objects of libraries by `make_root`](python-repeated-root.md)
- [Files that a repeated Python import writes](python-repeated-import.md)
- [Returning to a Python instance](python-returning-worker.md)
- [The identity of a Python job](python-job-identity.md)

## Skeletons and solvers

- [The skeletons](skeletons.md)
- [Skeletons that change one state in place, and skeletons with keys](moves.md)
- [Folds](fold.md)
- [The K best solutions](best-solutions.md)
- [A default tolerance for any unit](default-tolerance.md)
- [Caveats for which no default can be right](caveats-without-a-default.md)
- [Best-first search](best-first.md)
- [The proven bound](proven-bound.md)
- [Many instances in one job](instances.md)
- [The maximum clique search](clique.md)
- [The columns of an edge list are declared](edge-list-columns.md)
- [The knapsack search](knapsack.md)
- [The Ising search](ising.md)
- [The UTS kernel](uts-kernel.md)

## Tools

- [The node process and the launcher](node-process.md)
- [The schedule format](schedule-format.md)
- [`APP check`](search-check.md)
- [Estimating progress](progress-estimate.md)
- [Recording the timeline](timeline.md)
- [The Slurm submitter](slurm-submitter.md)

## Tests

- [The simulator: its model, what it found, and what it measured](simulator.md)
- [Checking that a loss was unavoidable](avoidable-losses.md)
- [Simulating the succession of runs](succession-simulator.md)
- [The program generator](program-generator.md)
- [The generator of Python scripts](python-generator.md)
- [The promise check and the outage tests](promise-check.md)
- [The last check of the promises before release 0.5.0](promise-check-0.5.0.md)
- [Tests and checkers that were changed or replaced](replaced-tests.md)
- [New-user trial](new-user-trial.md)

## Measurements

- [The baseline](baseline.md)
- [What the peers of the benchmark are](benchmarks.md)
- [Runs on many machines](many-machines.md)
- [A closure on 200 machines](closure-on-200-machines.md)
- [Measurements up to release 0.4.0](measurements.md)
- [Every kind of search on 1,000 machines](thousand-machines.md)
- [Where the time goes on 500 machines](where-the-time-goes.md)
- [Where the time goes on 500 slower machines, after the fixes](where-the-time-goes-2.md)
- [Where the time goes on 500 machines, with the limits on overload](where-the-time-goes-3.md)

## The project

- [Design review](design-review.md)
- [Audit against the dependencies' documentation, and of the caveats](audit.md)
- [Making the structure checkable](code-structure.md)
- [What the users' manual says, and where the rest went](users-manual.md)
- [The pages on the internals](internals-manual.md)
- [Build and installation](build.md)
- [CI filled its disk](ci-disk-space.md)
- [CI keeps builds away from real nodes](ci-schedule.md)
