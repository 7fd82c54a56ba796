# Making the structure checkable

## Problem

In release 0.3.0, several properties of the code were only conventions. `Epoch`, `SnapshotId` and `LogIndex` were one integer type. `RunSession` encoded its state in flags among 38 fields. `src/objects` had 9,400 lines for three kinds of thread.
A refactoring could change a stored format unnoticed, because formats are reflected structs. None of the changes below was meant to alter behavior or speed, and none was timed by itself.

## Decisions

| Subject | Choice | Why |
|---|---|---|
| Epochs, terms, log indexes and snapshot ids | One template, `Ordinal<Tag>`, with the encoding and the JSON form of a `std::uint64_t` (ba8d4f4, 72 files) | A comparison of a term with an epoch compiled silently. Only `int` literals convert implicitly, so a count or a size cannot pass for one of them. |
| `src/objects` | Three layers: `object_store` for replicas, `objects` for the network thread, and `object_access` for workers and clients (4e78cc0) | The build enforces the order of layers, but no order inside a directory. |
| `RunSession` | A variant of six states that only moves forward, with asserted invariants (7eeef67) | Its decisions about the job directory became `RunWatch`, which the [succession simulator](succession-simulator.md) runs without a network. |
| Stored formats | A test compares the reflected layout of each stored struct with a text file (32f6298) | The sample jobs alone miss a reordering of fields that they hold as zeros. |

## What failed

- Two types of one namespace had the same name in different files, which no compiler reports. A test now requires distinct names (b56ce23).
- The installed package failed with a linker that reads each archive once, because a layer used symbols that a higher one defined (2094ca0).
