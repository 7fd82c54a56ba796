# Files that a repeated Python import writes

## Problem

Each node imports the caller's modules again. One that opens a log or a table with the mode `"w"` at its top level [erased what the caller had written](bugs/python-import-truncates-file.md).
But a module may also generate a file that its tasks read, so a node must never keep a stale or partial one.

## Options

Only the last two were built.

| Option | Outcome |
|---|---|
| Refuse each truncation | `logging.basicConfig(filemode="w")` is ordinary, and the job is right. |
| Open with the mode `"a"` | A generated table would have its rows twice. |
| Move the file aside during the import | Nodes import at the same time, and a killed one would leave it there. |
| Protect every existing file | A node's local disk may have the file of another job, or the part that a killed node has written. |
| Protect the open files, and those whose last change lies between the caller's start and the call | Built in 6206e3bc, and undone. See below. |
| **Protect the files that the caller has open for writing** | Chosen |

Each call passes their inode numbers, access modes and names, which are no part of the job's identity. The import gets a private file, also for reading. A stream that stays open is then redirected to the end of the caller's file.

**A wrong guess** was that only reads could bypass the private file, and that inotify could refuse those. With closed files protected, a tester's module wrote a header and ran `echo Fe >> POTCAR`: the truncation was discarded and the append was not, which gave 80 for 48.
A second module that appends did the same. inotify also reported the reads of other nodes' tasks, so a joiner was refused. No hook covers a child process, so a closed file is rewritten, as in 0.4.0.

An audit hook cannot change the arguments of `open`. A replacement of `builtins.open` misses `io.open` and existing aliases, and stays in new ones, where the comparison of libraries would find it. So the extension module wraps the initializer of `io.FileIO`.

## Limits

Deletions, `os.open` and native writers are not covered. Nor is a closed file. The caller's own stream does not append, so it can overwrite the lines that tasks have logged.
