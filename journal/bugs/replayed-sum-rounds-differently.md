# A replayed floating-point sum had another rounding

- **Found by.** A model that tested the [client journals](../client-journals.md).
- **Symptom.** The sum differed from the one that a client had read.
- **Cause.** The journal summed the operands before it added them to the saved state.
- **Fix.** R138: for a state below 2 KiB, the step also keeps the resulting sum, which the replay stores if it starts from the same state. Open for larger states, which are too costly to encode at each `add`. The order between a client's and a task's `add` is not restored.
- **Failed attempt.** Keeping all operands was exact for every type, but [lost runs and updates](uncombined-operands-miss-notice.md).
- **Cost.** Two reads of the state for each `add` of a client, and one copy in the journal.
- **Test.** `RepeatsTheReadOfALongFloatingPointSum`, `RestoresNoFloatingPointAddOfATask`, `RepeatsTheReadOfAFloatingPointField`. `RepeatsTheReadOfALargeFloatingPointHistogram` is an expected failure.
