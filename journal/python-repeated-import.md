# Files that a repeated Python import writes

## Problem

Each node imports the caller's modules again. One that opens a log or a table with the mode `"w"` at its top level [erased what the caller had written](bugs/python-import-truncates-file.md).
But a module may also generate a file that its tasks read, so a node must never keep a stale or partial one.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Refuse each truncation | `logging.basicConfig(filemode="w")` is ordinary, and the job is right. |
| Open with the mode `"a"` | A generated table would have its rows twice. |
| Move the file aside during the import | Nodes import at the same time, and a killed one would leave it there. |
| Protect every existing file | A node's local disk may have the file of another job, or the part that a killed node has written. |
| **Protect the files that are known to be the caller's** | Chosen |

A file is the caller's if that has it open for writing, by inode number and name. So is one whose last change lies between the start of the caller's process and the call, on the caller's host or on the file system of the working directory.
Tasks then read exactly what the plain recursion would. Each call passes these facts anew, and they are no part of the job's identity.

The import gets a private file, also for reading. A stream that stays open is then redirected to the end of the caller's file.
Native code and child processes still see the caller's file, so inotify tells whether anything has read it. If so, and the import has written other contents, the job is refused.
Refusing all other contents would refuse a header with the time, and a table that another processor rounds otherwise.

An audit hook cannot change the arguments of `open`. A replacement of `builtins.open` misses `io.open` and existing aliases, and stays in new ones, where the comparison of libraries would find it. So the extension module wraps the initializer of `io.FileIO`.

## Limits

Deletions, `os.open` and native writers are not covered. Nor is a closed file that changes after the call. The caller's own stream does not append, so it can overwrite the lines that tasks have logged.
