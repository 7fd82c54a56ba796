# Nodes that share a limit of process ids exit (open)

**Found by** a model that repeated the case of [spare worker processes](spare-processes-exhaust-limits.md) under load.

**Symptom.** Three Python nodes with two workers each need about 50 ids, and share a `pids.max` of 75. Their tasks use a `Table`, and one node pauses for 1.5 s.
A node exits with "Resource temporarily unavailable", or aborts on that `std::system_error`. If the others do too, the caller gets that text or "no member of the job answers". No answer was wrong.

| Code | `pids.max` | Jobs | With that error in a process | Without a result |
|---|---|---|---|---|
| c87a65d0 | 75 | 119 | 52 | 20 |
| 2623e57c | 75 | 115 | 51 | 18 |
| 2623e57c | 110 | 60 | 0 | 0 |

The jobs ran side by side on 32 cores with a load of 20 to 70. So the changes between these commits are not the cause, although the first 15 jobs of c87a65d0 all finished.

**Cause,** from samples of the group's threads and by reading. A node fills its [reserve of 12 blocked threads](thread-limit.md) before its first optional thread.
In the samples, one or two reserves held 12 or 24 of the 75 ids, and some groups were at the limit. `wait_for_reserved_slot` releases only the reserve of its own process.
A node that has none therefore cannot start an essential thread, while another node keeps 12 idle ones. The thread that fails was not identified.

**Fix.** None was tried. `start_optional_thread` could count the free ids of the control group before it fills the reserve, as spare processes do. Until then, allow 20 further ids for each node.

**Test.** None. The case needs root and a control group, and depends on the timing.
