# Declared derived data, and one order of start-up

## The problem

Each node runs `make_search`, and the runtime guessed what that had derived. It wrapped `fopen`, `stat`, `access` and `getenv`, with exceptions for caches, logs and
machine variables, and it inferred from the floating-point flags whether to compare the mathematical library. Three wrong answers remained: a static variable that
`make_search` fills (2,899 for 2,047), private fields from a directory listing, and an `exp` that only tasks call. Equal nodes were refused too.

There were also two orders of start-up, chosen by a detector of user code in objects. A node that joined before its `make_search` needed an accumulator that deferred
merges, and an agreement through views. A deferred list of dense results then took the lock for huge merges twice, and the job hung.

## Start-up

Every process constructs its search before it becomes a member. The founder's fingerprint is a constant of the run, and the contact refuses a joiner with another.

| Option for the claim of a run | Outcome |
|---|---|
| Always after `make_search` | Not built. A new job would have no token, recorded options, listener or directory for crash files during its first `make_search`, and each would need a second mechanism. |
| After `make_search`, unless no member of an earlier run can remain | Chosen. An early claim then delays nobody. Waiting nodes read the problem from the directory, and construct concurrently. |

The cost: a joiner takes nothing over during a slow `make_search`, in every program. With `--seed` members there is no snapshot, so a replacement of all nodes in that time loses the work.

## Values that cannot be listed

Listability is a property of the type, so it is a compile error. Only a raw pointer is tested at run time, since it may point into the problem. A declaration no
longer waives the comparison of mathematical functions, because most declarations are now routine; `ignore_math_library` does.

## Static variables

| Option | Outcome |
|---|---|
| Every `make_search` declares | Sound and simplest, but it breaks every program that only returns a skeleton, such as all five such examples. Used for all other searches. |
| Compare the executable's writable segments | The runtime's own threads change them meanwhile. |
| Run `make_search` again in a forked child without threads | Doubles its time, memory and side effects. |
| Separate the program's variables by link order | mold does not keep that order. It also makes global symbols local, so the binding does not help either. The order of the symbol table only [tells local variables of equal names apart](bugs/variable-named-like-one-of-openssl.md). |
| Hash the variables of the symbol table, except those of the library's namespaces and of the archives of a portable program | Chosen for skeletons. The error names the variable. Without a symbol table, the declaration is required. |

That test first followed no pointer, so `make_search` could overwrite the elements of a static `std::vector` unnoticed, and the result was wrong.

| Option for memory that a variable owns | Outcome |
|---|---|
| Require the declaration if any variable points to the heap | Sound, but a constant `std::string` would need one. A table of integers can also resemble an address, depending on the layout, so equal nodes would be refused at random. |
| Replace `operator new` to list the blocks | Conflicts with programs that replace it, and misses `malloc`. |
| Follow each word that starts a chunk with valid glibc headers | Chosen. It covers the standard containers and smart pointers, also nested ones. Other allocators still depend on the documented declaration. |

That missed an array whose first index is 1, `new Row[4]` with its length before the elements, `mmap`, a local variable of `main`, `thread_local` variables, and a table in `std::hash<Board>`.

| Option for other pointers | Outcome |
|---|---|
| Hash the block that contains any word | Not built. The unused bytes of a block hold stale addresses, and would lead to blocks that the runtime's threads change. |
| Hash every block that `main` has allocated | Not built. It needs no pointer, but includes the blocks of libraries and of the program's own threads. |
| Require the declaration for each pointer that starts no block | Not built. The unused bytes of a string or a map node often hold one. |
| **Note the blocks that exist when `run_main` starts, and hash those that a word points into or up to 64 bytes before** | Chosen. The runtime writes to none of them. The frames of `main` are one more block. A small variable that points to other anonymous memory needs the declaration. |

It remains a conservative scan, so a pointer that is further outside its block, or stored in an encoded form, depends on the declaration.

## Locks around user code

| Lock | User code under it | Verdict |
|---|---|---|
| Huge merges, one for the process | `decode`, `combine` | Re-entered through a list, which snapshots of release 0.3 can hold. It is now released before any recursion. |
| The search | `make_search` | No replica or worker exists while it is held. |
| The round, a constant, a partial sum, a partition of a table | Constructors, `decode`, `combine`, hashers | That code has no context, so it cannot re-enter. The network thread takes none of them. |
