# With -Ofast, a NaN inside a pair was dropped

Found by a model that tested e13a3b1.

- **Symptom.** `Minimum<std::pair<double, int>>` ignored a NaN that followed another value, and the job exited 0.
- **Cause.** The check was skipped for a value that compared as worse. With `-ffinite-math-only`, or a user's order, a NaN can
  compare so. The check of a class that is copied as bytes used `operator==`, which that option defeats too.
- **Fix.** Every value is checked first, by a traversal that encodes only what it cannot list. With that option, a class is
  searched for the bits of the NaNs that arithmetic produces.
- **Cost.** A test of each floating-point field for each `add`; an encoding for a type with its own `encode`.
- **Test.** `FastMath.Numbers.NanInsideALaterValueIsRefused`.
