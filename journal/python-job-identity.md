# The identity of a Python job

**Problem.** The package kept its own record of a job: `python/definition`, `python/program` and the files of options. Any call could replace them, and any file named result.json was the answer.
Testers, which are models, found 14 bugs in that record and around it, eight of them wrong answers.

**Decision.** The runtime's fingerprints decide which job a directory holds.

- The definition is the problem. The package reads the recorded one, and each result, through the runtime's checked readers.
- Two pickles of one search differ. So a call compares its description with the recorded definition, and then passes the runtime those bytes, or names the difference.
- The runtime compares the options: `--job-check` makes `run` or `node` parse the problem, compare it with the job, and exit. A call runs that if the directory has a job. Otherwise its launcher decides the race,
  and `submit` runs the check once a job is recorded. Its `Job` keeps that fingerprint.
- Input files and the program of each call are named by their contents. A call that finds one damaged rewrites it. `python/program` is a copy of the program of the latest accepted call.
- Before a job is recorded, as in Slurm's queue, `python/first-definition-DIGEST` names the first pickle of a search. It is created exclusively, so concurrent calls of one script share a job. It refuses nothing.
- The kind and the user's native libraries are in the program's fingerprint, as in C++, so `--accept-build` admits a rebuilt library. The definition fixes their names, since a later caller may have loaded others.
- The import path, the working directory and the paths of the libraries are in the program, with the fingerprint of their definition. A missing path follows the move of the job directory.

## Options that were rejected

None of these was built.

| Option | Why not |
|---|---|
| The digest as the problem, and the pickle beside it | Saved jobs have the pickle in their problem, and a joiner gets it from there. |
| An exclusive `python/definition` as the arbiter | It is a second record again. A call with an invalid option would occupy the directory without a job. |
| One strict hash of all imported modules, in the program's fingerprint | The set depends on what else the caller has imported, so a notebook could not repeat its call. An edit of a plotting module would stop a resumption, which 0.4.0 allows. |
| The first node that imports a module records its hash | It finds computed names too. But a lost file silently ends the check, and a call can come before the import. |
| Resetting SIGCHLD during a call | Only the main thread can, the caller's other children become zombies, and a handler that reaps all children has the same effect as ignoring. |
| Refusing every call during the loading of a search | A module may run a solver when it is imported, which terminates. Only the import of a module whose own import has made the call is a cycle. |

Modules that only a task imports are found from the import statements of the search and of the modules that it uses. If that code names `import_module` or `__import__`, all modules of the user on the import path get a hash.
A node refuses any other one there. These hashes are in the definition, with those of the other modules. That of 0.4.0 has neither them nor libraries, so such a job resumes without those two checks.

## Cost

A job of one task with one worker, on a machine with a load of 84 on 32 cores. Each figure is from 7 calls, as the median wall time and the mean CPU time in ms; the versions alternated three times.

| Call | Before: wall | CPU | After: wall | CPU |
|---|---|---|---|---|
| `run` of a new job | 501, 532, 526 | 424, 447, 424 | 598, 605, 629 | 473, 466, 503 |
| `run` for a stored result | 211, 234, 235 | 209, 227, 224 | 316, 315, 311 | 280, 293, 301 |
| `get_status` | 4, 4, 5 | 4, 4, 6 | 25, 24, 22 | 17, 20, 19 |

A call on an existing job starts one more interpreter, for `--job-check`. Each tool has the supervisor that reports its exit code, which is an interpreter too. Each process of a job hashes the user's native libraries once. No code runs per task.
