# When a worker may be a fork

**Problem.** Workers were forks of the template unless `make_search` had left a thread or a child. They then shared file offsets and the semaphores in shared mappings,
repeated NumPy's random numbers, and lacked the threads that `main` had started. Two workers that read one table gave 7,362,960,539 for 8,589,869,056.

| Option | Outcome |
|---|---|
| Never fork | Each worker would repeat the time and the memory of `make_search`, for every program. |
| Repair each resource after the fork, as by reopening files | Not built. It is impossible for pipes, sockets, locks and threads, and would be another list of known cases. |
| **Fork only if nothing new exists** | Chosen. `ForkHazards` compares the threads, readable descriptors, writable shared mappings and children. |

If `make_search` has left one, workers fork before it and run it themselves, as they did for threads. If `main` or a static initializer has, the template starts each worker as a new process, and still reaps it.

- A descriptor that is open only for writing is no hazard. With a shared offset the workers append, whereas each reopening would truncate the file.
- The baseline follows the constructors of shared libraries. Otherwise the threads of OpenBLAS, which handles forks, would make every program that links it start its workers anew.
  A library that starts a thread when it is loaded, and does not handle forks, is therefore not found.
- NumPy's global generator is reseeded in each fork if it is as the import left it. After a draw, its state looks like one from `set_state`, so the first idea, to reseed unless `seed` was called, would have dropped that state.
  Each worker then loads the search itself. `numpy.random.seed()` without an argument counts as a seed.
- A variable in `process_state` may be a generator or a scratch directory, and the manual gives each process its own. Each worker then loads the search itself too.
