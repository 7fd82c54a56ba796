# May a run without the job directory publish its answer?

**Problem.** `--seed` members continue after the last node with the directory has gone. A node that then starts on the directory may know no address of theirs, or be cut off from them. It founds a second run, which
acknowledges updates of clients. The first run's members printed an answer without those. [The order of runs](run-ranks.md) had left this open.

The two sides cannot communicate. To the first, a second run looks like a directory that is gone for good. To the second, a living first run looks like a kill of all nodes. So either the first withholds its answer, or the second withholds its replies.
No timeout helps, since both may run for hours. The options below are arguments; only the chosen one was built.

| Option | Verdict |
|---|---|
| The second run refuses to start, or answers no client, until `lifeline restart` | Release 0.3.0 did that. Every killed `--seed` or `--hosts` job then needs an operator. |
| The same, only for the first client of a job | Exact, together with the chosen rule. But `lifeline propose` would hang on every `--hosts` job that was once killed. |
| No run finishes without the directory | Exact. But a job must finish through the leave or crash of any node, and most never have a client. |
| No run with objects finishes without the directory | Exact. Every branch-and-bound has an object, so it breaks the same promise for the main use. |
| Either of those, unless a leaving node has left a permit in the directory | Covers announced leaves. The crash of the first node would still take the answer of a job without clients. |
| **No run of a job that has had a client publishes an answer that the directory lacks** | Chosen (R133). Such a job already needs the directory for each reply. Other jobs behave as before. |

**Mechanism.** An object shard counts the requests that it has logged, across runs. The last wave collects whether any count is above zero, and the outcome carries that. A member with `--seed` then waits for the word that already releases held
replies: the writer has stored the result, synced its name and found no later run. The word spreads along the tree, and each node stays until its neighbors have it. Each member also asks the writers, to learn that none will come.
It then keeps its answer under another name, and looks for a later run for the join timeout. Tools get the document only from a node that has stored it.

Holding the last wave until a node with the directory has joined was the first design. It keeps the work of a run whose directory returns late, but misses a writer that is paused and superseded, and it has no answer to keep if the directory never returns.

The solution file is published before the outcome, and could replace that of a later run. So a run with clients and without the directory waits for one for the recovery timeout, and then ends as lost and keeps no answer.
The first version ended it at once; three fixed seeds of the simulator showed that as an avoidable loss. If its view still lists a writer that a later run has superseded, [a fence of its own](bugs/replaced-run-publishes-its-solutions.md) protects that run's file (R134).

**What remains.** A job gets its first client in the second run. The directory's result has those updates, and the first run's members print the answer of the job without clients. The table shows why that stays.

The simulator of the succession of runs models neither the handover nor the outcome's flag. The main simulator runs both.
