# Bugs beside the fixes for roots, seeds and instances (open)

**Found by** a model that tested those fixes. Each showed on real processes, and passed without its trigger. None has a fix.

| Trigger and symptom | Cause | On dc1d2e01 |
|---|---|---|
| `validate` calls `srand`, `set_up` draws a number, and `make_root` fills a static table from `rand`. Three nodes give a wrong sum. | Only one node runs `set_up`, so the others call `make_root` with another state of the generator. `test_known_seeds.py` has its expected failure. | Wrong |
| `validate` calls `srand`, and `set_up` waits 3 s before it draws. The result differs from the sequential one. | [The trial of the first round](seed-of-parser-is-lost.md) ends after a second without CPU time, which counts as no draw. `test_known_seeds.py` has its expected failure. | Wrong |
| `validate` seeds `rand` from the clock, and `set_up` draws. The same command is refused as another problem. | The generator's state is part of the problem. `test_known_seeds.py` has its expected failure. | Resumes |
