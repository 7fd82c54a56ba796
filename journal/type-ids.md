# Type ids

## Problem

An object's type id was a hash of its kind and of the structure of its encoding. `Minimum<int64_t>` and `Maximum<int64_t>` have one
structure, and the registry kept the first `combine` for both. The maximum of 1 to 30,000,000 was 911, with exit code 0. A constant's
address was a hash of that id and its bytes, so a `vector<int>` and a `set<int>` shared one decoded copy.

An id must differ for different types, and be equal across rebuilds, compilers, and between a job and its clients.

## Options

| Source of the name | Outcome |
|---|---|
| `__PRETTY_FUNCTION__`, at compile time | Rejected by reasoning. GCC and Clang spell integers, literals and default arguments differently. |
| The same, with templates decomposed into their arguments | Rejected by reasoning. It cannot decompose `Search<64>::Statistics`, so correct programs would be refused. |
| A member `name` on every type | It breaks every program, and a template still gives all its instances one name. |
| The mangled name | It is fixed by the ABI, but an anonymous namespace changes its substitution indices, so it cannot be normalized as text. |
| The demangled name, normalized | Chosen. Ids are computed once, during static initialization. |

Normalization removes anonymous and inline namespaces, so that a client can declare a type in its own file, and unifies `long` and
`long long`. Compilers number lambdas differently, so a name that contains one is dropped altogether. The registry compares the `type_info`
of equal ids, and the program is refused at its start if they differ. Seven ids are equal with GCC 12 and Clang 19, with `-std=c++20` and
`gnu++20`, and with `-fno-rtti`, where the `type_info` comes from a thrown exception.

A worker's cache of constants and bounds was keyed by address alone. That also let a `MaximumRecord` read the bound of a `MinimumRecord`
of the same name. The key now adds the address of a variable that exists once per type, a link-time constant, so the lookup still has one
comparison.

## Snapshots of version 1

The first plan was to rewrite each old id while loading. That needs a parser for objects, outboxes and packed updates, and cannot convert
an object whose type only a client knows. Instead a new id keeps the upper half of the old one, and clears a bit that every old id has
set. An old id matches any id with its upper half, and an update stores the new id.

Only a layout for which two types register the same operation can have been corrupted, so only that is refused. The check searches the
records for the id's 8 bytes, and so knows no format. It also refuses claims whose key or owner has a floating-point field or an unordered
container: equal keys could be granted twice before, and an entry's address cannot be converted, since only its hash is stored.

Recorded set-up steps hold hashes of addresses and opcodes. So opcodes are unchanged, and a constant keeps its old address unless another
type of constant has its layout. Otherwise a job that was suspended inside set-up code would fail with `nondeterministic_set_up`.

`__int128` had another layout with `-std=c++20` than with `gnu++20`, and now has the latter. Each type also knows its former id, which the loader
replaces in the records, again without parsing them. Signed and unsigned had one such id, so a program with both is refused.

## Bounds of version 1

**Wrong guess: its records count as committed.** A suspension abandons running tasks, but their proposals were at the home, so the repeated task pruned
by its own value, and the job exited 0 without the optimum. The snapshot does not say which task stored a value.

| Option | Verdict |
|---|---|
| Let tasks see the next worse value | Keeps the pruning, and is wrong for a search with a tolerance (repeated-tasks.md). |
| Mark every such value with a proposer that is rolled back | Chosen. Exact, but the rest of the search prunes only by what it finds itself. |

A checkpoint also took the proposals of running tasks, and a deferred `combine` now confirms a value. So the deferred proposals in task shards and
outboxes become provisional updates. The recorded set-up steps hold hashes of their arguments, which exempts a value that set-up code stored.

A `read` cannot hide the value. The check at the end of the round would let some jobs pass, but the others would fail after hours, with the note of
the read in every snapshot that is left. So such a read fails at once, and the job resumes whole with `read_uncommitted`.

## Names of version 1

An address is a hash of a name, so it cannot be converted. Keys had changed for -0.0, for unordered containers and for 128-bit integers.

| Option | Verdict |
|---|---|
| Refuse every family and table whose key has a floating-point field | It refuses a family by temperature, which never had a -0.0. |
| Look up the old address first if the two differ | Works for tables, at a round trip in every job. A reference has room for one address. |
| Fail at the first such key | Possibly after the old snapshot is deleted. |
| The job keeps the old names, by a flag in `job.json` | Chosen. The result is the one that 0.1.0 would have given. |

Unordered keys had several names in version 1, so they are refused. A comparison of the two codecs found one more case: a class with `insert` that is
no standard container was a list, and is now encoded by its fields. A program that decodes one refuses version 1.

Left alone: a job that was suspended inside set-up code which passes an unordered container to an object fails with `nondeterministic_set_up`.
