# Repeated set-up code made an update twice

**Found by** a model that tested 4558818.

**Symptom.** Python set-up code stored a constant and incremented a register. After one crash the register held 2. With a table, the job failed with
`nondeterministic_set_up`.

**Cause.** Pickles of equal values differ between processes. Each chunk of a constant took a step number, and only the shard of a call looked for that
number.

**Fix.** See [set-up-steps.md](../set-up-steps.md).

**Cost.** One more round trip for each blocking call of set-up code.

**Test.** `RepeatedSetUp.*`.
