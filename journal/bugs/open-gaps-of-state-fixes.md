# Rounds drew other numbers than one process, and a seed from the clock prevented a resumption

**Found by** a model that tested the fixes for roots, seeds and instances. Each showed on real processes, and passed without its trigger.

| Trigger and symptom | Cause | Fix |
|---|---|---|
| `validate` calls `srand`, `set_up` draws a number, and `make_root` fills a static table from `rand`. Three nodes give a wrong sum. | Only one node runs `set_up`, so the others call `make_root` with another state of the generator. | The round carries the state. |
| `validate` calls `srand`, and `set_up` waits 3 s before it draws. The result differs from the sequential one. | [The trial of the first round](seed-of-parser-is-lost.md) ended after a second without CPU time, which counted as no draw. | The trial is removed. A search with rounds always gets the state. |
| `validate` seeds `rand` from the clock, and `set_up` draws. The same command is refused as another problem, unlike in 0.4.0. | The generator's state is part of the problem. | If the state varies between two parses, the command takes the job's. |

See [the decision](../state-outside-the-problem.md#generators-of-the-c-library).

- **Cost.** A command with another state than the recorded one parses twice more, and waits 1.1 s. A joiner by `--seed` or `--hosts` that seeds from the clock is refused if the first round draws (`test_known_seeds.py`).
- **Later finds** of a model that tested this. Set-up code in a process that had missed a round without states drew the numbers of its `make_root` again; it now repeats that call in a forked child. Nodes that seed from the clock and start together on a new directory were [refused although nothing drew](clock-seed-refuses-nodes-of-rounds.md).
- **Tests.** `test_seeds.py`
