# Caveats for which no default can be right

In each case, a correct and an incorrect program give the library the same observations. A refusal would reject the correct one too. These are arguments; nothing was built.

| Caveat | Why the library cannot decide |
|---|---|
| Static scratch memory without `is_thread_safe = false` | A task that writes a static variable may race, or may fill a table under a lock, count atomically or use a thread-safe library. Hashing the variables sees the same change in all of these. Only an instrumented build sees the race. |
| Processes as the default instead | That cures the race, but makes another ordinary program wrong: a static variable that set-up code or one task fills for the others. Threads and processes each have a class of programs that only they run right. `check` compares runs, and so costs a second search. |
| Overflow in `combine`, in `counts[key] += n` or in a fold | It happens in the user's machine code, between built-in integers, and hashes and modular counts wrap on purpose. The library's reducers check their own arithmetic. |
| A `combine` that is not associative and commutative | Comparing two orders would refuse every floating-point sum, and every list that is sorted in `report`. The library does not know which differences matter. |
| Keys compare by encoding | Keys are hashed to their node as bytes, and `operator==` yields no hash. It could be tested only on pairs that meet, and those that matter go to different nodes. Bytes after a null are data in an array of small numbers. |
| Keys of different types collide | Programs rely on that for `int` and `long`, or a literal and a `std::string`. A type tag would visit their states twice. A tag for each class of types could be right, but changes every stored key and the one-word form, so it needs a key version. It was not cheap, and remains possible. |
| A keyed task holds its depth or path, or picks successors at random | Tasks with one key may differ, as they do when a path is a witness. Whether the result depends on the difference shows only in a second run. |
| The root has no key | A key is an argument of `spawn_unique`, which the root never passes through. The skeletons have `get_key`, and do give their root a key. |
| State that outlives a rollback: a visited mark in a cache, a `claim` owner that varies, `read_uncommitted`, a false `is_idempotent` | A mark and a memoized value are the same write and read; only the task's reaction differs. Taking such state back with the task is [what keyed spawns do](bugs/visited-mark-in-table.md). The other forms are statements by which the program waives the check. |
| A task's update that depends on a client's write, and counting by a cache | The result depends on timing in the sequential program too, so there is no answer to compare with. |
