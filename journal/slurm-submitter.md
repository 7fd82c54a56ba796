# The Slurm submitter

**Problem.** Slurm does not replace a preempted job that exits in time, so something outside the search must. That
process runs on a login node and will be killed.

**State.** Options: a file of job ids, or none. A file is wrong whenever the submitter dies between `sbatch` and the write.
All state is therefore in Slurm, under a job name derived from the job directory, and the default directory is derived
from the command. A lock would block the takeover from a hung submitter and is unreliable on NFS, so the newest submitter
writes its name to a file and older ones exit. If two submit in the same interval, the next poll cancels the surplus.

**Arguments.** They travel as one shell-quoted argument of a constant script. In the script's text, a CR LF would meet
sbatch's check for DOS line breaks; as separate arguments, `:` is the separator of heterogeneous jobs. CLI11 would expand
`[1,2]`, so `main` cuts the command line at `--` before it parses. The test passes 18 such arguments.

**Failing programs.** The exit state cannot decide: `/bin/true` and a clean leave are both COMPLETED, and a suspension is
FAILED. "The job had a contact file" cannot either, since a program that runs out of memory after start has one. The rule
is: jobs disappeared, Slurm does not list them as reclaimed, and the committed task count in the timeline has not grown.
It counts at most one failure per submission, because the exits of one array spread over several polls. One broken machine
beside a healthy search never ends the submitter; it costs one job per poll.

**A finished directory.** With the default directory, editing an input file and submitting again would have printed the old
answer. The submitter now lets `APP node` compare the fingerprints first.

**Wrong guess.** I expected a 1-CPU job to see one CPU. Without `task/affinity` it saw all 32 and started 32 workers, so
`--cpus-per-node` also sets `--workers`.

**Test.** The daemons run in network and pid namespaces, so killing one process ends everything. A cluster is up in 1.1 s,
and the tests take about 35 s on 4 processes.
