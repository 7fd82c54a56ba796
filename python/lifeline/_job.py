"""A job directory, as its owner sees it."""

import math
import os
import re
import sys
import tempfile
import time
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any

from ._definition import Header, get_working_directory
from ._directory import TOOL_PATH, JobDirectory, JobState, StoredSearch, format_witness, make_command
from ._documents import Document, parse_document, parse_json
from ._errors import InputError, Interrupted, JobError, make_job_exception
from ._foreground import ForegroundCommand, is_interactive, write_text
from ._job_definitions import JobDefinitions, StoredDefinitions
from ._native import Client
from ._objects import JobClient
from ._processes import run_process
from ._submitters import has_submitter, read_log

BAD_INPUT_EXIT_CODE = 2
OTHER_JOB_EXIT_CODE = 3
SUSPENDED_EXIT_CODE = 75
RESULT_POLL_INTERVAL_S = 0.1
STATUS_POLL_INTERVAL_S = 2.0


def execute_tool() -> None:
    """The command `lifeline` of an installed package."""
    os.execv(TOOL_PATH, ["lifeline", *sys.argv[1:]])


def make_exit_error(exit_code: int, diagnostics: str) -> Exception:
    error_type = InputError if exit_code == BAD_INPUT_EXIT_CODE else JobError
    return error_type(diagnostics.strip() or f"the process ended with the code {exit_code}")


class Call:
    """The search and the options of one call of `run` or `submit`."""

    def __init__(
        self, files: JobDirectory, search: StoredSearch, subcommand: str, options: list[str]
    ) -> None:
        self.files, self.search, self.subcommand = files, search, subcommand
        self.arguments = [*options, *search.arguments]
        self.working_directory = get_working_directory(str(files.path))  # An option may be a relative path.
        self.problem_fingerprint = ""  # Known once the runtime has accepted the call.

    def prepare_start(self) -> JobState:
        """Raise InputError if the directory holds another job, whose files then stay as they are."""
        state = self.files.read_state()
        self.verify_job(state)
        if not state.problem_fingerprint and not self.files.is_submitted_to_slurm():
            self.files.publish_program(self.search.program_path)
        return state

    def accept_job(self, state: JobState) -> None:
        if not self.problem_fingerprint:
            self.problem_fingerprint = state.problem_fingerprint
            self.files.publish_program(self.search.program_path)

    def verify_job(self, state: JobState) -> None:
        if state.problem_fingerprint in ("", self.problem_fingerprint):
            return
        if self.problem_fingerprint:
            raise JobError(f"another job has replaced that of this call in {self.files.path}")
        options = ["--quiet", "--job-check", f"--job-dir={self.files.path}", *self.arguments]
        command = make_command(self.search.program_path, self.subcommand, *options)
        exit_code, _, diagnostics = run_process(command, self.working_directory)
        if exit_code == OTHER_JOB_EXIT_CODE:
            changes = (f"; {path} has changed since the job began" for path in self.search.changed_libraries)
            raise self.files.make_mismatch_error(diagnostics + "".join(changes))
        if exit_code != 0:
            raise make_exit_error(exit_code, diagnostics)
        self.accept_job(state)


def is_finished(result: bytes) -> bool:
    return result.startswith(b'{"state":"finished"')


def announce_stored_result(state: JobState) -> None:
    """For the state before a launcher has started."""
    if state.result is not None and sys.stderr is not None:
        text = "the job had already finished, and this is its stored result"
        if not is_finished(state.result):
            text = "the job had already ended, and this is its stored error; `Job.restart` lets it run again"
        write_text(sys.stderr, f"lifeline: {text}\n")


def verify_input_files(document: Document) -> None:
    """The name of a file in `python/` ends with the fingerprint of what the call has written."""
    for file in document.get("input_files", ()):
        match = re.search(r"/python/[^/]+-([0-9a-f]{32})$", file.path)
        if match and match[1] != file.fingerprint:
            raise JobError(f"{file.path} was damaged when the job began; use a new job_dir")


def make_job_definitions(header: Header | None) -> JobDefinitions:
    """Neither a solver nor a job of format 1 has any."""
    default = StoredDefinitions(layouts={}, module_names={})
    stored = header.get("definitions", default) if header else default
    return JobDefinitions(stored, parse_json, header is not None and "format" not in header)


