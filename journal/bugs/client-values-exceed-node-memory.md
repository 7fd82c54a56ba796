# Clients of one large object pushed its nodes over their memory limit

**Found by** a model that tested this release.

**Symptom.** Four clients that read a register of 10 MB took nodes above a limit of 200 MiB. A workload manager that killed those failed the job with `task_crashed`.

**Cause.** The tester suspected the values in transit, which grow with the number of clients. That was half of it. `malloc` also keeps freed blocks of up to 32 MiB in the arena of each thread,
and the pool threads take turns with the copies of a value.

**Fix.** R143: a client asks its home for a permit before it sends 1 MiB or more, and the home delays batches on large shards while replies fill an eighth of its memory. A node with less than 4 GiB
maps each block above a 128th of its limit. Pausing the reads of a connection would also have stopped its renewals and route requests.

| Peak MiB of the home, with 5 nodes and a value of 10 MB | Before | Mapped blocks alone | Both, with a limit of 200 MiB |
|---|---|---|---|
| 4 clients, 10 reads each | 211 | 96 | 97 |
| 40 clients, one read each | 450 | 184 | 144 |
| 40 clients, a `create` and a write each | 611 | 420 | 107 |

Each figure is one run of three such rounds, under a load of 60 to 90 on 32 cores. In the first two columns, the limit was 500 MiB for 40 clients.

**Cost.** A large call takes one more round trip. Mapped blocks cost page faults: the three rows took 6.5, 5.8 and 84 s, against 3.1, 2.9 and 133 s, where clients had repeated dropped uploads.
A transfer counts for only a lease, so many clients on very slow links can still exceed the bound. Monitors and tasks need no permit.

**Test.** `ClientMemory.R143UploadsFollowTheMemoryLimit`, `ClientMemory.R143RepliesFollowTheMemoryLimit`, `HeapDeathTest.LargeBlocksAreMappedUnderASmallMemoryLimit`.
