"""The processes that `lifeline.submit` leaves behind: a launcher, or `lifeline submit` for Slurm."""

import contextlib
import fcntl
import os
import socket
import subprocess
import tempfile
import threading
from pathlib import Path

from ._foreground import MAX_DIAGNOSTIC_SIZE
from ._processes import read_exit_code, start_process

LOG_NAME = "submit.log"
# "submitter-PID-HOST" is empty until it gets the exit code. It serves where the file system has no locks.
MARKER_PREFIX = "submitter-"


def read_log(directory: Path, offset: int = 0) -> str:
    log = (directory / LOG_NAME).read_bytes() if (directory / LOG_NAME).exists() else b""
    return log[offset:][-MAX_DIAGNOSTIC_SIZE:].decode(errors="replace")


def is_marker_live(path: Path) -> bool:
    pid, _, host = path.name.removeprefix(MARKER_PREFIX).partition("-")
    return path.stat().st_size == 0 and (host != socket.gethostname() or os.path.exists(f"/proc/{pid}"))


def has_submitter(directory: Path) -> bool:
    """Each holds a shared lock on the log."""
    with contextlib.suppress(FileNotFoundError), (directory / LOG_NAME).open("r+b") as log:
        try:
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except OSError:
            return any(map(is_marker_live, directory.glob(f"{MARKER_PREFIX}*")))
    return False


class Submitter:
    def __init__(self, command: list[str], directory: Path) -> None:
        self.directory = directory
        descriptor, marker_name = tempfile.mkstemp(dir=directory, prefix="partial-")
        self.marker = open(descriptor, "r+b", buffering=0)
        with (directory / LOG_NAME).open("a+b") as log:
            self.log_offset = log.tell()
            with contextlib.suppress(OSError):
                fcntl.flock(log, fcntl.LOCK_SH)
            self.process = start_process(command, self.marker, False, stdout=log, stderr=log)
        os.replace(marker_name, directory / f"{MARKER_PREFIX}{self.process.pid}-{socket.gethostname()}")

    def wait_for_exit(self, timeout_s: float | None) -> int | None:
        """Return the exit code, or None after the timeout."""
        try:
            self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            return None
        return read_exit_code(self.marker)

    def read_diagnostics(self) -> str:
        return read_log(self.directory, self.log_offset)

    def close(self) -> None:
        self.marker.close()
        if self.process.returncode is None:
            threading.Thread(target=self.process.wait, daemon=True).start()
