"""The files of a Python job in `python/` of its job directory, and its command line."""

import contextlib
import functools
import os
import re
import shlex
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

from . import _native
from ._changes import list_names_after_call
from ._comparison import make_compared_definition
from ._definition import Definition, Header, make_definition, split_definition
from ._errors import InputError, JobError
from ._files import create_file, has_valid_checksum, read_file, write_file
from ._forking import NODE_ENVIRONMENT
from ._identity import describe_difference
from ._loaded_files import describe_changed_file
from ._locations import LOCATIONS_VARIABLE, Locations, find_path, format_locations, relocate_path
from ._searches import PythonSearch
from ._solvers import Solver
from ._sources import PACKAGE_DIRECTORY

TOOL_PATH = PACKAGE_DIRECTORY / "bin/lifeline"
PROGRAM_START = b"#!/bin/sh\n"

# A list is one job with `--instances`.
Searches = PythonSearch | Solver | list[Any]


class JobState(NamedTuple):
    """What the runtime has recorded, from its checked reader."""

    problem_fingerprint: str  # Empty without a job.
    result: bytes | None
    has_damaged_result: bool  # Also if result.json is that of another job.


class StoredSearch(NamedTuple):
    program_path: Path  # Of this call. It becomes `python/program` unless the runtime refuses it.
    arguments: list[str]  # They state the problem.
    changed_libraries: list[str]  # Since the job began.


def add_program_header(body: bytes) -> bytes:
    return PROGRAM_START + f"# Checksum of the rest: {_native.compute_fingerprint(body)}\n".encode() + body


def format_witness(witness: Any) -> bytes:
    return f'{{"witness":{_native.format_value(witness)}}}'.encode()


def get_program_kind(search: object) -> str:
    if not isinstance(search, (PythonSearch, Solver)):
        raise TypeError(
            "expected an instance of a lifeline.Search, Enumeration, BranchAndBound, Decision, "
            f"Fold, Clique, Knapsack or Ising, got {search!r}"
        )
    if isinstance(search, Solver):
        return search.program_name
    kind = search._get_kind()
    search._check_methods()
    return kind


def make_command(program_path: Path, subcommand: str, *arguments: str) -> list[str]:
    """The shell also runs the program from a file system that is mounted with `noexec`."""
    return ["/bin/sh", str(program_path), subcommand, *arguments]


def select_working_directory(header: Header, stored_header: Header) -> str:
    """Return that in which the job began, or the one to which its project has moved."""
    current = header["working_directory"]
    original = stored_header.get("working_directory", current)
    directories = stored_header.get("job_directory", header["job_directory"]), header["job_directory"]
    moved = relocate_path(original, *directories)
    return current if moved == current else next(filter(os.path.isdir, (original, moved)), current)


def make_locations(
    definition: Definition, stored_header: Header, stored_definition: bytes, caller_names: list[str] | None
) -> Locations:
    """The job keeps its list of libraries, whichever others this process has loaded."""
    header = definition.header
    return Locations(
        definition_fingerprint=_native.compute_fingerprint(stored_definition),
        job_directory=header["job_directory"],
        working_directory=select_working_directory(header, stored_header),
        import_path=header["path"],
        native_libraries={
            name: header["native_libraries"][name][0]
            if name in header["native_libraries"]
            else find_path(path, stored_header["job_directory"], header["job_directory"])
            for name, (path, _) in stored_header.get("native_libraries", {}).items()
        },
        caller_names=caller_names,
        caller_files=definition.caller_files,
    )


