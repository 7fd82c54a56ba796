# What a C++ node lacks of the user's process

## The problem

A node receives the encoded problem, and runs `main` and `make_search` again. Everything else that the user's process had was lost without an error: what a parser wrote to a global
variable, an option that `main` took for itself, the problem's type, the rounding mode. Comparing the nodes cannot show that, because they all lack it alike.

## Writes of parsers

| Option | Outcome |
|---|---|
| Nodes parse again | Not built. It would make such programs right, but the problem would have to carry the arguments and files, which changes the identity of every stored job. A parser that opens a file by itself would also run on machines that lack it. |
| Fork the nodes from the launcher | Not built. It helps only `run`, and loses the threads of `main`. |
| Refuse a target outside the problem object | Too strict: an element of a vector that the problem owns is outside it. A target inside the executable or a library is refused, which needs no symbols and works under sanitizers. |
| **Hash the static variables before and after the parsers** | Chosen. It reuses the test of `make_search`, with the heap blocks that the variables own. |

That test alone would refuse `static const std::regex pattern(...)` in a parser, which is ordinary and right: a node initializes it at its own first call. Exempting all of a function's static variables would miss a
singleton that the parser fills after its construction. So the linker wraps `__cxa_guard_acquire` and `__cxa_guard_release`: during an initializer, the check exempts the variable of that guard.

A stripped executable has no list of variables. Parsing has no runtime threads beside it, so the check there hashes `.data` and `.bss` whole, less the exported variables, and follows pointers only into blocks that existed before `run_main`.

Stripped shared libraries are exempt, since a parser that reads its input with SQLite changes that library's variables. An initializer that depends on an argument is [found by a trial](bugs/parser-initializes-static-from-argument.md).

It also misses a write to a `thread_local` variable of a stripped executable, and any write but that of a declared target in a fully static executable or under a sanitizer.

The first version checked all libraries, and refused a parser that used SQLite or libxml2, and in a stripped program one that started a thread. A tester found both. [Some of its other finds](bugs/state-that-nodes-still-lack.md) are open.

## Writes of `make_root`

A port keeps its `init()` where the recursion began, so two of three ports filled their tables there.

| Option | Outcome |
|---|---|
| Check the call, and refuse a write | Not built. It refuses those ports, and a start time too. It would scan all tables in each round, beside other threads, and not work without symbols. |
| Other nodes call it only if the first call has written | Not built. A joiner would need that fact before it constructs its search, also from a snapshot, and it needs the same scan. |
| **Every process calls it once for a round** | Chosen. It needs no detection, so it also covers `srand`, stripped programs and sanitizers. The cost is that a slow `make_root` delays each join. |

The process keeps the root, because a rollback or the progress estimate would otherwise append to a table again. Without rounds, the call ends the construction, so `combine` and the declaration see its writes.
With rounds, the first bag of a round makes it. A late bag of an earlier round must not, so execution numbers now increase for the whole process.

A `thread_local` variable needs a call on each worker, and a shared one forbids that. So a program that has any is scanned in its first call.

