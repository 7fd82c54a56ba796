# A chosen home inherited a shard beyond its memory limit

**Found by.** A model that tested e13a3b1.

**Symptom.** A node with a limit of 150 MiB was chosen as the home of one integer, and grew to 343 MiB.

**Cause.** A new home took any shard of a departed home, and placement never takes a shard from its owner.

**Fix.** A home inherits a shard only up to an eighth of its limit. Otherwise it gets a new one.

**Cost.** A job keeps one more shard for each large one that no later home can take.

**Test.** `test_chosen_home_of_one_integer_stays_within_its_memory_limit`
