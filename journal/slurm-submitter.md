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

## Counting jobs without trusting `squeue`

**Problem.** "All state is in Slurm" was wrong. With `--clusters=X` the local `squeue` lists nothing, and every poll submitted
`--max-nodes` more. Reading for the same kind found a second cause: `sbatch` can fail with a timeout after the controller has
accepted the array, and the retry with half the size then added up to as many again.

| Option | Why not, or why |
|---|---|
| Pass `--clusters` on to `squeue` | Fixes one cause. The option also comes from `SBATCH_CLUSTERS`, `-M` and site wrappers, and `a,b` lets Slurm choose. |
| Keep every job that `squeue` omits | Slurm forgets ended jobs after `MinJobAge`, so a resumed submitter would never submit again. |
| Cancel every omitted job and replace it | Never exceeds the limit, but a blind `squeue` makes it cancel healthy nodes forever. |
| Record the ids that `sbatch` prints, poll at once, and cancel only jobs that were listed and then omitted three times | Chosen. The cluster comes from the same output. |

The record is a file, and `squeue` adds what a killed submitter failed to write. After a failed `sbatch` the queue is read again
before the next attempt. `scancel --quiet --name=...` exits 1 without a message for an id that Slurm has forgotten, which is how
that case is told from an unreachable controller. Dropping `--name` would give exit code 0, but could cancel an unrelated job after
Slurm has reused the id.

**Backoff.** One backoff served all failures and only progress at a job's exit reset it. There are now two: one for rejections,
reset by an accepted submission or by the end of a job, and one for exits without progress. A failed `squeue` delays nothing.

**Inside a job.** `sbatch` exports the enclosing job's `SLURM_*` variables, and `srun` takes them as its own options. They are removed
only if `SLURM_JOB_ID` is set, because elsewhere a variable such as `SLURM_CPU_BIND` is the user's choice.