**Wrong guesses.** The first version took every change of a `thread_local` variable for a table, and [refused or serialized a helper with scratch memory](bugs/make-root-with-scratch-is-refused.md).
It also called `make_root` before the fork of the worker processes, which [then shared a solver's scratch file](bugs/make-root-runs-before-the-fork.md). With worker processes, each of them therefore calls it after the fork.
The node needs it for `combine`. Calling it there always would run a solver that may crash, so one worker tries it first, and reports whether it has written.

## The root of a space with moves

| Option | Outcome |
|---|---|
| Refuse a `make_root` that writes | Not built. One that assigns the same values again is right, and common. |
| Always copy the first state | Not built. A state may point into itself, or hold the index of a solver for its worker, as the manual allows. |
| Call it twice, and refuse if the second call writes | Not built. That refuses a start time, and the allocation of that solver. |
| Copy a plain state if the first call writes, and a second call returns an equal state | Replaced. A table under `std::call_once` was enough for copies, which lack reserved capacity. |
| Copy a plain state if the first call writes, and a second call in a forked child writes too and returns an equal state | Replaced. A call counter was enough for such copies, and workers lacked what `make_root` registers for its thread. States with pointers stayed wrong. |
| Refuse if a second call changes a variable that the machine code of tasks names | Not built. It refuses a pool of solvers and a table for each thread, which were right in 0.4.0. Exempting states that differ would accept a state that counts the appended entries. |
| Run such a program in worker processes | Not built. It would be exact, but the node selects them before any user code has run. |
| **Each worker calls it, as in 0.4.0. If the first call has an effect on the process, later ones run between batches, and a trial refuses one that changes the outcome of tasks** | Chosen. It needs no knowledge of the state's type, and refuses only what has shown a wrong result. |

The pause makes a `make_root` right that clears and refills a table. No comparison of values shows that, since it leaves the same bytes.
A worker's `TaskScope` lasts for its whole chunk, so the pause counts batches instead. A blocked task does not count, since it may need the permit of a paused worker. The wait ends after 2 s, because each new worker would otherwise wait for leaves of minutes.

The trial precedes the second call of a process, and runs only if a forked repetition has an effect again. Two children run the same number of tasks from the root, one of them with two further calls of `make_root`, and a third excludes an outcome that varies by itself.
A child that blocks, as on the OpenMP threads that it lacks, is killed after 2 s without CPU time, which counts as harmless. So does a table on which only later tasks depend.
The first forked trial delayed the result by 1 s, from 0.3 s to 1.3 s, because the node took the child for [one of a task](child-processes.md).

## Writes of set-up code

| Option | Outcome |
|---|---|
| Refuse each write | Not built. Set-up code that counts or times its rounds, writes a log, or resets a counter of states is right. |
| Send the changed bytes with the round | Not built. They may be pointers, descriptors, or the flag of a library that only this process has initialized. |
| Protect the pages, to see whether tasks read them | Not built. The runtime's variables share those pages, and system calls would fail. |
| **Refuse a changed variable that the machine code of the tasks loads, and neither stores nor passes by address** | Chosen. It follows the direct calls from `process_tasks`, and reads only the displacements of x86-64. |

If `make_root` names the variable too, a forked child calls it with the old and the new value, so a `make_root` that copies the value from the round, or only prints it, is accepted.
A program with a log, a history, a generator, a timer, counters, a locked cache and lazy tables was accepted. Its variants that set an integer, a `double`, a flag, an atomic, a field or the length of a vector were refused.

An array is reached by its address, like a locked cache or the scratch memory of `--workers 1`. Watching whether tasks write it would make the refusal depend on which tasks the node has run, so a trial covers them:

| Option for tables | Outcome |
|---|---|
| Fork before set-up code, and keep that child as the other node | Not built. Every round would fork, also if nothing changes. |
| **Copy the variables and their blocks beforehand. Forked children run the first tasks with the new and with the old bytes** | Chosen. It needs no machine code, so it also finds reads behind a pointer. Only the first three calls of a process are tried, since a trial takes 0.3 s. |

A freed block cannot get its old bytes back without corrupting the heap, so such a call has no trial. A variable that the tasks write is omitted, since a generator or a history table changes only their order.
The same comparison of outcomes tests [a parser's map](bugs/parser-initializes-static-from-argument.md), and [a `thread_local` variable of `make_search`](bugs/thread-local-of-make-search.md).

## Variables of instances

| Option for `thread_local` variables | Outcome |
|---|---|
| Fail the job at a write | The first version. It refused scratch memory. |
| Restore their initial bytes between instances | Not built. It leaks their blocks, or needs their destructors and the guards that they share with the runtime. |
| **A new thread for each instance** | Chosen. A table that depends on the instance is then right too. |

| Option for a function's constant | Outcome |
|---|---|
| Exempt all initializers | It restores the wrong answer of `static const auto table = build(n)`. |
| Compare a sample of the instances | Not built. One instance with another `n` would get a wrong result. |
| Fork at each instance's first use | Not built. Each access would call the guard's function, and a fork beside running workers inherits their locks. |
| **Before the node joins, a child resets the guard for each instance, runs its first tasks, and compares the values** | Chosen. The running job then compares the table with that value. |

Only numbers and vectors are compared, since the nodes of a map and the buffer of a string hold stale bytes. A stripped program stays refused: the runtime's threads change its sections, and a trial of the first tasks would miss a later write.

## Generators of the C library

| Option | Outcome |
|---|---|
| Refuse `srand` in a parser | Not built. A parser that generates its instance into fields is right. |
| Always send the state with the problem | Not built. It changes the identity of saved jobs whose parser generates the instance, and with `srand(time(0))` no job could resume by its command. |
| Refuse a construction that draws from that state | The first version. It refused a `validate` and a `make_root` that both drew, without an effect on the result. |
| **Send the state only if the construction draws from it** | Chosen. A saved job without it continues as it is. The linker wraps the calls, so those of shared libraries are missed. |

With rounds, a forked child first ran the start of the job to find a draw. It missed later rounds and a `set_up` that waits, so such a search now always gets the state.

| Option for the draws of set-up code and `make_root` | Outcome |
|---|---|
| Restore the state of the problem before each call | Not built. Random restarts would draw the same number in each round. |
| A private generator for these calls | Not built. An `srand` in `make_root` would no longer reach the tasks. |
| **The encoded round ends with the states, which a process restores at its first call of a generator** | Chosen. One process draws as in 0.4.0. Set-up code in a process that has missed the round first repeats its `make_root` in a forked child. A round grows by about 150 bytes, and only in a program that draws there. |

| Option for repeated and concurrent calls of `make_root`, and for instances | Outcome |
|---|---|
| Refuse a `make_root` with moves whose draws change the outcome | Replaced after one commit. It missed a job with one worker, and `thread_local` tables. |
| A generator for each thread | Not built. A seed of `make_search` would no longer reach tasks on one worker. |
| A generator for each instance, under a lock for each batch | Not built. Tasks that draw would run one at a time. |
| **A call takes a lock at its first use of a generator, and starts from the states of the first call** | Chosen. A program that does not draw pays nothing. |

| Option for a seed from the clock | Outcome |
|---|---|
| Omit a state that varies | Not built. It would admit every joiner, but ten runs of a Monte Carlo search would silently be equal. |
| Accept any state for equal arguments | Not built. A seed from the environment, from a file or from `main` would get the result of another. |
| **If only the states differ, parse twice more, 1.1 s apart, and take the recorded problem if they vary** | Chosen. A joiner without the job directory has no recorded problem, and stays refused. |

## `make_search` in a stripped program

The sections can be compared only while the runtime has no threads. A forked child of a node would lack the thread pool and inherit its locks. So the process that parses constructs the search, once for all nodes.
The few variables of the runtime that user code changes are in a section of their own.

## Derived data under another build

Comparing the whole fingerprint would refuse a build that imports another mathematical function, or moves a function to which the search points. A second field would change the manifest.
So 32 of its 64 bits omit those. A bug fix may change a table on purpose, which nothing can tell from a changed file, so the user needs an option to say that.

## The role of a node

A node learned its role from `argv`, so a `main` that built its own arguments started launchers without end, and one that removed its own option gave the nodes none.
The node's arguments now travel in its environment, valid only for a direct child of the launcher.

| Command line of a node | Outcome |
|---|---|
| Always `node ...` | `main` loses its own options, and computes another result. |
| Always the launcher's | `ps` cannot tell nodes from launchers, and a `main` that prepares files unless it sees `node` would do so in every node. |
| The launcher's, unless `main` has passed on its own unchanged | Built first, and wrong twice. A tester's sweep tested for `node`, no longer saw it, and truncated its summary file in every node. And a `main` can read `argv[argc - 1]` without changing it. |
| **The launcher's, with `node` in place of the subcommand** | Chosen. A `main` that has made up the subcommand gets `node ...`, and is refused if it does not pass that on. |

A `main` that has read standard input is refused, since its nodes would find the end of the file.

A node serves in its first call of `run_main`. Replaying the earlier calls of a sweep would repeat what `main` does between them, such as appending to a summary. So a later `run` is accepted only with the first call's type and
static variables. That admits a sweep over arguments, and refuses one over a global variable by its name.

## Signals

The launcher forwards a time limit or an interrupt by a real-time signal. That does not cover Ctrl-C or a workload manager, which signal the node directly.

| Option | Outcome |
|---|---|
| Discard the tasks that ran during an interrupt | A node whose handler is replaced does not learn of the signal at all. |
| Block the signals in all threads, and read them from a descriptor | Child processes inherit the mask, and the threads of `main` do not have it. |
| **Replace `sigaction` and `signal`, so that user code cannot take these signals** | Chosen. A library's handler still gets what the process raises itself, as a watchdog thread does. |

An extension module cannot replace the C library's functions, and Clang's sanitizers define them first.

| Option for a Python worker | Outcome |
|---|---|
| Discard its output if its parent has seen a signal and it has not | Not built. The solver can return before the parent's handler runs. |
| Preload the module | Not built. It would have to export its symbols to all other modules. |
| **Overwrite the imports of the loaded objects** | Chosen. The import of `dlopen` is overwritten too, since a task may load its solver. |

For the sanitizers, `--wrap` would miss shared libraries, and a strong `signal` would collide with a program's array of that name. So the library sets the two pointers through which the interceptors call the C library.
Clang 14 and 19 have them.

## Flags, enums and function pointers in derived data

They were exempt, so that `make_search` could select code for the processor. A flag that is read from a file was then not compared. They now count, like a variant's index, and a class that selects a kernel omits that field from its declaration.

## What `main` reads

A file or a variable of the environment that `main` copies into a global variable is still not compared between machines. Hashing the static variables at `run_main` would show it, but would equally refuse a global start time
or a seeded generator, and pointers differ between processes. Wrapping `fopen` and `getenv` [refused equal nodes](declared-derived-data.md).
No rule can separate the two cases: `level = atoi(getenv("X"))` is the same code for a weight and for a log level, and tasks read both. A declaration that lists the variable has it compared.
`test_node_whose_main_reads_another_value_is_refused` is an expected failure.
