# Numbers are exact, or the job fails

## Problem

With exit code 0, sums wrapped, a NaN broke the order of solutions, `Histogram::add(key, 0.75)` added 0, and `exp(1000)` printed like "no
solution". With `-Ofast`, an incumbent of 0.0 pruned no ties.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A NaN objective | The job fails, for every type that orders. | Ignoring it, as records did, hides a fault of the objective. A NaN bound is harmless, and prunes nothing. |
| A floating-point argument for an integer or a narrower type | A compile error | A check at run time would fail hours into a job. |
| An integer for a narrower type | A check at run time, which folds away for constants | A compile error would refuse `add(1)`. |
| A negative addend for an unsigned sum | An error | Allowing it while the partial sum stays positive would depend on the schedule. |
| Infinity and NaN in JSON | Strings | `1e999` is refused by strict parsers, and has no NaN. |
| Invalid UTF-8 | U+FFFD and two hexadecimal digits | Lone surrogates are refused by nlohmann-json. |
| Variants | An index only if two alternatives can print alike | An index always would change every report of `BranchAndBound`. |

The conversions sit in the parameter type `Exact<T>`, so that braced arguments still work. That matters for `add({energy, witness})`, where
the constructor of `std::pair` narrows without a warning.

A composite value is searched for NaN by encoding it as a key. To keep that out of the common case, a candidate that is strictly worse than
the current one is dropped first: no NaN can have decided that comparison.

A NaN that user code inserts into a `std::map` that is not empty is taken for the first key that it meets, before the library runs.
The processor's invalid-operation flag would show that, but any `sqrt(-1)` sets it too.

## -Ofast

The cause of the unpruned ties was not the optimizer: the start-up code makes the processor treat subnormal numbers as zero, so the value
next to 0.0 compared equal to it. The next value is now the least normal one whenever that happens. Tests for NaN, and infinite constants,
go through an empty `asm` statement, because with `-ffinite-math-only` a compiler may fold them, also when written on bits. The tests pass
with GCC 12 and Clang 19.

## Cost

`overhead-benchmark`, N-Queens, interface minus recursion, alternating on a host with a load of 50 on 32 cores: 1.14, 1.42 and 2.08 ns
before, and 1.19, 1.24 and 0.39 ns after. The check is one branch on the carry flag, and is below that noise.
