# Telling a repeated step of set-up code from a new one

A step was its number among all calls, recorded on the shard of its object. Two things broke that. Pickles of equal values differ between processes, so a constant
could have another count of chunks and shift all later numbers. And a shifted or changed call met the record of its number only on one shard of 64, so it usually just ran again.

## Detecting a different call

The options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Chain a hash of the earlier calls into each step | A shifted call still finds no record to compare with. |
| Number the steps of each object | It finds a shift, but not an update of `y` in place of `x`. |
| Record the call at a fixed shard, in parallel | A crash can lose that record and keep the update. The wrong call also takes effect before the error. |
| **Agree on each call at a fixed shard, and then send it** | Chosen (R223). The agreements are pipelined and complete in order. |

Each blocking update of set-up code takes one more round trip. A `read` has no effect, so it is sent beside its agreement ([round-latency.md](round-latency.md#on-300-machines)). One shard holds a record of about 50 bytes for each call until the phase ends.

The first version also agreed on each `get_or_insert`, which doubled the CPU time of filling a table: 11.0 s against 5.5 s for a million entries. An insertion may repeat, so it now needs no agreement.
The others are numbered among themselves and include their step's number, so an added or omitted insertion is found at the next of them.

A repetition that ends before the first execution did is not detected. Its calls take effect once.

## Values whose bytes differ

`get_or_insert` returns the stored value, so its argument need not be compared in any language.

For constants, the first idea was to give the repetition the first execution's handle. That turns set-up code that stores a random value into a wrong answer: the round
would have the first value and what the second execution derived from its own. So each execution keeps its own constant, and each constant has its own sequence of steps.

The collector of constants assumes that all executions create the same ones: an unlisted constant keeps nothing alive that it refers to. So the executions agree on each handle,
and after a difference all existing constants become permanent. That leaks the live constants of one round for each such crash.

## Earlier snapshots

0.4.0 recorded a call under its number among all calls. The first version sent that number with each step, and looked it up.
That was wrong: the new pickle of a constant can have another count of chunks, so [an update was repeated](bugs/upgrade-repeats-set-up-update.md). Only the last option below was built.

| Option | Why not |
|---|---|
| Keep the pickler of 0.4.0 for its jobs | They would keep its wrong answers, and its pickles differ between processes too. |
| Ask all shards which numbers belonged to constants | It is exact, but needs a new broadcast in set-up code that cannot tell whether its phase is an old one. |
| Match the records of one id prefix in order | It needs no argument. But calls on objects with a chosen home take two routes, so a shared prefix would fail correct C++ jobs. |
| **Give the K-th call with a hash the K-th record with that hash** | Chosen. Equal calls reach their shard in order. The loader of an earlier format marks the records, and the first step indexes them. |

The old hash of a `get_or_insert` includes the value, whose pickle has changed too. Before any constant, its number still finds the record. After one it runs again, which returns the stored entry.
That would be wrong if 0.4.0 had destroyed the table afterwards, so the shard looks for that record and then fails the job.

An `add` whose addend has another encoding matches no hash either. The first version repeated it: a dict with a member of a float enum as its key counted twice.
Now a shard counts the unmatched records with an empty result for each id prefix, and fails the job if one could be that of an `add` to an existing object. Adopting that record could drop a new `add`, since a prefix has only 16 bits.
For the same reason, each chunk of an old Python constant fails a new `add` with a probability of 1 in 65,536.
