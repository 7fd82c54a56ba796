# A replayed floating-point sum had another rounding

- **Found by.** A model that tested the [client journals](client-journals.md).
- **Symptom.** The sum differed from the one that a client had read.
- **Cause.** The journal summed the operands before it added them to the saved state.
- **Fix.** R138: it sums only integers. The order between a client's and a task's `add` is not restored.
- **Cost.** Every other operand stays in the journal until the next snapshot.
- **Test.** `RepeatsTheReadOfALongFloatingPointSum`.
