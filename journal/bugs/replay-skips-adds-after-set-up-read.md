# A read by set-up code made the replay skip clients' operands

- **Found by.** A model that tested the [client journals](../client-journals.md).
- **Symptom.** `lifeline restart` silently lost the `add` calls on an accumulator that set-up code had only read.
- **Cause.** Every step of set-up code counted as a possible creation.
- **Fix.** Only a successful `create` counts.
- **Cost.** None.
- **Test.** `RestoresAnAddAfterAReadOfSetUpCode`.
