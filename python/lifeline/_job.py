"""A job directory, as its owner sees it."""

import contextlib
import fcntl
import math
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Generator, Iterator
from typing import Any

from ._directory import TOOL_PATH, JobDirectory, format_witness
from ._documents import Document, parse_document
from ._errors import InputError, Interrupted, JobError, make_job_exception
from ._foreground import MAX_DIAGNOSTIC_SIZE, ForegroundCommand, is_interactive
from ._native import Client
from ._objects import JobClient

BAD_INPUT_EXIT_CODE = 2
SUSPENDED_EXIT_CODE = 75
RESULT_POLL_INTERVAL_S = 0.1
STATUS_POLL_INTERVAL_S = 2.0


def execute_tool() -> None:
    """The command `lifeline` of an installed package."""
    os.execv(TOOL_PATH, ["lifeline", *sys.argv[1:]])


def make_exit_error(exit_code: int, diagnostics: str) -> Exception:
    error_type = InputError if exit_code == BAD_INPUT_EXIT_CODE else JobError
    return error_type(diagnostics.strip() or f"the process ended with the code {exit_code}")


class Job:
    """The job in `job_dir`, which any process of its owner can open. `await job` is `job.wait()`."""

    def __init__(self, job_dir: str | os.PathLike[str]) -> None:
        self._files = JobDirectory(job_dir)
        self.directory = self._files.path
        self._log_path = self._files.python_path / "submit.log"
        if not self._files.program_path.exists() and not self._files.has_job():
            raise InputError(f"job_dir: {self.directory} holds no job")

    def __repr__(self) -> str:
        return f"lifeline.Job({str(self.directory)!r})"

    def get_status(self, timeout_s: float = 5) -> Document:
        """Return the fields of `lifeline status --json`. Raise JobError if no node answers in time."""
        text = self._run_tool("status", "--json", f"--timeout-s={timeout_s}")
        return self._parse_document(text)

    def watch(self, interval_s: float = 1) -> Iterator[Document]:
        """Yield the status of the running job repeatedly, and then the one in which it has ended."""
        while True:
            has_ended = self._files.result_path.exists() or not self._has_submitter()
            try:
                status = self.get_status()
            except JobError as error:
                if has_ended:
                    raise JobError(f"{error}\n{self._read_log()}".strip()) from None
            else:  # While all its Slurm jobs are pending, a job is suspended.
                yield status
                if has_ended and status.state != "running":
                    return
            time.sleep(interval_s)

    def wait(self, timeout_s: float = math.inf) -> Document:
        """Return or raise what `lifeline.run` does. Neither Ctrl-C nor a TimeoutError affects the job."""
        deadline = time.monotonic() + timeout_s
        for document in self._poll_for_end():
            if document is not None:
                return document
            if time.monotonic() >= deadline:
                break
            time.sleep(RESULT_POLL_INTERVAL_S)
        raise TimeoutError(f"the job in {self.directory} has not ended within timeout_s={timeout_s}")

    def __await__(self) -> Generator[Any, None, Document]:
        return self._wait_asynchronously().__await__()

    async def _wait_asynchronously(self) -> Document:
        import asyncio  # It would double the time of `import lifeline`.

        polls = self._poll_for_end()
        while (document := await asyncio.to_thread(polls.__next__)) is None:
            await asyncio.sleep(RESULT_POLL_INTERVAL_S)
        return document

    def cancel(self) -> None:
        """End the job. `get_status` keeps its incumbent, and `restart` reopens it."""
        self._run_tool("cancel")

    def restart(self) -> None:
        """Reopen a job that has failed or was cancelled, so that it can be resumed."""
        self._run_tool("restart")

    def propose(self, witness: Any) -> None:
        """Give a solution to a running branch-and-bound that has `evaluate_witness`."""
        with tempfile.NamedTemporaryFile() as file:
            file.write(format_witness(witness))
            file.flush()
            self._run_tool("propose", file.name)

    def resume(self, *, progress: bool | None = None, **options: Any) -> Document:
        """Like `lifeline.run`, with the search and the search's options that the job has stored."""
        return self._run_launcher(self._files.format_options(options), progress)

    def connect(self, *, timeout_s: float = 60, is_monitor: bool = False) -> Client:
        """Return a caller for the operations of shared objects, for use by one thread."""
        client = JobClient(str(self.directory), timeout_s, is_monitor)
        client.definitions = self._files.read_definitions()
        return client

    def _run_tool(self, subcommand: str, *options: str) -> bytes:
        process = subprocess.run(
            [str(TOOL_PATH), subcommand, f"--job-dir={self.directory}", *options],
            stdin=subprocess.DEVNULL,
            capture_output=True,
        )
        if process.returncode != 0:
            raise JobError(process.stderr.decode(errors="replace").strip())
        return process.stdout

    def _make_run_command(self, arguments: list[str]) -> list[str]:
        return self._files.make_command("run", "--quiet", f"--job-dir={self.directory}", *arguments)

    def _run_launcher(self, arguments: list[str], progress: bool | None) -> Document:
        shows_progress = is_interactive() if progress is None else progress
        command = ForegroundCommand(
            self._make_run_command(arguments), self.directory if shows_progress else None
        )
        exit_code = command.wait_for_exit()
        if command.is_interrupted:
            raise Interrupted(self)
        self._check_exit_code(exit_code, command.diagnostics)
        return self._read_result() if self._files.result_path.exists() else self._get_suspended_status()

    def _check_exit_code(self, exit_code: int, diagnostics: str) -> None:
        """A launcher that refuses its problem leaves the result of another in the directory."""
        if exit_code not in (0, SUSPENDED_EXIT_CODE):
            if exit_code != BAD_INPUT_EXIT_CODE and self._files.result_path.exists():
                self._read_result()
            raise make_exit_error(exit_code, diagnostics)

    def _parse_document(self, text: bytes) -> Document:
        return parse_document(text, self._files.has_float_objective(), self._files.read_definitions())

    def _read_result(self) -> Document:
        document = self._parse_document(self._files.result_path.read_bytes())
        if document.state == "cancelled":
            raise JobError(f"the job in {self.directory} was cancelled: {document.error}")
        if document.state == "failed":
            raise make_job_exception(document.error, self._files.python_path)
        return document

    def _get_suspended_status(self) -> Document:
        return Document(self.get_status(), result=None, job_dir=self.directory)

    def _poll_for_end(self) -> Iterator[Document | None]:
        """Yield None until the job has a result, or has stopped without a submitter that would resume it."""
        status_time = 0.0
        while not self._files.result_path.exists():
            if time.monotonic() >= status_time and not self._has_submitter():
                if next(self.watch()).state == "suspended":
                    yield self._get_suspended_status()
                status_time = time.monotonic() + STATUS_POLL_INTERVAL_S
            yield None
        yield self._read_result()

    def _has_submitter(self) -> bool:
        """The processes of `lifeline.submit` hold a shared lock on their log."""
        with contextlib.suppress(FileNotFoundError), self._log_path.open("r+b") as log:
            try:
                fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def _read_log(self, offset: int = 0) -> str:
        log = self._log_path.read_bytes() if self._log_path.exists() else b""
        return log[offset:][-MAX_DIAGNOSTIC_SIZE:].decode(errors="replace")

    def _start_submitter(self, command: list[str]) -> "subprocess.Popen[bytes]":
        with self._log_path.open("a+b") as log:
            fcntl.flock(log, fcntl.LOCK_SH)
            return subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
