# What the users' manual says, and where the rest went

**Problem.** The README and the 16 pages for users had 198 kB. They were exact, and often could not be acted on. Each fix had added a sentence for its special case beside the rule, so the interface page explained
derived data and mapped files before `execute`, and the known issues were three quarters of the README. The skeleton page had no code for a tree or a bound.

| Option | Verdict |
|---|---|
| Shorten each sentence, and keep every fact | Not tried. Earlier edits of this kind had made the table cells that readers stumbled over. |
| A short guide and a complete reference | Not tried. The total would not shrink, and each change would have two pages to update. |
| Generate a reference from the headers | Not tried. Most of the interface is members that the user writes, which have no declaration to generate from. |
| **Pages for what a user does, and each contract in its header or docstring** | Chosen. The pages have 105 kB, and the headers 290 more lines of comments. |

A fact stayed on a page if a user must know it to write a correct search, to choose between two features, or to run a job. The others went here:

| Kind of fact | Now in |
|---|---|
| The exact contract, cost or limit of a member; the JSON form; what derived data covers | Its comment in `include/lifeline`, or its docstring |
| Options that few jobs need | `--help` |
| What a refused input or type lacks | Its error message, which already said so |
| Files of the job directory that only the runtime reads | `src/storage/job_directory.hpp` |
| When a run counts as dead; the submitter's retries; the solvers' methods | Their journal entries and sources, which already had them |

**What changed after the first draft.** It had 100 kB, and sent readers to the headers for the optional members of a branch-and-bound, the error names and the events. Someone who ports a search or reads a log needs those, so they
came back. Comments in two columns do not survive clang-format, which had already garbled the one in `lifeline.hpp`, so the contracts are lists.

**Cost.** The tests compile each C++ block of a page and run each console block, but nothing checks the prose of a header. An edit of a public header also rebuilds nearly everything.
