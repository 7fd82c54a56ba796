# Copies of object shards as pages

## Problem

A copy used 5% of a 25 Gbit/s link with entries of 16 bytes, and 21% with entries of 4,000. The learner's network thread decoded, hashed and inserted each entry.

## Decision

A learner gets each page as it is in memory, and restores the pieces on the shard's strand. It withholds its receipt while 4 MiB are pending. Snapshots keep the format of single objects, which depends on no build.

A page with long states has no bound on its size. It is sent empty, and its objects follow singly. Letting them point into the received piece would save a copy, but one surviving entry would keep the whole piece.

## Measurements

A joiner of four nodes with a table, on links of 25 Gbit/s. The host had a load average near 100, so the rate itself (51 to 77 MB/s for both versions) shows only the shortage of CPU time.

| | Single objects | Pages |
|---|---|---|
| 2.5 million small entries, three runs: bytes received | 38 to 40 MB | 27 to 33 MB |
| CPU time of the joiner's network thread | 0.37 to 0.50 s | 0.19 to 0.20 s |
| Entries of 4,000 bytes, one run: MB for each CPU-second of that thread | 626 | 755 |

At a load average of about 80, single runs with pages and the full tables reached 380 MB/s with entries of 4,000 bytes, and 195 MB/s with small ones: 12% and 6% of the link. The joiner's network thread
took 1,672 and 784 MB for each CPU-second, so it alone would still limit a copy to 54% and 25%. The goals are 80% and 60%.

The share of the link is not measured on an idle host. The sender still encodes the pieces on its network thread.

## A profile

One run each under `perf`, at a load average near 60. A joiner received 643 MB of entries of 4,000 bytes at 801 MB/s, which is 26% of the link, and 136 MB of small ones at 8%.

**The measure cannot reach its goals with these tables.** It takes the best half second, in which the link carries 1,560 MB. So 643 MB allow 41%, and 136 MB allow 9%: the small entries had nearly all arrived after a quarter of a second.

| CPU time for the 643 MB | Seconds | Largest parts |
|---|---|---|
| The joiner's network thread | 0.59 | `memmove` 0.10, wake-ups and switches 0.11, decryption 0.05, page faults 0.05 |
| Its other threads | 1.73 | Page faults and their lock 0.27, wake-ups and switches 0.26, decryption 0.13, `store_object` 0.08 |
| The four senders' network threads | 1.50 | `memmove` 0.36, encryption 0.18, `malloc` 0.08 |

The link carries those bytes in 0.21 s, so it needs 11 cores at the joiner, and a network thread three times as fast. No function has more than a quarter of any row.

**Tried: fewer page faults.** Three alternating runs each gave 325 to 519 MB/s by default, 401 to 442 with `glibc.malloc.hugetlb=1`, and 381 to 522 with a `top_pad` of 16 MiB. The ranges overlap, so nothing was changed.
The next steps are a table of several gigabytes on an idle host, and pieces that refer to long states instead of copying them on the sender's network thread.
