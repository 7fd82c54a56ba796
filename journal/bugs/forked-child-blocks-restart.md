# A forked child kept the node's port

**Found by** a model that tested e13a3b1.

**Symptom.** Tasks forked without `exec`. At a restart, the survivors with a fixed `--listen` port exited 2 with "Address already in use".

**Cause.** Only `SOCK_CLOEXEC` protected the sockets. A child also kept connections open and the run's lock held.

**Fix.** Sockets and locked files are marked, and a fork handler closes them in the child. The mark is the `F_SETSIG` value of the open
file, so nothing has to be unregistered, and a reused number is not affected.

**Rejected.** One listener for all sessions, or killing the children at a restart: neither helps the connections and the lock.

**Cost.** One `fcntl` for each socket, and one for each descriptor number in a forked child. A fork in the microseconds between `socket` and
the mark still inherits that socket.

**Test.** `ForkedDescriptors.*`.
