"""`python _bind_to_parent.py DESCRIPTOR PARENT_PID COMMAND...` runs a command, and forwards SIGINT to it.

It writes the exit code to DESCRIPTOR, since a parent that ignores or handles SIGCHLD cannot get it from
`waitpid`. Unless PARENT_PID is 0, the command gets SIGINT when that parent ends. A `preexec_fn` would need a
fork of the caller, whose threads may hold locks.
"""

import os
import sys

signal = sys.modules["_signal"]  # The import of `signal` would double the time of this process.
PR_SET_PDEATHSIG = 1


def bind_to_parent(parent_pid: int) -> None:
    import ctypes

    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGINT)
    if os.getppid() != parent_pid:
        os._exit(1)


def execute_command(command: list[str], parent_pid: int) -> None:
    if parent_pid != 0:
        bind_to_parent(parent_pid)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    os.execv(command[0], command)


def run_command(command: list[str], parent_pid: int) -> int:
    """Other signals stay blocked, since a workload manager sends them to the command too."""
    signal.pthread_sigmask(signal.SIG_SETMASK, signal.valid_signals())
    for number in (signal.SIGINT, signal.SIGCHLD):
        signal.signal(number, signal.SIG_DFL)
    if parent_pid != 0:
        bind_to_parent(parent_pid)
    own_pid = os.getpid()
    if (pid := os.fork()) == 0:
        execute_command(command, parent_pid and own_pid)
    while (outcome := os.waitpid(pid, os.WNOHANG))[0] == 0:
        if signal.sigwait([signal.SIGINT, signal.SIGCHLD]) == signal.SIGINT:
            os.kill(pid, signal.SIGINT)
    return os.waitstatus_to_exitcode(outcome[1])


if __name__ == "__main__":
    os.set_inheritable(int(sys.argv[1]), False)
    os.write(int(sys.argv[1]), b"%d" % run_command(sys.argv[3:], int(sys.argv[2])))
    os._exit(0)
