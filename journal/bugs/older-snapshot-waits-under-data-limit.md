# A snapshot of an earlier build did not resume under `ulimit -d`

**Found by.** A model that tested [the fix for `ulimit -d`](data-limit.md). It was a regression of that fix.

**Symptom.** A node with a limit of 1 GiB had saved a table of 540 MB. After an upgrade, it waited for more nodes.

**Cause.** A node reported `ulimit -d` less an upper bound on its stacks as its memory limit. That was below the saved limit, which ignored `ulimit -d`,
and below the table's size.

**Fix.** That part is undone: a node's memory limit ignores `ulimit -d` and `ulimit -v`. A smaller margin would still refuse some snapshots that
resumed before, because the number of threads is unknown in advance.

**Cost.** Placement needs [a separate limit](address-limit-ignores-arenas.md).

**Test.** `test_snapshot_of_half_of_the_data_limit_resumes`.
