# A default tolerance for any unit

## Problem

Equal sums differ by rounding, in proportion to their terms, which the library does not know. It assumed terms of at least 1. The values 0 and 5e-17 must tie if the terms are about 1, and 0 and 1.6e-19 must not if they are joules.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Relative to the value | Loses the ties of an optimum of 0. |
| Relative to the root's bound | That is often 0, a sentinel, or itself a residue. |
| Prune by a scale that grows with the values seen | An early, small scale prunes a tie for good, depending on the timing. |
| Refuse if all values are small | Refuses an ordinary program, and only at its end. |
| **Prune as before, and filter the report by the scale** | Chosen. The search keeps a superset, so the filter can use all that it has seen. |

The scale is the greatest magnitude of the solutions and pruned bounds. From 1 on, the report is as before. Below, the tolerance is 10^-12 of the scale, with two signs of a cancellation that widen it:

- A value below 10^-6 of the scale is a residue.
- A residue has lost its low bits, so its lowest set bit shows the size of its terms. This covers a search that starts from the optimum and prunes inside `make_next_child`, and so shows the library no large value.

## Cost and limits

A floating-point search has one more predictable branch for each pruned state. A search in joules is right, but its window prunes nothing until `--objective-tolerance` is set, as before.
Values with very few bits, such as 2^-50 and 2^-51, still count as residues.