class Job:
    """The job in `job_dir`, which any process of its owner can open. `await job` is `job.wait()`."""

    def __init__(self, job_dir: str | os.PathLike[str]) -> None:
        self._files = JobDirectory(job_dir)
        self.directory = self._files.path
        self._call: Call | None = None
        self._header: tuple[str, Header | None] = "", None  # With the fingerprint of its problem.
        if not any((self.directory / name).exists() for name in ("python/program", "job.json", "slurm")):
            raise InputError(f"job_dir: {self.directory} holds no job")

    def __repr__(self) -> str:
        return f"lifeline.Job({str(self.directory)!r})"

    def get_status(self, timeout_s: float = 5) -> Document:
        """Return the fields of `lifeline status --json`. Raise JobError if no node answers in time."""
        text = self._run_tool("status", "--json", f"--timeout-s={timeout_s}")
        return self._parse_document(text, self._read_state())

    def watch(self, interval_s: float = 1) -> Iterator[Document]:
        """Yield the status of the running job repeatedly, and then the one in which it has ended."""
        while True:
            has_ended = self._read_state().result is not None or not has_submitter(self._files.python_path)
            try:
                status = self.get_status()
            except JobError as error:
                if has_ended:
                    raise JobError(f"{error}\n{read_log(self._files.python_path)}".strip()) from None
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
        self._files.verify_program()
        arguments = self._files.format_options(options)
        return self._run_launcher(self._files.program_path, arguments, self._read_state(), progress)

    def connect(self, *, timeout_s: float = 60, is_monitor: bool = False) -> Client:
        """Return a caller for the operations of shared objects, for use by one thread."""
        client = JobClient(os.fsencode(self.directory), timeout_s, is_monitor)
        client.definitions = make_job_definitions(self._get_header(self._read_state()))
        return client

    def _run_tool(self, subcommand: str, *options: str) -> bytes:
        command = [str(TOOL_PATH), subcommand, f"--job-dir={self.directory}", *options]
        exit_code, output, diagnostics = run_process(command)
        if exit_code != 0:
            raise JobError(diagnostics)
        return output

    def _read_state(self) -> JobState:
        state = self._files.read_state()
        if self._call is not None:
            self._call.verify_job(state)
        return state

    def _get_header(self, state: JobState) -> Header | None:
        if not state.problem_fingerprint or self._header[0] != state.problem_fingerprint:
            self._header = state.problem_fingerprint, self._files.read_header()
        return self._header[1]

    def _make_run_command(self, program_path: Path, arguments: list[str]) -> list[str]:
        return make_command(program_path, "run", "--quiet", f"--job-dir={self.directory}", *arguments)

    def _run_launcher(
        self, program_path: Path, arguments: list[str], initial_state: JobState, progress: bool | None
    ) -> Document:
        shows_progress = is_interactive() if progress is None else progress
        command = ForegroundCommand(
            self._make_run_command(program_path, arguments), self.directory if shows_progress else None
        )
        exit_code = command.wait_for_exit()
        if command.is_interrupted:
            raise Interrupted(self)
        state = self._check_exit_code(exit_code, command.diagnostics, initial_state)
        return self._get_suspended_status() if state.result is None else self._parse_result(state)

    def _check_exit_code(self, exit_code: int, diagnostics: str, initial_state: JobState) -> JobState:
        """Raise the error of a launcher or of its job, or else return the state after it."""
        if exit_code == BAD_INPUT_EXIT_CODE:
            raise make_exit_error(exit_code, diagnostics)
        has_succeeded = exit_code in (0, SUSPENDED_EXIT_CODE)
        if has_succeeded and self._call is not None and self._call.subcommand == "run":
            self._call.accept_job(self._files.read_state())  # The launcher has compared the fingerprints.
        state = self._read_state()
        if has_succeeded or (state.result is not None and not is_finished(state.result)):
            announce_stored_result(initial_state)
            if not has_succeeded:
                self._parse_result(state)
            return state
        raise make_exit_error(exit_code, diagnostics)

    def _parse_document(self, text: bytes, state: JobState) -> Document:
        header = self._get_header(state)
        has_float_objective = header is not None and header["kind"].endswith("mize-float")
        return parse_document(text, has_float_objective, make_job_definitions(header))

    def _parse_result(self, state: JobState) -> Document:
        assert state.result is not None
        document = self._parse_document(state.result, state)
        verify_input_files(document)
        if document.state == "cancelled":
            raise JobError(f"the job in {self.directory} was cancelled: {document.error}")
        if document.state == "failed":
            raise make_job_exception(document.error, self._files.python_path)
        return document

    def _has_started(self) -> bool:
        return any(self.directory.glob("run-*"))

    def _get_suspended_status(self) -> Document:
        """The time limit can expire while the nodes load the search, and then the job has no status."""
        initial_status = dict(state="suspended", task_count=0, nodes=[], cause="no node had started yet")
        status = self.get_status() if self._has_started() else initial_status
        return Document(status, result=None, job_dir=self.directory)

    def _poll_for_end(self) -> Iterator[Document | None]:
        """Yield None until the job has a result, or has stopped without a submitter that would resume it."""
        status_time = 0.0
        while (state := self._read_state()).result is None:
            if time.monotonic() >= status_time and not has_submitter(self._files.python_path):
                is_local_call = self._call is not None and self._call.subcommand == "run"
                if (is_local_call and not self._has_started()) or next(self.watch()).state == "suspended":
                    yield self._get_suspended_status()
                status_time = time.monotonic() + STATUS_POLL_INTERVAL_S
            yield None
        yield self._parse_result(state)
