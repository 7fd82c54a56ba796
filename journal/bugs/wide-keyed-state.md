# A keyed state with very many children never yielded

- **Found by.** A model that read e13a3b1.
- **Symptom.** Nothing committed until the last child, so frequent leaves kept the job from ending.
- **Cause.** The visitor made children until one had no key.
- **Fix.** On a request, or after 4,096 spawns, it returns a placeholder frame without children, and the bag yields. The stored format is unchanged. A
  space with moves has the same limit.
- **Cost.** One check for each spawn.
- **Test.** `test_children_of_a_wide_keyed_state_commit_before_the_last_is_made`. It fails at 5e731dd.
