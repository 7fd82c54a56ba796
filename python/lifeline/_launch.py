"""The functions that start a job."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterable
from typing import Any

from ._directory import TOOL_PATH, JobDirectory, Searches, make_command
from ._documents import Document
from ._errors import JobError
from ._foreground import ForegroundCommand
from ._job import Call, Job, make_exit_error
from ._searches import PythonSearch
from ._solvers import Solver
from ._submitters import Submitter

SLURM_OPTION_NAMES = (
    "max_nodes",
    "cpus_per_node",
    "partition",
    "qos",
    "account",
    "time",
    "sbatch_option",
    "poll_interval_s",
)
SLURM_REJECTION_TIMEOUT_S = 1.0
START_POLL_INTERVAL_S = 0.05


def make_temporary_directory() -> JobDirectory:
    return JobDirectory(tempfile.mkdtemp(prefix="lifeline-job-"))


def open_job(call: Call) -> Job:
    job = Job(call.files.path)
    job._call = call
    return job


def run(
    search: Searches,
    *,
    job_dir: str | os.PathLike[str] | None = None,
    progress: bool | None = None,
    process_state: Iterable[str] = (),
    compare_with_caller: bool = True,
    **options: Any,
) -> Document:
    """Run `search` on this machine, and return the result document. `options` are those of `APP run`.

    `schedule` is a path or a list of lines. `progress` turns the progress line on or off; by default it is
    shown on a terminal and in a notebook. Without `job_dir`, the job has a temporary directory.
    With a list of searches, `result.instances` has the outcome of each.
    After `time_limit_s`, it returns the status document, whose `result` is None. With the same `job_dir`,
    a later call resumes the job. Ctrl-C suspends it and raises Interrupted. A task's exception is raised.
    `process_state` names the modules and variables whose values in this process the nodes do not need.
    With `compare_with_caller`, some tasks run beforehand, here and as on a node, and must give equal results.
    """
    files = make_temporary_directory() if job_dir is None else JobDirectory(job_dir)
    is_disposable = job_dir is None
    try:
        stored_search = files.store_search(search, process_state, compare_with_caller)
        call = Call(files, stored_search, "run", files.format_options(options))
        initial_state = call.prepare_start()
        job = open_job(call)
        document = job._run_launcher(stored_search.program_path, call.arguments, initial_state, progress)
    except BaseException:
        # A suspended job can be resumed, and the task of a failed one can be replayed.
        is_disposable = is_disposable and not any(files.path.glob("run-*"))
        raise
    else:
        is_disposable = is_disposable and document.state == "finished"
        return document
    finally:
        if is_disposable:
            shutil.rmtree(files.path, ignore_errors=True)


def submit(
    search: Searches,
    *,
    job_dir: str | os.PathLike[str],
    process_state: Iterable[str] = (),
    compare_with_caller: bool = True,
    **options: Any,
) -> Job:
    """Start or resume a job that outlives this process.

    With `max_nodes`, it runs on Slurm, and `options` are those of `lifeline submit` and `APP node`.
    Otherwise it runs on this machine, and they are those of `APP run`.
    """
    files = JobDirectory(job_dir)
    stored_search = files.store_search(search, process_state, compare_with_caller)
    uses_slurm = "max_nodes" in options
    slurm_options = {name: options.pop(name) for name in SLURM_OPTION_NAMES if uses_slurm and name in options}
    call = Call(files, stored_search, "node" if uses_slurm else "run", files.format_options(options))
    initial_state = call.prepare_start()
    job = open_job(call)
    if uses_slurm:
        command = [
            str(TOOL_PATH),
            "submit",
            f"--job-dir={files.path}",
            *files.format_options(slurm_options),
            "--",
            str(files.program_path),
            *call.arguments,
        ]
    else:
        command = job._make_run_command(stored_search.program_path, call.arguments)

    def is_accepted() -> bool:
        return files.is_submitted_with(call.arguments) if uses_slurm else is_running(job)

    with contextlib.closing(Submitter(command, files.python_path)) as submitter:
        exit_code = submitter.wait_for_exit(
            None if initial_state.result else SLURM_REJECTION_TIMEOUT_S if uses_slurm else 0
        )
        while exit_code is None and not is_accepted():
            exit_code = submitter.wait_for_exit(START_POLL_INTERVAL_S)
        if exit_code is None:
            call.accept_job(job._read_state())
        else:
            job._check_exit_code(exit_code, submitter.read_diagnostics(), initial_state)
    return job


def is_running(job: Job) -> bool:
    try:
        return bool(job.get_status(START_POLL_INTERVAL_S * 10).state == "running")
    except JobError:
        return False


def check(
    search: PythonSearch | Solver,
    *,
    process_state: Iterable[str] = (),
    compare_with_caller: bool = True,
    **options: Any,
) -> None:
    """Compare the sequential result with those of runs under crashes, as `APP check` does.

    Raise JobError if they differ, and InputError if the search is too short for a crash.
    """
    files = make_temporary_directory()
    try:
        program_path, arguments, _ = files.store_search(search, process_state, compare_with_caller)
        files.publish_program(program_path)
        command = ForegroundCommand(
            make_command(program_path, "check", *files.format_options(options), *arguments), None
        )
        exit_code = command.wait_for_exit()
    finally:
        shutil.rmtree(files.path, ignore_errors=True)
    if command.is_interrupted:
        raise KeyboardInterrupt
    if exit_code != 0:
        raise make_exit_error(
            exit_code, command.diagnostics or "the check has not passed; its output says why"
        )
