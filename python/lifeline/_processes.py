"""Starts the launchers and tools of a job, and gets their exit codes whatever the caller does on SIGCHLD."""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import IO, Any

SUPERVISOR_PATH = Path(__file__).resolve().with_name("_bind_to_parent.py")


def start_process(
    command: list[str], exit_code_file: IO[bytes], is_bound: bool, **options: Any
) -> "subprocess.Popen[bytes]":
    """In a session of its own, it gets Ctrl-C once, and only from this process.

    With `is_bound`, it also gets SIGINT when this thread ends.
    """
    descriptor, parent_pid = exit_code_file.fileno(), os.getpid() if is_bound else 0
    return subprocess.Popen(
        [sys.executable, "-I", "-S", str(SUPERVISOR_PATH), str(descriptor), str(parent_pid), *command],
        stdin=subprocess.DEVNULL,
        pass_fds=[descriptor],
        start_new_session=True,
        **options,
    )


def open_exit_code_file() -> IO[bytes]:
    return tempfile.TemporaryFile(buffering=0)


def read_exit_code(exit_code_file: IO[bytes]) -> int:
    """For a process that has ended."""
    return int(os.pread(exit_code_file.fileno(), 16, 0) or -signal.SIGKILL)


def run_process(command: list[str], working_directory: str | None = None) -> tuple[int, bytes, str]:
    """Return the exit code, the output and the diagnostics."""
    with open_exit_code_file() as exit_code_file:
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "cwd": working_directory}
        with start_process(command, exit_code_file, False, **options) as process:
            try:
                output, diagnostics = process.communicate()
            finally:
                process.send_signal(signal.SIGINT)  # Without effect once it has ended.
        return read_exit_code(exit_code_file), output, diagnostics.decode(errors="replace").strip()
