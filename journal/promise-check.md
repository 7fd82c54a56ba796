# The promise check and the outage tests

The check was written from the documents, by someone who had not written the system.

## Design

| Question | Options | Choice |
|---|---|---|
| Partitions | A TCP proxy acknowledges data itself. An output rule makes `send` fail with EPERM. A forward rule on a bridge drops silently. | The bridge. Namespaces have no names and end with a pipe, so nothing can be left behind. |
| Client histories | A general linearizability search; counters | Counters. An increment returns a unique value, so sorting finds stale reads and lost or repeated updates in millions of operations. |
| Efficiency | A second, static run; the system's own accounting; task time by the tasks' clocks over granted time by the recorder's | The last: it trusts no accounting, and no static run exceeds 100%. |
| Leaks | Under churn, no process lives long enough to show one. | Two nodes are paused and cut off, but never removed. |
| Power loss | | A copy of a mounted ext4 image, which lacks the writes still in its page cache. |

## Bugs found

1. **A permanently broken link delayed done to 7.6 s after the last task.** The evicted endpoint joined again within
   10 ms, its new neighbor gave it a second lease for the first contact, and the next eviction came 4.5 s later. The
   waves never had a gap. Now the second lease scales with the member count up to 64, and a fenced node that accuses a
   peer waits half a lease. By arithmetic, the first alone leaves two stalls of 3 s in a row and the second alone one
   of 4.9 s; they were only run together. From 64 nodes on, the margin to 5 s is thin.
2. **A node on a copy of the job directory joined the live run.** Its shard files and markers would go to the copy.
   Waiting for a refresh of the contact file proves identity but adds up to 1 s to every join, and a challenge file
   blocks joins on a full disk. So equal inode numbers admit a node at once, and otherwise it waits for a refresh.
3. **A full disk lost the finished result.** The nodes now print it.
4. **One node that started during a long pause destroyed an intact run.** It claimed the next run, found a restart
   marker and stopped, and the paused nodes then saw a successor and dropped the clients' writes. Now it looks for the
   marker first if any contact is only silent. The check after the claim stays, since that is the one that R13 needs.
5. **A coordinator that was cut off from three of six voters hung the job** if its successor was not among them. It
   chose to evict itself, but an eviction must leave a responsive majority, and it counted only the three that it
   reached. It now also counts voters that others have probed for it.
6. **Object sessions never expired under churn.** Long-lived nodes grew from 15.4 to 26.5 MiB in 53 minutes. Plain churn
   on loopback showed little (0.1 MiB in 200 replacements), but a snapshot did: one object shard held 1,378 sessions of
   the 1,378 ever opened. An expiry required one primary for 150 to 300 leases, and primaries changed sooner. Now a
   primary submits an expiry after every 2 leases of its term, and the replicated session counts them. Time in shorter
   terms is not counted, which only delays an expiry. The soak has not been repeated with this change.

## Wrong guesses in the checker

- The first run had 77% efficiency. The estimate for waiting claims had been 2.5%, counting only silent homes. But a
  commit needs all three replicas, so one silent node of eight stalls most workers until its eviction: 224 of 1,242
  worker-seconds, with a fault active about half of the time. That is inherent. The checker prints the plain figure, and
  applies the limit without claims of over 0.5 s, which it excuses for at most two leases for each disruption.
- Descriptors grew by 27 in a run of 25 s, by medians. An isolated node dials its peers, from 17 descriptors to 51, and
  was back at 21 after the repair. A leak raises the minimum, so the checker compares minima, over at least 10 s.

## The first soak

About 70 minutes with 10 nodes: 1,361 starts, 1,011 leaves, 362 kills, 344 pauses and 744 partitions. Promises 1 to 4 passed, over 112
million tasks and 1,898,915 client operations. Two checks failed:

- Memory grew by 9.5 MiB, to a peak of 29.3. With the fix of session expiry, a short run's snapshot is 178 kB after 105 replacements
  instead of 230 kB, and 189 kB after 150. So growth has slowed, and is not shown to stop.
- One joiner had all workers busy after 2.57 s, beyond what an overlapping silence excuses. The cause was not traced.

The binaries predated that fix and the one for joiners behind a silent node (placement.md), so the soak must be repeated.
