# Each worker of a space with moves appended to the table of `make_root`

Found by a model that read the code.

- **Symptom.** A sum above 511 on four workers.
- **Cause.** Each worker called `make_root` for its own state, beside running tasks.
- **Fix.** The other workers wait for the first call. If that and a repetition both change a static variable, they get copies of its state. See [the decision](../state-outside-the-problem.md#the-root-of-a-space-with-moves).
- **Cost.** The first call of a process scans the static variables, and the other workers start after it. One that writes is repeated in a forked child.
- **Regression.** At first, a write of the first call was enough. A model that tested this found that a copy lacks the capacity that `make_root` has reserved (10,512 for 492,371), and that workers lacked the entries that it stores under its thread's id. Both remain if the repetition writes too.
- **Test.** `test_make_root_of_a_space_with_moves_fills_a_table_once_but_a_slot_for_each_worker`
