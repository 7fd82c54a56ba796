# CI filled its disk

**Found by** CI on 58bb214. Linking the ASan programs failed with "Disk full?", and the conda stage failed beside it. Every test that ran passed.

**Cause.** `.ci/run` left 36 GB in `build/`, of which the ASan build had 26 GB. Each of its executables holds the library, 346 MB in all:
122 MB of sanitizer metadata, 104 MB of relocations for that metadata, and 89 MB of debug sections.

**Fix.** Sanitizer builds link executables without PIE, and compress the debug sections. An executable has 193 MB, the ASan build 16 GB,
and the TSan build 3.1 GB instead of 5.6 GB. `--gc-sections` removed nothing.

**Cost.** Under the sanitizers, a program's own code and static data have the same addresses on all nodes. The release tests still run with PIE.
