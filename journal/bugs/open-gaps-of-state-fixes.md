# Bugs beside the fixes for roots, seeds and instances (open)

**Found by** a model that tested those fixes. Each showed on real processes, and passed without its trigger. None has a fix.

| Trigger and symptom | Cause | On dc1d2e01 |
|---|---|---|
| With `--instances`, the `make_root` of a space with moves appends to a `thread_local` table. A result was 65,234,931 for 5,656,400. | By reading: [an instance keeps its thread](instances-refuse-scratch-and-constants.md), but each further chunk gets a bag that calls `make_root` again. | Refused |
| With `--instances`, `make_search` sets a `thread_local` variable. The results are too small, as in a job of its own. | By reading: those variables are no longer checked, and a thief's thread calls only `make_root`. | Refused |
| `validate` calls `srand`, `set_up` draws a number, and `make_root` fills a static table from `rand`. Three nodes give a wrong sum. | Only one node runs `set_up`, so the others call `make_root` with another state of the generator. `test_known_seeds.py` has its expected failure. | Wrong |
| `validate` calls `srand`, and `set_up` waits 3 s before it draws. The result differs from the sequential one. | [The trial of the first round](seed-of-parser-is-lost.md) ends after a second without CPU time, which counts as no draw. `test_known_seeds.py` has its expected failure. | Wrong |
| `validate` seeds `rand` from the clock, and `set_up` draws. The same command is refused as another problem. | The generator's state is part of the problem. `test_known_seeds.py` has its expected failure. | Resumes |
