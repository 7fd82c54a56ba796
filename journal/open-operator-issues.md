# Faults of joins and job files that were left open

These are arguments from reading the code. Nothing was built for them.

| Fault | What was considered | Why it stays |
|---|---|---|
| A `--seed` member that is cut off at the end gets no result | The other nodes wait for evicted members before they exit. | They cannot tell a cut from a crash, so every job with a lost machine would hold all its nodes for the timeout, and a longer cut would still miss it. |
| A launcher of `--hosts` starts later than the join timeout after a short job | [Its parent waits](bugs/late-launcher-misses-result.md) until then. | No process remains that could answer. |
| A moved job needs space for a copy of a partial file beside `FILE` | It takes the file over if that has moved too. | A takeover truncates the file to the job's snapshot. Another copy of the directory may have a later snapshot, and would [lose its lines](bugs/older-copy-truncates-partial-file.md). The present failure deletes nothing. |
| A job with objects loses its only directory and then a shard, and stops | It starts from the root tasks if it has had no client. | The count of logged requests is in the shards, and one is lost. The view would need the flag before the first reply, which adds a view to a client's first call. |
| No node joins on a full disk with copy-on-write, once all listed members have left | A reserve file that the writer deletes, or addresses in the names of empty files | Any process can take the freed space, and a new name needs space too. |
| Joiners wait 3.5 s for a silent sole member | A shorter timeout | A founder that stalls for 1 s would then be replaced, with its work. |
| A start on a copy that still looks empty founds a new job | | Nothing in the directory distinguishes it from a new one. |
| A module's `logging.basicConfig(filemode="w")` truncates the caller's log from each node | | Nodes import the modules, as the workers of `multiprocessing` do with `spawn`. |

NFS 4.0 and the key types of snapshot formats 1 and 2 were not examined again.
