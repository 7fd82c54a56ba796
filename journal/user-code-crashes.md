# Crashes of user code, and `replay`

## Problem

At 86cb869 a death counted only if it was a fault signal or `exit()` on a worker thread. Everything else killed node after
node with no cause: `_exit`, `quick_exit`, a stack overflow on an OpenMP thread, any crash in `apply` or `combine`. `exit()` was
handled by `atexit`, so the destructors of later statics had already run, among them that of the handler's own path list. A
forked child inherited the handlers, and its `abort` wrote a crash record. Nothing said which task had failed.

Of the 79 cases in `test_user_code.py` and `test_child_processes.py`, 13 pass when the test programs are linked against 86cb869.

## Seeing every death

| Option | Sees | Why not, or why |
|---|---|---|
| A supervisor parent that reads the wait status | All exits, even by inline assembly | The pid that a workload manager, `status` and a debugger know is no longer the node's. SIGSTOP and SIGKILL cannot be forwarded. It cannot tell `raise(SIGKILL)` from a preemption, and has no task or backtrace. |
| A watcher child | Nothing | Only a parent gets the status, before Linux 6.15. |
| A marker for "a task is running", counted when the node dies | All | Eight unrelated kills of the node that runs one long task must not fail the job. |
| A seccomp filter that traps `exit_group` | All exits | Child processes inherit it, and it needs `no_new_privs`. |
| **Weak definitions in the executable** | `exit`, `_exit`, `_Exit`, `raise`, `kill`, `syscall` | Chosen. They run on the dying thread, with its stack and task. Shared libraries bind to them too. |

The first three rows were reasoned, not built. The chosen one misses `exec` without `fork`, and inline assembly.

Details that were not obvious:

- A thread without a signal stack dies of an overflow before any handler runs. So `pthread_create` is wrapped too. That also lets a
  thread inherit its creator's task, so a crash in a parallel region names the task.
- A `thread_local` destructor would see `exit()` before any static destructor, without a wrapper. But registering one takes the
  loader's lock in every new thread, which deadlocks a plug-in whose constructor starts and joins a thread.
- A static executable has no `dlsym`. There the C library's `exit` wins over the weak one and an `atexit` handler takes over, and
  `pthread_create` reaches the original through `__pthread_create_2_1`. Checked with gfortran 12: `STOP`, `_exit` and a thread's
  overflow are named in both kinds of executable. In a static one, a destructor that aborts runs first, and is the reported cause.
- The first attempt reset the signal actions of a forked child in `pthread_atfork`, with a pid check in the SIGTERM handler. The test
  hung: a SIGPIPE sent right after `fork` was delivered before the child's atfork handler. All signals are now blocked across `fork`.
- Threads count as user code unless marked, since the threads of user code cannot be marked. The main thread and the I/O threads are
  marked, and open a scope around each call of user code.

## Reporting

The old report needed the network thread, which is the one that crashes in `apply` and `combine`. Jumping out of the handler back
into the event loop would leave a shard half applied. A sleeping reporter thread now sends the report as a tool request, on its
own connection. The recipients put it into the view.

All replicas run `apply` at once, so three nodes die within a millisecond, and may be a majority of the voters. Each therefore
lists the crash records after writing its own, and the one that sees three writes the result. Without a shared directory, a survivor
that knows of three crashes ends the job by itself after a lease without a view.

## Saving the task

| Option | Cost per task | Outcome |
|---|---|---|
| Encode every task before it runs | About 100 times the budget (estimated) | No |
| Do so only after a first crash | The same, for the rest of the job | One stray crash would slow six hours, and an exception has no second run. |
| The copy that the simple interface already keeps for long tasks | None | Exact. Used. |
| The worker's last published bag, and a count | None | Used for bags and skeletons. `replay` steps through it in a child process, which stores the bag before each task. |

A skeleton's `make_next_child` changes the parent, so the frame at the crash would skip the failing child. It is only printed, through
one pointer store per step. The benchmark of the simple interface, alternately on a loaded host, showed N-Queens 0.7 and 0.7 ns above
its recursion at 86cb869, and 0.6 and 0.4 ns with this change, which is noise.

The stack of an exception is gone when a worker catches it. Wrapping `__cxa_throw` would slow every throw, and conflicts with a static
C++ runtime. `replay` has no handler at all, so `std::terminate` runs on top of the throwing frame. It then raises an ignored SIGTRAP,
which stops a debugger and nothing else.

Function names come from the ELF symbol table, with the reader that the fingerprint already had. libbacktrace would add lines and
inlined frames, but Debian 12 has it only inside GCC's directory, and every program would have to link it.

## What a process inherits

- glibc gives threads 2 MiB under `ulimit -s unlimited`, and takes thread-local storage out of the stack. The default thread
  attribute now follows the main thread, which also covers the threads of user code.
- libgomp pins the main thread in its constructor. Restoring the mask in `run_main` is not enough, since it pins each further thread
  that starts a team to the first place. An entry of `.preinit_array` rewrites the variables before that constructor.
- The archives held weak symbols of CLI11, Asio, fmt and nlohmann-json. Macros now rename their namespaces. Boost failed at first: its headers
  build include paths from the token `boost`. A symbolic link with the private name, on the include path, solved that. `ld -r` with `objcopy --localize-hidden` was not tried, since it would end the one
  library per layer and needs care with COMDAT groups.
