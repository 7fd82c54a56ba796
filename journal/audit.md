# Audit against the dependencies' documentation, and of the caveats

A reader who had not written the code compared it with the manual pages and headers of what it relies on, reread the
caveats in `docs/`, and read the parts that the simulator does not run. Nothing ran on NFS: those findings come from the
manual pages, and their tests wrap the system calls. "Reproduced" means that the new test fails on the earlier binaries.

## Fixed

| Finding | Effect | Evidence |
|---|---|---|
| `run` deleted its temporary directory after every failure | When all nodes were killed, or a task threw after hours, the snapshots went too. So did a result that could not be printed. | Reproduced |
| Publishing the solution file took a missing partial file for "already published" | If it was deleted after the last write, the job finished with no file, or with an older job's. | Reproduced |
| A deposed writer could create the partial file again after its removal | A slow member could then publish a file with a hole over the complete one. | By reading; no test |
| The manifest was written without a look at the shard files | With one node on a cloned directory, two incomplete snapshots replaced the intact ones. The caveat only said "not detected". | Unit test |
| `create(..., this_node)` in set-up code threw `unknown_node` if the node got its notice before it became the home | A leave failed the job. So did re-executed set-up code that named a crashed node. | Unit test |
| `squeue` and `scancel` take filters from `SQUEUE_*` and `SCANCEL_*` | With a partition in the user's profile, the submitter saw none of its jobs and submitted more. | Reproduced on Slurm |
| `SSL_get_error` needs an empty error queue, and `SSL_read_ex` does not clear it | A `Client` in a program that also uses OpenSSL lost connections. | Unit test |
| close(2): NFS can report a full disk only at `close` | An empty file replaced the contacts, the token or the problem. | Unit test |
| rename(2), link(2): a retransmitted request can report failure | A stored manifest or a published solution file counted as an error. | Unit test |
| Manifests were looked up without revalidating their directory | A cached "no such file" could get a complete snapshot deleted as failed. | By reading; no test |
| The job directory's own name was never synced | POSIX allows a power loss to drop it, with all snapshots and markers. | By reading; no test |
| SIGXFSZ had its default action | `ulimit -f` killed the node instead of failing the write. | Reproduced |
| `write` to an inherited non-blocking pipe | The result was not printed. | Reproduced |
| An inherited `SIG_IGN` for SIGCHLD makes `waitpid` fail | The submitter took each successful `sbatch` for a failure. | By reading; no test |
| Type ids used `is_signed_v<char>` | Objects with strings had other ids on ARM or with `-funsigned-char`. | The sample snapshot, see below |
| The progress sampler's thread had no crash handler | A task that crashed there was neither named nor counted. | By reading; no test |

**Wrong guess.** I expected `exec srun` to turn the SIGTERM of `scancel` into SIGKILL. On Slurm 22.05 with
`proctrack/linuxproc` the nodes leave cleanly, with both scripts. That is now a test. The first version of the filter test
passed on the old code, because it also set `SBATCH_WAIT`, which blocked the submitter until the search had ended.

## Checked and sound

- **Asio.** A concurrency hint of 1 keeps the locks, so `post` and `stop` from other threads are safe. `async_wait`
  rearms epoll, so one `recv` per wake-up loses no edge. A timer that fires while it is moved only causes a spare poll.
- **OpenSSL.** A server without a certificate completes only with the key, and the client trusts no authority.
- **Signals and fork.** Handlers use only atomics and async-signal-safe calls, and the child only such calls before `execv`.
  The main thread forks, so `PR_SET_PDEATHSIG`, which follows the thread, is right, and `getppid` closes its race.
- **Exclusive creation.** A retransmitted `mkdir` leaves a run without a founder, which the next node replaces after 5 s.
- **Markers.** A damaged snapshot falls back only to a point that no marker forbids, also across runs.
- **The monitor thread.** A worker that is descheduled between two tasks shows either no running slot or a task after which
  it sees the signal. The held chunk carries the unpublished result, and the worker's next publication replaces both.
- **The sampler.** It has its own bags and buffers, never samples set-up code, and sends no proposal or update.
- **Cancelled calls.** The workers are reset before the object service cancels their calls, so `cancelled` fails no job.
- **Restored sessions.** Session ids can repeat after a restart, but a request with another run's id is dropped.

## Left alone

- After a fall-back from a damaged snapshot, the damaged one counts as one of the two that are kept, for one interval.

Five more findings were first left alone and then fixed: copies that shared a partial solution file, and a deleted one that
only the writer noticed (solution-stream.md), markers on a block-level clone (job-directory.md), shared libraries
(program-fingerprint.md), and the OOM killer (memory-exhaustion.md).

## The sample snapshot

A snapshot rarely catches chunks in an outbox, so the sample's search is a chain that keeps six nodes stealing, and the
recorder takes snapshots every 10 ms until one has every feature. A resumed job must be told from one that silently started
over: leaves count whether they ran in the recorded job. The sample has no solution file, whose absolute path is part of
the problem, and no staged parts. g++ 12 wrote it. Builds with clang 19, and with `-funsigned-char`, resume it exactly.

## Second audit: locks, memory limits, fingerprints and large values

It covers the changes since commit 5f97cd4, and its reader wrote none of them. Again nothing ran on NFS.

| Finding | Effect | Evidence |
|---|---|---|
| The nonce file was opened read-only. An NFSv4 server then grants a read delegation, under which the Linux client keeps its locks to itself and answers `F_GETLK` without the server (`_nfs4_proc_setlk`, `do_getlk`). | With default mount options, a join from another machine would see no lock, and wait up to 1.3 s of its 2 s for a refresh. No wrong admission. | The kernel's source. A unit test checks that the lock prevents a read lease. |
| cgroups(7): a version 1 line lists its controllers with commas | The limit of `cpuset,memory` was missed, so such a node sent no memory alert. | Unit test |
| fnmatch(3) takes a group with an unbalanced bracket as literal text | A typing error in `LIFELINE_IGNORED_LIBRARIES` also disabled the list of platform libraries, and the node was refused. | Reproduced with glibc's function; cluster test |

**Checked and sound.**

- **Locks.** `l_pid` is 0, as open file description locks require. `F_OFD_GETLK` ignores the caller's own lock, and the
  descriptor closes on `exec`. Every error, and a lock that the server has dropped, leads to the wait for a refresh.
- **Memory.** `RLIMIT_RSS` is in bytes, and `statm` in pages. `max` in `memory.max` fails to parse, which means no limit.
  Swap and reclaimable slabs of a control group do not count as available; that can only cause a spare alert.
- **ELF notes.** Padding follows the segment's alignment of 4 or 8. The first object of `dl_iterate_phdr` is the executable,
  and the copied headers stay valid, since nothing is unloaded before they are read.
- **Large values.** No spliced buffer reaches Asio or OpenSSL: the queue owns it, and copies fragments into a record. The
  registry drops an entry before its buffer is freed, so a reused address finds no stale owner.
- **Signals, OpenSSL.** No handler and no OpenSSL call has changed.
- **Solution file.** The size is checked after an `open`, which revalidates it on NFS, and the directory is synced after the link.

**Left alone.**

- A constant `--build-id=0x...` hides a change of code from the fingerprint. No linker does that by default; the manual says so.
- The nonce file is not synced by itself. The first snapshot syncs the run's directory, and only a snapshot needs the nonce later.
- A founder counts the alert file of a process that is still alive. Three such files fail the job, and `lifeline restart` resumes it.
- A session id holds 24 bits of its owner's id. After 16 million joins in one run, a live session could be closed, with a named error.
