# Releasing constants

Nodes dropped their copy of a constant two phases after its last use, but its three homes and every snapshot kept it until `destroy`. A search that
stores a table for each round grew without bound.

| Option | Verdict |
|---|---|
| Destroy what no task has read for a round | On paper: a round may carry a reference that it reads only later. That worked before. |
| Count references | On paper: a reference is 16 trivially copyable bytes, and users copy it as bytes. |
| Tag references, and pin a constant when an object stores one | On paper: it changes the arguments of recorded set-up steps, so a snapshot of version 1 could not resume in set-up code. A register that gets a new table in each round would still leak. |
| **A conservative mark and sweep between rounds** | Built. |

No task exists between rounds, so the roots are the completed round, its result and the objects. Any 8 bytes that equal a constant's id count as a
reference. References inside a constant are found when it is stored, since they may straddle its chunks.

The sweep precedes the set-up code, and happens at most once for each phase. Set-up code that runs again gets the recorded results of its calls. A second
sweep would destroy the constants of the first run, which the recorded steps would not create again, and those whose last reference the first run has
overwritten. My first version recorded the phase only after a sweep, which had the first of these faults; I found it by rereading.

Objects are scanned 512 KiB per shard and call, and only once the new garbage is an eighth of their size. A program without a `Constant` pays nothing.

Measured with `value-search run --nodes 3 --workers 1 --round-count 40 --constant-size 20000000`, one run: 253 MiB in the largest process, for 800 MB of
constants.
