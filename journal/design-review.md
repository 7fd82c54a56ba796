# Design review

One review of the whole tree against the style guide and the layer order. It used a search for repeated lines, a scan
for names that are defined twice or never used, a list of every word in the source, and a reading of the matches, the
process and file code, and the queues. It did not read every file. The product's behavior is unchanged.

## Changed

| Finding | Change |
|---|---|
| `src/runtime` held five jobs in one library, so the build could not keep their dependencies in one direction. | The layers `os`, `storage`, `client`, `runtime` and `launcher`. There was no include cycle, so files only moved. |
| The unit tests of those layers were grouped by feature. | One directory and test program for each layer. |
| Five callers each removed their own temporary directory. | `TemporaryDirectory`. |
| The simulator and the runtime each converted between seconds and durations. | `to_seconds` and `from_seconds` in `wire/types.hpp`. |
| `format_json` named both the serializer of JSON documents and the public template for results, in one namespace. The includes decided which one a string reached. | The former is `dump_json`. |
| Two benchmarks ran the same reference traffic. | `reference-traffic` stays, and the measurement `traffic` runs it. Unlike the removed mode it also proposes bounds, so earlier figures of that measurement are not comparable. |
| Two spin loops. | `uts::spin_for`. |
| One function without a caller, and 20 unused includes. | Deleted. |
| Everyday words: `Verdict`, `Welcome`, `thin_timeline`, `is_hopeless_`, `owes_publication`, `get_bystanders` and others, also in comments and test names. | `RunStatus`, `JoinAcceptance`, `downsample_timeline`, `has_publication_request`, and so on. |
| Verbs without a noun: `found`, `adopt`, `establish`, `subscribe`, `reconfigure` and others. | `found_run`, `adopt_connection`, `complete_handshake`, `register_handler`, `apply_config`. |

No source file exceeded 450 lines.

## Queues

| Queue | Limit |
|---|---|
| Messages for a peer | `max_queued_bytes` |
| Operations of a background thread | `max_pending_count` |
| Replies that wait for a client marker | `max_client_reply_count` |
| View deltas | `max_delta_count` and `max_delta_bytes` |
| Results that wait to be merged | `max_backlog_size`; the next checkpoint waits |
| Batches of a request stream | `max_batch_count` |
| Calls that wait for a batch | None at the review. Now `CallWindow`, for each worker or client. Proposals were the real risk, since they have no future. |
| Callbacks that wait for a commit | None at the review. Now `max_callback_count`: beyond it, object requests wait in their bounded queue and channel data is dropped. The node's own checkpoints still add one each. No test reaches the limit; 400 simulator seeds passed with a limit of 2. |

## Left as it is

| Finding | Reason |
|---|---|
| Three bit mixers: `mix_hash`, and `mix_bits` in `synthetic-search` and in the conservation test | Each defines object addresses or the shape of a measured or tested tree. |
| `Context` and `BagContext` repeat four one-line accessors | A common base would add a public type and save eight lines. They got one later: `TaskEnvironment`. |
| `WorkerPool` forwards ten calls to `WorkerCoordinator` | Detached workers keep the coordinator alive after the pool is destroyed. |
| `read_file` in `os` and in `workers/arguments.cpp` | The errors differ: the second throws `InputError` with text for the user. |
| `Backoff`, and two shifts in `view_log.cpp` and `snapshot_service.cpp` | The growth rates differ, so merging would change protocol timing. |
| `fork` in the launcher and `posix_spawnp` in the tool | Only the launcher needs a parent-death signal and an affinity mask before `exec`. |
| The test harness and the benchmark suite each have a process class, a table of trees and a reader of JSON lines | One polls sessions and the other times a process with `wait4`. The tables and the two-line reader could be shared, but the directories have no common package. |
| The public JSON formatter is hand-written | It keeps nlohmann-json off users' include path, and calls that library for strings and floating-point numbers. |
| `reset`, `stop`, `close`, `flush`, `push`, `poll` and `listen` have no noun | They follow the standard library and POSIX. |
| The file `waiver` and the run end `vacated` | They are part of the job directory's format. |
| `objects/gateway` has a mutex in a protocol layer | It is the queue between the workers and the network thread. |

## Second review

It read the changes to `src`, `include` and `simulator` since commit 5f97cd4, and searched them for repeated lines and
unused names. It found no dead code, and no include of a higher layer.

| Finding | Change |
|---|---|
| Three places made a random number nonzero. | `generate_nonce`. |
| Three files cast a primary's machine, and one exported `get_machine`, a name that `objects` uses for another type. | `get_task_machine`. |
| `Publication` named a worker's output and a state of the solution file. | The latter is `PublicationState`. |
| `poll_finishing` and `poll_outcome`; `is_quick`; a bare 8 in the thief. | `poll_phase_outcome` and `propose_outcome_when_ready`; `can_run_inline`; `draws_per_extra_victim`. |
| The simulator's traces showed four message types as numbers. | Named. |
| The changelog compared the unreleased version with its own earlier commits. | It lists features. |

