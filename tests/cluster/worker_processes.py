"""Finds and kills the worker processes of a node."""

import contextlib
import os
import signal
from pathlib import Path

from processes import Process


def list_pids_named(node: Process, name: str) -> list[int]:
    pids = []
    for pid in node.list_session_pids():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pids += [pid] if Path(f"/proc/{pid}/comm").read_text() == name + "\n" else []
    return pids


def kill_process(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)
