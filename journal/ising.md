# The Ising search

## Problem

The simple bound, minus the sum of the free couplings' absolute values, prunes almost nothing on dense instances.
An exact solver must also never prune because of a rounding error.

## Options for the bound

- **Ground states of suffixes (Russian doll).** Cheap per state, but it treats fields and couplings separately and
  needs a sequence of searches. Not built.
- **The semidefinite relaxation, by coordinate descent on 16-dimensional unit vectors.** Chosen. A vector is one
  AVX-512 register, and a child starts from its parent's vectors. The descent gives an upper bound on the
  relaxation, so a state that cannot be pruned is recognized after a few sweeps. To prune, one Cholesky
  factorization tests the only dual point that matters, the one that just reaches the threshold. No eigenvalue is
  computed, and single precision in the descent cannot affect the result.
- **Variable elimination** runs first, because the relaxation is weak on lattices: it solves a 10 × 10 torus in
  0.24 s and a 20 × 20 grid in 2.4 s, while the tree did not finish a 12 × 12 torus in 15 s.

Complete graphs with couplings of ±1, on one core of an AMD EPYC (family 26), one instance each:

| Spins | 40 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|
| Tasks | 153 | 479 | 4,057 | 19,943 | 30,147 | 126,111 |
| Seconds | 0.005 | 0.02 | 0.12 | 0.77 | 1.3 | 6.4 |

Each row below changes one thing. Times vary by about 10%.

| Variant | 80 spins, Gaussian: tasks, seconds | 90 spins, ±1: tasks, seconds |
|---|---|---|
| Branch on the largest dual value; overrelaxation 0.5 | 37,667, 1.30 | 30,147, 1.32 |
| Weight that by 1 - alignment² | 36,997, 1.95 | 35,815, 2.62 |
| Weight that by 2 - alignment² | 34,419, 1.44 | 28,197, 1.32 |
| No overrelaxation | 37,877, 1.45 | 30,333, 1.26 |
| Overrelaxation 0.8, and proofs attempted later (chosen) | 38,281, 1.21 | 30,787, 1.15 |

**Wrong guess:** branching on the most undecided spin makes slightly smaller trees, but moves the vectors so far
that the warm start is lost. Triangle inequalities are the known next step, above all for lattices.

## Decimal couplings

Doubles would make ties, windows and `--target` depend on the order of additions. Couplings are parsed as decimals
and scaled to 64-bit integers. Files printed with 17 digits per number do not fit. Refusing them would reject
ordinary output of numerical libraries, and rounding silently would claim an exactness that is not there. So the
excess decimals are dropped and the result states the bound on the error.

A line with i = j is a constant by the definition, but a field in many files. It is refused rather than guessed.

## Limits

Finding that a 1000 × 1000 torus cannot be eliminated took 4.8 s, which is too slow for a refusal. Sorted vectors in
place of `std::set` gave 4.2 s and made a star quadratic. The limit is therefore 100,000 spins.

## Connected components

**Problem.** One tree over independent components multiplies their sizes: four complete graphs of 30 spins took over 40 s, and
one takes 0.01 s.

| Option | Why not, or why |
|---|---|
| Solve the components in `validate` | One thread, no snapshots: useless for two components of 100 spins. |
| All trees at once, with a bound for each | Needs a result and an incumbent for each component, and `status` has no best energy to show. |
| A round for each component, with its own incumbent | The skeleton has one incumbent, and its witness would be a fragment. |
| A round for each, with the others held at their best known values | Chosen. Every value is the energy of a whole state, so one incumbent falls through all rounds, and `--target` can stop inside any round. |

Four components of 30 spins now take 0.01 s. 500 of them take 0.8 s in `sequential`, and 5.9 s as 2 × 2 on a loaded host, which is the cost
of 500 rounds. Each state carries all spins, a copy of at most 100 kB.

A window lists the first N states by energy and then by witness. That order is monotonic in each component, so the first N + 1
of each suffice, and of their N² combinations only those with (i + 1)(j + 1) ≤ N + 1. A component may also be flipped, which reverses
the order of ties. Its tree therefore starts with -1, so that a truncated list holds the states that come first.

The problem's two new fields are encoded only if they differ from their defaults. A job that version 0.1 suspended thus keeps its
fingerprint and resumes as one tree; that was run with one and with two components.

## The sign

Spin-glass files (`.sg`, `.gsg`) have the same syntax and the opposite sign. Only the name tells them apart, so the name sets the default,
`--convention` overrides it, and every result states the formula. On a bipartite lattice both signs have the same ground-state energy,
which hid the wrong witness.
