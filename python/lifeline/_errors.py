"""The exceptions of the package, and how that of a task reaches the caller."""

import contextlib
import hashlib
import os
import pickle
import traceback
from pathlib import Path
from types import TracebackType
from typing import TYPE_CHECKING

from ._files import CHECKSUM_SIZE, append_checksum, has_valid_checksum
from ._tasks import dump_exception, load_task

if TYPE_CHECKING:
    from ._job import Job

# At each end of a long traceback. The runtime would shorten one of over 128 KiB.
KEPT_TEXT_LENGTH = 15_000

# Set in the processes of a job.
exception_directory: Path | None = None


class InputError(ValueError):
    """The runtime refuses an option, the search or the job directory."""


class JobError(RuntimeError):
    """The job has failed or was cancelled, or its launcher has ended without a result."""


class TaskError(JobError):
    """User code has raised an exception. The message has its traceback."""


class ObjectError(RuntimeError):
    """An operation on a shared object has failed. `name` is the cause, such as "not_found"."""

    def __init__(self, name: str, message: str) -> None:
        super().__init__(name, message)
        self.name = name

    def __str__(self) -> str:
        return str(self.args[1])


class Interrupted(KeyboardInterrupt):
    """Ctrl-C has suspended `job`."""

    def __init__(self, job: "Job") -> None:
        super().__init__(
            f"the job is suspended in {job.directory}; `lifeline.Job({str(job.directory)!r})` "
            "has `get_status()` for its incumbent, and `resume()`"
        )
        self.job = job


def record_exception(exception: BaseException, trace: TracebackType | None) -> str:
    """Return the text that fails the job. Store `exception` under that text if it can be pickled."""
    text = "".join(traceback.format_exception(type(exception), exception, trace)).rstrip()
    text = f"{type(exception).__name__} in Python\n{text}".encode(errors="backslashreplace").decode()
    if (omitted_count := len(text) - 2 * KEPT_TEXT_LENGTH) > 0:
        text = f"{text[:KEPT_TEXT_LENGTH]} [{omitted_count} characters omitted] {text[-KEPT_TEXT_LENGTH:]}"
    with contextlib.suppress(Exception):  # The text alone serves the caller too.
        assert exception_directory is not None
        path = exception_directory / f"exception-{hashlib.sha256(text.encode()).hexdigest()[:16]}"
        partial_path = path.with_name(f"partial-{path.name}-{os.getpid()}")
        partial_path.write_bytes(append_checksum(pickle.dumps((text, dump_exception(exception)))))
        partial_path.replace(path)
    return text


def make_job_exception(error: str, directory: Path) -> BaseException:
    """Return the exception for the `error` of a result document: that of the task, if it can be restored."""
    for path in directory.glob("exception-*"):
        with contextlib.suppress(Exception):  # Its class may be missing here, or refuse its own `args`.
            if not has_valid_checksum(contents := path.read_bytes()):
                continue
            text, pickled_exception = pickle.loads(contents[:-CHECKSUM_SIZE])
            if text in error:
                exception: BaseException = load_task(pickled_exception)
                if isinstance(exception, Exception):  # A task's SystemExit must not end the caller.
                    exception.__cause__ = TaskError(error)
                    return exception
    return TaskError(error) if " in Python\n" in error else JobError(error)
