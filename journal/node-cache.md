# A node's cache, and remembered table entries

**Problem.** A transposition table in a static variable survives a rollback, and then prunes the repeated task. A `Table` is safe, but a repeated `find` took
130 µs. The goals are 15 ns for a cache operation and 30 ns for that `find`.

## Lifetime (R36)

| Option | Verdict |
|---|---|
| A new table for each round and rollback | Correct, since an abandoned task keeps the old one. But every round would map and fault in its pages again, and a round should take 0.5 ms. |
| Clear the table | An abandoned task inserts after the clearing. |
| A generation in each bucket | Chosen. Emptying costs nothing, and a thread of an earlier generation cannot write to a later bucket. |

The generation is a number in the workers' `Phase` object, not the node id or the phase index: a worker that took its chunk just before a rollback then still has
the old one. A phase without that number, as in the sampler, `replay` and `sequential`, gets private stores.

**Wrong guess: `check` can simply start a generation at each rollback.** It rolls back every task, so the cache would always be empty, and a search that relies on
it would take exponential time. The rolled-back executions have stores of their own instead.

The simulator's workers are a model, so `test_caches.py` checks the rule with real processes: a paused node is fenced, joins again, and repeats its own task while
the abandoned one still inserts.

## Layout

Entries of constant size are in buckets of eight, with one sequence lock, generation and word of hash tags. Keys are compared in full. A reader writes nothing, so a hot key
stays in every core's cache. Nobody waits for a preempted writer: after 64 attempts a read misses and a write is dropped. `update_min` is a read and then a write, so
the common outcome, "dominated", takes no lock. Two overlapping calls can then both succeed, which a lossy table allows anyway.

The whole limit is reserved as address space, but a hash spreads a few thousand entries over all pages, and a node starts spare threads only while its memory is small. So the buckets in
use double in place. Growing at the first full bucket would do so at a load of a few percent, and a shared entry count is a contended word. So the thread that displaces an entry
samples 16 buckets, and doubles at a load of 3/8.

Other entries are in sharded maps under mutexes. Each shard has a recent and an older map, which bounds the bytes without a list.

A remembered `Table` entry is a cache entry whose key is the 96-bit hash by which its home knows it. It holds the encoded bytes, since `claim` compares those. The worker inserts it
when it takes the result, so the network thread never grows a table.

## Cost

The first version of `find` took 19 ns, and 43% of its samples were one stalled load: the returned `std::optional` was stored by bytes and loaded as a word. The operations are now inlined. An `update_min` that
stores probes its bucket twice, and misses the goal by 5 ns. With the generation tied to the phase index alone, the test of a fenced node counts 2,000 tasks for 3,000.

## Memoized values

R36 empties a cache at every leave, rollback and round, because an entry may say "visited". A value that depends only on its key needs none of that, and [a `Fold`](fold.md) would
recompute its components after each leave. The library cannot tell the two uses apart, so `MemoCache` is a second type on the same store, whose entries last as long as the process.
`check` keeps those entries through its rollbacks, so a "visited" mark in one shows as a different result. The gain under churn was not measured.
