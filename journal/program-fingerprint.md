# Shared libraries in the program's fingerprint

**Problem.** Only the executable was hashed, so nodes with different builds of a search library mixed their results. Machines with
different patch levels of libc or OpenSSL must still work together.

| Option | Verdict |
|---|---|
| Omit libraries in system directories | A packaged search library is there too, and conda's OpenSSL is not. |
| Follow `DT_NEEDED` from the executable | Misses plug-ins and preloaded replacements. |
| **All loaded libraries, except a list of names** | Chosen. An unknown library refuses a node, and never mixes results. |

At first a library contributed its build id, or else the hash of its file. Reading a library of 500 MB over NFS would miss the 2 s of a join.
The list is taken before the problem's parsers run, since only the founder runs them. A library that is loaded later is not covered,
like a file that `make_search` reads. libm is exempt as part of libc, although its last bits can differ between versions.

## A constant build id

With `--build-id=0x...`, changed code of the same file size had the same fingerprint. The size also made a stripped copy differ.

| Option | Verdict |
|---|---|
| Hash the file | A stripped copy differs. |
| Hash the loaded memory | On paper: relocations and a debugger's breakpoints change it, and initial data would be missed. |
| Hash the file's segments | On paper: `strip` rewrites the ELF header and may rewrite the padding. |
| **Hash the file's allocated sections, and the loaded build id** | Built. A section above 64 MiB still relies on the build id. |

Five tests make another build by appending a byte, and two of them failed at once. Appended data now counts too, so they are unchanged.

The cost for a portable program with 9.6 MB of sections is 1.9 to 2.0 ms on one thread, more than half of it page faults. `run` and `node` use up to
four threads: 0.9 and 1.5 ms in two series of 150 starts. `sequential` uses none, because glibc's `malloc` takes locks for good once a process has had
a thread, which would slow the baseline. The cost is proportional to the size; a program without static libraries was not measured.
