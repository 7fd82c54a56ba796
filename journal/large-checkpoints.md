# Large checkpoints, results and reports

Invariant 7 says that the network thread never waits, but it still did work in proportion to the user's data. All runs
are `synthetic-search run --nodes 4 --workers 2`, one each, on a shared 32-vCPU guest at a load average of 40 to 75.

| Case | Before | After |
|---|---|---|
| A root with 2 × 10^7 children (320 MB) | 6.4 s | 3.8 s |
| A root with 8 × 10^7 children (1.3 GB) | No result: each node in turn exceeded the 1 GiB message limit | 13.3 s |
| A map of 5 × 10^6 keys (80 MB) | Not run | 9.6 s |
| A map of 2 × 10^7 keys (320 MB) | No result in 40 s | Still no result in 100 s, at a load average of 90 to 150 |

## Staged checkpoints

A checkpoint above 1 MiB is appended in parts of 256 KiB, with 2 MiB in flight. The parts have no effect until the
checkpoint's own entry applies them, and the next primary's first checkpoint discards orphans. Copies and snapshots
carry the staged parts, and a shard's result travels in them in pieces too.

Fragments in the log layer were rejected on paper: they respect the message limit, but every replica would still
decode the whole entry in one step. The first transfer still waits for the whole checkpoint, because the victim's
other tasks must be safe before the root chunk is removed.

## Polled results

Encoding a result, summing the children's results in a wave, and the user's `report` run on temporary threads. The
network thread waits 1 ms for them, and then polls every millisecond. The outcome of a phase outlives its epoch, so
that a report longer than the snapshot interval still ends.

With only that, the 320 MB map still got each coordinator evicted in turn: the root sent the result to itself, which
copied it twice into fresh pages. The root now completes its own wave without a message.

A wave's reply is still one message, which the network thread copies once at each end. That is the probable reason
why the 320 MB map still fails on an overloaded host; it was not diagnosed again, nor run on an idle one. Replies in
pieces would remove the last step whose duration grows with the result. [large-messages.md](large-messages.md) has the
diagnosis and the fix.

## A false alarm of the simulator

Seeds 800 and 1500, with padded chunks, reported a committed entry missing from a backup. The checker had rounded the
commit index up to the primary's next recorded state, which only works while one step appends no more than a window.
It now takes the earliest later state of any holder. Padded seeds cost up to 30 s each, so one in 1,000 is padded.
