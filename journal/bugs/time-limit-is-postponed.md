# A time limit did not end a submitted job, or printed no incumbent

**Found by** a model as tester of the operator's tools, on a private Slurm.

**Symptom.** `lifeline submit ... --time-limit-s 4` had made ten runs after a minute. Nodes that were replaced in time never reached their limit. `run --hosts` and `node` printed no incumbent.

**Cause.** Each node counted from its own start, and the submitter replaced every node that exited. Only `run` without `--hosts` printed the progress.

**Fix.** A joiner adopts the remaining time of the member that it asks, so the limit outlives the node that had it. The first node of a submission stores its deadline in `slurm/deadline`, which outlives runs. Later nodes
and the submitter read it. The submitter then cancels pending jobs, waits for the final snapshot, prints the progress and exits 75.

Ending the submitter at any suspension was rejected: a reclaim of all nodes is one too, and a killed submitter would leave pending jobs that resume the search. Keeping the deadline in the directory for plain `node`
was rejected too, because a rerun after a kill could not be told from a replacement, and would suspend at once.

**Cost.** A submission's limit depends on the agreement of the machines' clocks, and includes the time for which all nodes are preempted.

**Tests.** `test_time_limits.py`, `test_first_launcher_prints_the_incumbent_at_the_time_limit`.
