# The value with which a task had created a register was not guarded

**Found by** a model that tested c87a65d0. Another found the gap of the first fix.

**Symptom.** After one crash, a search gave a least cost of 7 for 5. Its tasks created a missing register with their cost, called `update_min`, and pruned by `read`.

**Cause.** The creation of a register is not provisional, and the update had no effect, so nothing marked the value. The repeated task pruned itself.

**Fix.** A worker logs every creation until its next publication (`CreationLog`). Before an update with the value of such a creation, it marks that value. R28 then applies.

| Option | Verdict (only the first was built) |
|---|---|
| Remember only the latest creation, until the next update (7a553d82) | A second creation, a worse update before the equal one, or a pending `create_async` still gave the wrong result. |
| Hide the creation of a rolled-back task | A committed task may have seen the register, and its children would fail with `not_found`. |
| Mark every creation by a task | One crash would fail correct searches that create a register with a neutral or a computed value, since the repeated task only reads it. |
| Mark every update that equals the value | A task that reads a committed value and stores it again confirms nothing, so jobs would fail without a fault. |

**Open.** A task that only creates the register, leaves the update to another task, or crashes between the two calls, is not guarded. The runtime cannot tell its value from a neutral one.

**Cost.** One more operation, in the same batch, for such an update, which also waits for a pending `create_async` of that register. Each creation keeps a map entry until the publication.

**Test.** `test_update_with_the_value_of_the_creation_is_guarded`, and the expected failure `test_pruning_by_the_initial_value_of_a_register_gives_no_wrong_result`.
