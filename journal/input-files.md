# Mapped input files

A table of 2 GB that `add_file` parsed became part of the problem. It was encoded, written to the job directory, sent to each joiner and decoded:
51 s and 3.8 GB per node.

| Option | Verdict |
|---|---|
| The problem holds the path, and the fingerprint covers it | On paper: a copy on a node's local disk, or a job that moved, would be a different problem. |
| **The problem holds only the fingerprint; the job records the founder's path as a default** | Built. |
| Send the file to a node that lacks it | Not built: it needs a cache directory and a policy to clean it, and `Constant` already serves data that should be sent. |

The fingerprint is read with `pread` on up to 16 threads. Reading through the mapping would put the whole file into the resident size of every
process, which memory limits count, and would turn an I/O error into `SIGBUS`. A node that joins through a seed learns the list of files from the
contact's summary, ends that session, maps them, and starts over, so the network thread never waits for the disk.

Measured with `value-search run --nodes 4 --workers 2 --table FILE`, 2 GB in the page cache, on a shared host: 0.16 to 0.31 s for the whole job,
and 21 MB in the largest process (three runs).

A mapping shows later writes, which would give a wrong answer silently. Copying is what we wanted to avoid, and Linux has no mandatory locks. So each
node compares size and modification time twice a second, as does the node that runs set-up code or `report`. That is exact for a file that all nodes share,
up to the attribute cache of NFS. A write to one node's own copy in the last half second of a job can escape it.