class JobDirectory:
    """The runtime's fingerprints decide which job it holds. No call replaces an input file of another."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        self.python_path = self.path / "python"
        self.program_path = self.python_path / "program"
        self.result_path = self.path / "result.json"

    def is_submitted_to_slurm(self) -> bool:
        return (self.path / "slurm/command").exists()

    def is_submitted_with(self, arguments: list[str]) -> bool:
        """`lifeline submit` records its command once it has found no job of another one."""
        command = read_file(self.path / "slurm/absolute-command") or b""
        return shlex.split(os.fsdecode(command))[1:] == arguments

    def read_state(self) -> JobState:
        return JobState(*_native.read_job_state(os.fsencode(self.path)))

    def read_header(self) -> Header | None:
        """Return that of the recorded problem, or else that of a job in Slurm's queue. A solver has none."""
        try:
            definition = _native.read_recorded_definition(os.fsencode(self.path))
        except OSError as error:
            raise JobError(str(error)) from None
        definition = definition or self.read_pending_definition()
        return split_definition(definition)[0] if definition else None

    def read_pending_definition(self) -> bytes | None:
        match = re.search(rb'"definition_fingerprint": "(\w+)"', read_file(self.program_path) or b"")
        definition = read_file(self.python_path / f"definition-{match[1].decode()}") if match else None
        return definition if definition and has_valid_checksum(definition) else None

    def store_file(self, name: str, contents: bytes, mode: int = 0o600) -> Path:
        """Name it by its contents. A file of release 0.4.0 has just `name`, which its Slurm command needs."""
        if read_file(self.python_path / name) == contents:
            return self.python_path / name
        path = self.python_path / f"{name}-{_native.compute_fingerprint(contents)}"
        return write_file(path, contents, mode)

    def store_search(
        self, search: Searches, process_state: Iterable[str], compare_with_caller: bool
    ) -> StoredSearch:
        """Write the program and the input. Raise InputError if the directory holds another Python search."""
        searches = search if isinstance(search, list) else [search]
        kinds = set(map(get_program_kind, searches))
        if len(kinds) != 1:
            raise ValueError(f"expected a list of searches of one kind, got the kinds {sorted(kinds)}")
        if isinstance(process_state, str):
            raise TypeError(f"process_state must be a list of names, got the string {process_state!r}")
        self.path.mkdir(0o700, parents=True, exist_ok=True)
        if os.geteuid() not in (0, self.path.stat().st_uid):
            raise InputError(f"job_dir: {self.path} belongs to another user")
        self.python_path.mkdir(0o700, exist_ok=True)
        if isinstance(searches[0], Solver):
            return self.store_solvers(search, kinds.pop())
        return self.store_python_search(search, kinds.pop(), list(process_state), compare_with_caller)

    def store_solvers(self, solvers: Any, kind: str) -> StoredSearch:
        program_path = self.store_program(shlex.quote(str(PACKAGE_DIRECTORY / "bin" / kind)), {})
        if not isinstance(solvers, list):
            path = self.store_file("definition", solvers.format_input().encode())
            return StoredSearch(program_path, [str(path)], [])
        problems = [
            [str(self.store_file(f"input-{index}", solver.format_input().encode()))]
            for index, solver in enumerate(solvers)
        ]
        return StoredSearch(program_path, self.store_instances(problems), [])

    def store_python_search(
        self, search: Searches, kind: str, process_state: list[str], compare_with_caller: bool
    ) -> StoredSearch:
        make = functools.partial(make_definition, search, kind, process_state, os.path.realpath(self.path))
        searches = search if isinstance(search, list) else [search]
        definition = make_compared_definition(searches, make) if compare_with_caller else make()
        data = self.select_definition(
            definition,
            lambda header, may_run: describe_difference(definition, header, search, process_state, may_run),
        )
        header, stored_header = definition.header, split_definition(data)[0]
        interpreter = shlex.join([sys.executable, "-P", "-u", str(PACKAGE_DIRECTORY / "_main.py"), kind])
        caller_names = sorted(list_names_after_call()) if compare_with_caller else None
        locations = make_locations(definition, stored_header, data, caller_names)
        variables = {LOCATIONS_VARIABLE: format_locations(locations)}
        arguments = [str(self.store_file("definition", data))]
        if isinstance(search, list):
            paths = arguments + [os.devnull] * (len(search) - 1)
            arguments = self.store_instances(
                [[path, f"--search-index={index}"] for index, path in enumerate(paths)]
            )
        changed_libraries = [
            path
            for name, (path, digest) in header["native_libraries"].items()
            if stored_header.get("native_libraries", {}).get(name, [digest])[-1] != digest
        ]
        program_path = self.store_program(f'{interpreter} "${{0%/*}}"', variables)
        return StoredSearch(program_path, arguments, changed_libraries)

    def select_definition(
        self, definition: Definition, describe_other_search: Callable[[Header, bool], str | None]
    ) -> bytes:
        """Two pickles of one search differ, so all calls with that search pass the runtime the first."""
        recorded = None
        with contextlib.suppress(OSError):  # The launcher restores a damaged problem from its argument.
            recorded = _native.read_recorded_definition(os.fsencode(self.path))
        if recorded is not None:
            may_run = self.read_state().result is None
            difference = describe_other_search(split_definition(recorded)[0], may_run)
            if difference := difference or describe_changed_file(self.python_path):
                raise self.make_mismatch_error(f"job_dir: {self.path} holds {difference}")
            return recorded
        # The job of an earlier call may be starting, or may wait in Slurm's queue.
        link_path = self.python_path / f"first-definition-{definition.header['digest'][:16]}"
        own_path = self.store_file("definition", definition.data)
        first_name = os.fsdecode(create_file(link_path, os.fsencode(own_path.name)))
        if first_name == own_path.name:
            return definition.data
        with contextlib.suppress(OSError, ValueError):
            if has_valid_checksum(first := (self.python_path / first_name).read_bytes()):
                header = split_definition(first)[0]
                directory = select_working_directory(definition.header, header)
                if directory == definition.header["working_directory"]:
                    if not describe_other_search(header, False):
                        own_path.unlink(missing_ok=True)
                        return first
        write_file(link_path, os.fsencode(own_path.name))
        return definition.data

    def store_instances(self, problems: list[list[str]]) -> list[str]:
        lines = os.fsencode("".join(shlex.join(problem) + "\n" for problem in problems))
        return [f"--instances={self.store_file('instances', lines)}"]

    def store_program(self, command: str, variables: dict[str, str]) -> Path:
        assignments = (f"{name}={shlex.quote(text)}" for name, text in (NODE_ENVIRONMENT | variables).items())
        body = os.fsencode(f'export {" ".join(assignments)}\nexec {command} "$@"\n')
        script = add_program_header(body)
        return write_file(self.python_path / f"program-{_native.compute_fingerprint(script)}", script, 0o700)

    def publish_program(self, path: Path) -> None:
        write_file(self.program_path, path.read_bytes(), 0o700)
        if not os.access(self.program_path, os.X_OK):
            self.program_path.chmod(0o700)

    def verify_program(self) -> None:
        """That of release 0.4.0 has no checksum."""
        script = read_file(self.program_path) or b""
        has_old_form = script.startswith(PROGRAM_START + b"export ") and script.endswith(b' "$@"\n')
        if not has_old_form and script != add_program_header(script.split(b"\n", 2)[-1]):
            raise JobError(
                f"{self.program_path} is missing or damaged; the call that started the job rewrites it"
            )

    def make_mismatch_error(self, cause: str) -> InputError:
        return InputError(f"{cause}. Choose another directory, or open that job with `lifeline.Job`")

    def format_options(self, options: dict[str, Any]) -> list[str]:
        """Turn keyword arguments into options: `time_limit_s=5` into `--time-limit-s=5`."""
        words = []
        for name, value in options.items():
            option = "--" + name.replace("_", "-")
            if name == "initial_solution" and not isinstance(value, os.PathLike | None):
                value = self.store_file("initial-solution.json", format_witness(value))
            elif name == "schedule" and isinstance(value, list | tuple):
                value = self.store_file("schedule", "\n".join(value).encode())
            if name == "sbatch_option" and isinstance(value, list | tuple):
                words += [f"{option}={element}" for element in value]
            elif isinstance(value, list | tuple):
                words.append(f"{option}={','.join(value)}")
            elif value is not None and value is not False:
                words.append(option if value is True else f"{option}={value}")
        return words
