# The Python binding

## Problem

Energy functions are written in NumPy. Called from worker threads under one interpreter lock, a NumPy search took 4.4 s sequentially and 19.3 s on four workers.
[Worker processes](worker-processes.md) remove the lock. The binding must add no second scheduler, skeleton or protocol, and a task must cost about as much as a Python call.
[Performance](../docs/performance.md#python-and-worker-processes) has the current figures. All timings below are from a host with three to four runnable threads for each core, so they are rough.

## What a node is

| Option | For | Against |
|---|---|---|
| An executable that embeds `libpython`, as in the prototype (2.9 M tasks/s) | No position-independent code | Many interpreters have no shared library, and a wheel cannot name one. |
| A node executable without Python, and an extension module for the workers | Saves two starts of the interpreter | Two binaries must register the same object types, which the skeletons instantiate deep in their templates. `sequential`, `check` and `replay` would need a third path. |
| **One extension module with the whole runtime** | One `SearchProgram` on both sides; every subcommand works | The layers need `-fPIC`. A trivial `run` starts the interpreter four times. |

Only the last was built. Its start took 0.48 s of CPU time while launcher and node imported the package, and 0.33 s with only the extension module.
The first run took 1.5 s: workers inherited the template's note that it had children, which delays publications by 1 s.

pybind11 was chosen because Debian 12 has no nanobind, and setuptools because it has no scikit-build-core. `spawn` and `add` are plain `METH_O` methods, and callbacks use vectorcall.

The kind of search is an argument of the program, and not part of the problem, because a node needs its accumulator and its options before it has the problem.
`DIR/python/program` records it, and gives `lifeline submit` the single executable that it needs.

## Values

Replicas combine results and objects without an interpreter, so those are C++ values. Tasks stay Python objects until their bag is encoded.

- **Pickles as witnesses and keys** were rejected. Equal values have different pickles, so a repeated task would list its solution twice, and `1` and `1.0` would be two keys.
- **A declared result type** was rejected, since the added values already show the structure. A mismatch fails the job.
- The first version stored a dataclass as a dict and a fraction as a pair. A `Minimum` of those then compared fields in alphabetical order, and numerators first: a wrong answer.
  A named tuple and an equal tuple were two keys of a histogram, of which the Python dict kept one. Now an object has one part that is compared, and a class with its own `__lt__` is refused.
- A skeleton's `make_children` is a generator, which cannot be pickled. A state therefore lists its children at once. `make_next_child` on mutable states would be lazy, and needs a cursor in each state.

## Code

| Option | Outcome |
|---|---|
| Run the script again on each node, as `multiprocessing` does | No notebooks. Module-level data that is random, read from a file or set under `__main__` differs between nodes without an error. |
| **Pickle the script's definitions by value, and import the rest** | One mechanism. What cannot be pickled must be created in the worker. |

cloudpickle 2.2 needed four repairs, each found by a test or by reading: `functools.cache` is pickled by reference, `cached_property` holds a lock, a class loses its `__qualname__`, and a
dataclass loses its `fields()`. The last would have made all its instances one key. The package has since got [its own pickles of classes](python-transfer.md).

Two pickles of a script differ, by random class ids and the order of sets. So a job keeps its first, and a later call is compared with it by a digest without those and without line numbers. Imported
modules are compared by the hash of their file, when a node imports them. Versions would miss an edited package, and a list of files would refuse nodes for modules that they never use.
[module-state.md](module-state.md) covers changes that the caller makes after an import.
The price of the hashes is that a job cannot be resumed after a fix, as `restart --accept-build` allows in C++.

## The caller

The launcher is a new process in its own session, started without a fork of the interpreter, so a caller with BLAS threads is safe, and Ctrl-C arrives once. Suspending four nodes takes 0.11 to 0.15 s.
`run` does not kill the nodes after 1 s, because a large final snapshot is worth more than the wait.

## The speedup of NumPy tasks

Sixteen workers reach 11.1 to 11.6 times a loop, with 1.33 to 1.39 times its CPU time, so 15.4 of them are busy. A profile of eight workers has 90% of their samples in BLAS and LAPACK, 5% in the interpreter and NumPy,
3% in the kernel and 0.9% in the binding. So the same calls take longer, probably because the vCPUs share cores. `measure_python.py speedup` now also runs 16 independent loops, which would confirm that on an idle host.
