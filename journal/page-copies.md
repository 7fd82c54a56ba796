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