| Left as it is | Reason |
|---|---|
| `worker_coordinator.cpp` has 478 lines, and `run_session.cpp`, `node_process.cpp` and `launcher.cpp` just over 400 | Each is one class. The first is the workers' hot path, and its `Transaction` is inlined into every operation. |
| `SpinWaiter` reads a clock in `objects` | It runs only on workers and clients, like `WorkerAccess` and the gateway. They could become a layer of their own. |
| `LargeBufferRegistry` is global state that the protocol layers reach | It decides only whether bytes are copied, never their value. |
| Two places start a detached thread to free a large result | Each is one line. A shared function would have to be in a public header. |
| `ToolServer` also keeps the connections to evicted nodes | It sends them the same summary as its subscribers. |

## Third review

It read the changes to `src` and `simulator` since commit 67d6a90, and those to `include` except the JSON formatter. A search for repeated lines found
only the set-up of two tests. `os` is now below `workers`, and no file includes a higher layer. The faults that it found are in silent-joins.md.

| Finding | Change |
|---|---|
| The planner needed "too few replicas to demote" in two places. | `must_keep_silent_replica`. |
| `QuorumNews` was an everyday word. | `QuorumUpdate`. |
| `RunPermits::get_permit_count` had no caller. | Deleted. |
| The formatter had joined two rows of the file table in `recovery_files.hpp`. | Separated. |

| Left as it is | Reason |
|---|---|
| `Coordinator::probe_deadlines_` and `EvictionPolicy::suspicion_times_` both list the suspects | They expire by different rules, so merging them changes when a demotion ends. |
| `FailureDetector` has 400 lines and three jobs: the peers, the age of the quorum, and outages | The last two could be a class of their own. They are fed by the same pings. |
| `hash_blocks` repeats a part of `run_parallel_loop` | It is in `os`, below that loop, and has 14 lines. |
| `json_members.cpp` scans JSON by hand | It exists for speed (large-results.md), and calls the library for escapes and UTF-8. |
| `WorkerCoordinator` has three source files | They share one mutex and its invariants. The arithmetic of the permits is separate, in `RunPermits`. |
| A worker index now identifies a thread, and there can be more of them than workers | The class comment says so. A new name would touch every line of the ledger. |

## Fourth review

It checked the commits 8f1e2d8, a8ba32b, 85ee073 and f43a38b for faults, and read most changes to `src`, `include` and `simulator` since
5bbc27c; the flat tables and a part of `workers` were only searched for repeated lines and unused names. It found no dead code, and no include of
a higher layer.

### Faults

Each has a test that failed before its fix: the last on real processes, the others on all three simulator seeds. None lost a task or data.

| Commit | Fault | Fix |
|---|---|---|
| 8f1e2d8 | After a snapshot, `View::snapshot_origin` held a round's input a second time, and the download did not know that copy. The joiner received it as a member, which is the stall that the commit was meant to end: 16 MB for an input of 8 MB. | The view drops the copy when the snapshot is settled. Until then the download covers it. |
| 8f1e2d8 | The first piece of 1 MiB was requested every 250 ms without a backoff. 24 joiners on one link of 10 MB/s received 490 MB instead of 192 MB, in 49 s. One joiner at 1 MB/s received 17.4 MB instead of 8 MB. | Pieces double from 16 KiB, at the price of six more round trips: 192 MB in 19 s, and 8.0 MB. |
| 8f1e2d8 | The piece timeout never shrank. After an outage of 5 s, a silent source cost seconds instead of 250 ms. | It is four times the previous piece's duration. |
| a8ba32b | A node that had once been evicted for a broken link granted no second lease for the rest of its membership. A first contact of 3.5 s, long after the repair, caused an eviction. | It withholds the second lease only from contacts that begin within four leases of its return. |
| 85ee073 | Three concurrent probes failed from one outage and counted as three attempts. A joiner with an inbound outage of 4 s exited with an error. | Concurrent failures count once. Failures after a success do not count; no test covers that case. |

Reading found no fault in f43a38b, in the transfers of `ViewLog`, or in the lifetime of the probe callbacks.

### Design

The message traces of simulator seeds 1 to 200 (1.8 million lines) are identical before and after these changes.

| Finding | Change |
|---|---|
| `FailureDetector` also tracked the quorum age and outages. | `QuorumTracker`. `get_voter_probe_age` is `get_overdue_age`. |
| `Lifecycle` asked twice whether an eviction followed an outage. | It reads `suspects_broken_link_`. |

| Left as it is | Reason |
|---|---|
| A joiner with `--seed` that is still downloading when the job ends may miss the end, and exit at its join timeout (from reading) | No member waits for a process that is not admitted. A joiner that starts after the end does the same. |
| A round that starts between a download and the acceptance is sent with the acceptance | The window is one view change. |
| The join timeout includes the download | It is documented, and an option. |
| `WorkerPoolOptions::get_resident_bytes`, although `workers` may use `os` | A test injects it. |
