# The generator of Python scripts

**Problem.** Testers found 30 wrong answers in the Python package of 0.4.0, most with no fault and in ordinary scripts. The tests had one example of each form that someone had thought of, and none ran a job directory again after an edit.

| Decision | Options | Choice |
|---|---|---|
| Oracle | A model of each fragment in the generator; `sequential`; a replacement of the package | The same script runs with 200 lines of plain recursion as `lifeline`. A fragment then needs no model, and the oracle shares no pickle, copy or comparison with the package. |
| Refusals | Accept any; list them by fragment | By fragment, at most one in a script, as in [the C++ generator](program-generator.md). The pattern is matched without the traceback, whose source lines would match any name. |
| Attribution | Combined scripts only; `--reduce`; one fragment in each script | 80 of the first 119 combined scripts failed on 0.4.0, and one cause, the reuse of a task, hid many others. `--family single` names each cause without a reduction. |
| Steals | Large trees; sleeping tasks | 232 tasks that sleep for 2 ms. A seed takes about 3 s of CPU time, nearly all of it in starting interpreters. |
| Hash seed | Fix it for reproducibility; leave it random | Random, as for users. Nodes inherit `PYTHONHASHSEED`, which would hide each dependence on the order of a set. |

## What it found in 0.4.0 without being told

A model wrote the first catalogs from docs/python.md and the package's public classes. It had read the round's general remedies, which name the kinds of cause, but no tester's report or script.
Of the 283 single scripts, 53 were wrong. Ten of these were permitted refusals that did not name their object, one had too narrow a pattern, and two demanded more than the package promises (see below).
**They cover 11 of the testers' 30 cases, so it missed the aim of finding most.** After reading the reports, the model added fragments, which find 8 more.

| Group | Found by the first catalogs | Found by an added fragment | Not found |
|---|---|---|---|
| Identity (10) | A copied or moved project answers with old code; a changed late import | An enum in a set hides an edit | Concurrent runs; `submit` hides a refusal; `wait` trusts result.json; ignored SIGCHLD; a rebuilt ctypes library; a resumption in another directory; an imported script starts jobs |
| Transfer (15) | Constants precede their class; classes lose members; a moved task copies its function; a moved task loses attributes; a changed enum member; an attribute from `set_up`; a shared file offset; repeated NumPy random numbers | A frozen slots dataclass as a key; linked instances; a module's instances in an array; seeded disorder; `make_worker` of a skeleton | The order of `set.pop`; a reader without the script's classes |
| Values (5) | Keys ignore their equality | A float array summed as integers; a Fraction as the bound | A solver's masked matrix; a register truncates |

The first catalogs also found the aliasing of a reused task, and unchanged scripts that a job directory refused, for a `Generic` class, a cyclic graph, a `longdouble` array and a padded structured array.

Several misses were close: the catalogs had a slots dataclass as a key of an input but not of a result, and big-endian integers but no floats. Ten of the 11 that remain need a second process, a damaged file, a signal, a compiler or an API that the scripts do not use.
More fragments will not find those. They have directed tests.

## What it found after the round's fixes

| Bug | In 0.4.0 |
|---|---|
| [Keys of two classes with one name were merged](bugs/python-classes-with-one-name-merged-keys.md), a wrong answer | Yes |
| [A moved task had a copy of a module's class](bugs/python-generated-class-copied.md) | Yes |
| [A result with a class under another variable name could not be read](bugs/python-renamed-class-failed-result.md) | Yes |
| [A time limit during the loading raised an error](bugs/python-early-time-limit-raised.md) | Yes |
| [A subclass of a set was refused at random](bugs/python-set-subclass-refused.md) | At the second run |
| [A dict whose items are its attributes was refused](bugs/python-attribute-dict-refused.md) | No |

**Fresh seeds.** The goal was 2,000, and a saturated machine allowed 509. The last 419 (from 5000) ran after these fixes, with the Python files of 157a528b on the native module of a089f2f1: 322 were exact, 94 refused as expected, and 3 wrong.
Two of those had the wrong expectation about `__self__` that is listed below. The third is an open bug of a known kind: after `numpy.seterr(divide="raise")` in the script, a `Decision` reads that state only for its witness, and the comparison with the caller covers only the first tasks.
Refusing every changed error mode would refuse the common `seterr(all="ignore")`. The workers [now get the mode](bugs/python-nodes-lack-error-modes.md).

## Wrong expectations of the generator

- A Fraction as a key of a *result* raises a `TypeError`, since those keys are sorted. It works in `spawn_unique` and `get_key`. The manual now says so.
- A Fraction as the value of a branch-and-bound over floats is rounded, so values that differ by 2^-80 tie. Only integers must be exact.
- An unseeded `default_rng()` in a module's variable is refused, because the result depends on a worker's earlier tasks. In 0.4.0 the workers repeated its numbers.
- A list of searches cannot have `get_key`.
- A task's `state.func.__self__ is self` is false once a task has changed the search, which is then copied. The package refuses that script, as documented.
- With `len(path) == depth` as the end of the recursion, an aliased task made the tree infinite on 0.4.0, and submitted jobs outlived their scripts. Each job now has a time limit.
