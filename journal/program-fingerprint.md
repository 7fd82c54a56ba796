# Shared libraries in the program's fingerprint

**Problem.** Only the executable was hashed, so nodes with different builds of a search library mixed their results. Machines with
different patch levels of libc or OpenSSL must still work together.

| Option | Verdict |
|---|---|
| Omit libraries in system directories | A packaged search library is there too, and conda's OpenSSL is not. |
| Follow `DT_NEEDED` from the executable | Misses plug-ins and preloaded replacements. |
| **All loaded libraries, except a list of names** | Chosen. An unknown library refuses a node, and never mixes results. |

A library contributes its build id, or else the hash of its file. Reading a library of 500 MB over NFS would miss the 2 s of a join.
The list is taken before the problem's parsers run, since only the founder runs them. A library that is loaded later is not covered,
like a file that `make_search` reads. libm is exempt as part of libc, although its last bits can differ between versions.
