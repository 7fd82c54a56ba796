"""The files of a Python job in `python/` of its job directory, and its command line."""

import contextlib
import json
import os
import shlex
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from . import _native
from ._comparison import compare_with_node
from ._definition import (
    Definition,
    convert_header,
    find_changed_part,
    list_changed_files,
    list_changed_variables,
    make_definition,
    split_definition,
)
from ._documents import parse_json
from ._errors import InputError
from ._forking import NODE_ENVIRONMENT
from ._job_definitions import JobDefinitions, StoredDefinitions
from ._searches import PythonSearch
from ._solvers import Solver

PACKAGE_DIRECTORY = Path(__file__).resolve().parent
TOOL_PATH = PACKAGE_DIRECTORY / "bin/lifeline"

# A list is one job with `--instances`.
Searches = PythonSearch | Solver | list[Any]


def write_file(path: Path, contents: bytes, mode: int = 0o600) -> Path:
    """Replace the file atomically and durably, since nodes may be starting."""
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix="partial-", delete=False) as file:
        file.write(contents)
        file.flush()
        os.fchmod(file.fileno(), mode)
        os.fsync(file.fileno())
    return Path(file.name).replace(path)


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


class JobDirectory:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        self.python_path = self.path / "python"
        self.program_path = self.python_path / "program"
        self.definition_path = self.python_path / "definition"
        self.result_path = self.path / "result.json"

    def has_job(self) -> bool:
        return (self.path / "job.json").exists() or (self.path / "slurm").exists()

    def has_float_objective(self) -> bool:
        return self.program_path.exists() and b"mize-float " in self.program_path.read_bytes()

    def read_definitions(self) -> JobDefinitions:
        """Neither a solver nor a job of format 1 has any."""
        stored = StoredDefinitions(layouts={}, module_names={})
        with contextlib.suppress(OSError), self.definition_path.open("rb") as file:
            if (line := file.readline()).startswith(b"{"):
                stored = split_definition(line)[0].get("definitions", stored)
        return JobDefinitions(stored, parse_json)

    def store_search(
        self, search: Searches, process_state: Iterable[str], compare_with_caller: bool
    ) -> list[str]:
        """Write the program and the definition, and return the arguments that state the problem.

        Raise InputError if the directory holds another search.
        """
        kinds = {get_program_kind(element) for element in (search if isinstance(search, list) else [search])}
        if len(kinds) != 1:
            raise ValueError(f"expected a list of searches of one kind, got the kinds {sorted(kinds)}")
        if isinstance(process_state, str):
            raise TypeError(f"process_state must be a list of names, got the string {process_state!r}")
        self.path.mkdir(0o700, parents=True, exist_ok=True)
        if os.geteuid() not in (0, self.path.stat().st_uid):
            raise InputError(f"job_dir: {self.path} belongs to another user")
        if self.has_job() and not self.definition_path.exists():
            raise self.make_mismatch_error("a job without the file python/definition")
        self.python_path.mkdir(0o700, exist_ok=True)
        kind, first_search = kinds.pop(), search[0] if isinstance(search, list) else search
        if isinstance(first_search, Solver):
            problems = self.store_solvers(search)
            command = shlex.quote(str(PACKAGE_DIRECTORY / "bin" / kind))
        else:
            self.store_definition(search, kind, list(process_state), compare_with_caller)
            problems = [
                [os.devnull if index else str(self.definition_path), f"--search-index={index}"]
                for index in range(len(search) if isinstance(search, list) else 0)
            ]
            interpreter = shlex.join([sys.executable, "-P", "-u", str(PACKAGE_DIRECTORY / "_main.py"), kind])
            command = f'{interpreter} "${{0%/*}}"'
        assignments = " ".join(f"{name}={value}" for name, value in NODE_ENVIRONMENT.items())
        script = f'#!/bin/sh\nexport {assignments}\nexec {command} "$@"\n'
        write_file(self.program_path, os.fsencode(script), 0o700)
        if not isinstance(search, list):
            return [str(self.definition_path)]
        lines = os.fsencode("".join(shlex.join(problem) + "\n" for problem in problems))
        return [f"--instances={write_file(self.python_path / 'instances', lines)}"]

    def store_solvers(self, solvers: Any) -> list[list[str]]:
        """Return the arguments of each instance, if `solvers` is a list."""
        if not isinstance(solvers, list):
            self.store_solver_input(solvers.format_input())
            return []
        texts = [solver.format_input() for solver in solvers]
        self.store_solver_input(json.dumps(texts))
        paths = [self.python_path / f"input-{index}" for index in range(len(texts))]
        return [[str(write_file(path, text.encode()))] for path, text in zip(paths, texts)]

    def store_solver_input(self, text: str) -> None:
        if not self.has_job():
            write_file(self.definition_path, text.encode())
        elif self.definition_path.read_bytes() != text.encode():
            raise self.make_mismatch_error("a job with other input")

    def store_definition(
        self, search: Searches, kind: str, process_state: list[str], compare_with_caller: bool
    ) -> None:
        """Two pickles of one search differ, so a job keeps its first."""
        definition = make_definition(search, kind, process_state)
        if compare_with_caller:
            compare_with_node(search if isinstance(search, list) else [search], definition)
        if self.has_job():
            self.verify_stored_definition(search, definition, process_state)
        else:
            write_file(self.definition_path, definition.data)

    def verify_stored_definition(
        self, search: Searches, definition: Definition, process_state: list[str]
    ) -> None:
        stored_definition = self.definition_path.read_bytes()
        if not stored_definition.startswith(b"{"):
            raise self.make_mismatch_error("a search with other data or source code")
        stored_header = split_definition(stored_definition)[0]
        header = convert_header(definition.header, stored_header, search, process_state)
        if (stored_header["kind"], stored_header["digest"]) != (header["kind"], header["digest"]):
            path = find_changed_part(definition, stored_header)
            raise self.make_mismatch_error(
                "a search with other data or source code" + (f", as in `{path}`" if path else "")
            )
        if names := list_changed_variables(header, stored_header):
            raise self.make_mismatch_error(
                f"a search with another value of {', '.join(names[:5])}. List a variable that is no input of "
                "the search, such as a start time, in `process_state`"
            )
        # In an unfinished job, the nodes compare the modules that they need.
        if self.result_path.exists() and (changed_files := list_changed_files(stored_header)):
            raise self.make_mismatch_error(
                f"a result from other source code in {', '.join(changed_files[:5])}"
            )

    def make_mismatch_error(self, contents: str) -> InputError:
        return InputError(
            f"job_dir: {self.path} holds {contents}. Choose another directory, or open that job "
            "with `lifeline.Job`"
        )

    def make_command(self, subcommand: str, *arguments: object) -> list[str]:
        """The shell also runs the program from a file system that is mounted with `noexec`."""
        return ["/bin/sh", str(self.program_path), subcommand, *map(str, arguments)]

    def format_options(self, options: dict[str, Any]) -> list[str]:
        """Turn keyword arguments into options: `time_limit_s=5` into `--time-limit-s=5`."""
        words = []
        for name, value in options.items():
            option = "--" + name.replace("_", "-")
            if name == "initial_solution" and not isinstance(value, os.PathLike | None):
                value = write_file(self.python_path / "initial-solution.json", format_witness(value))
            elif name == "schedule" and isinstance(value, list | tuple):
                value = write_file(self.python_path / "schedule", "\n".join(value).encode())
            if name == "sbatch_option" and isinstance(value, list | tuple):
                words += [f"{option}={element}" for element in value]
            elif isinstance(value, list | tuple):
                words.append(f"{option}={','.join(value)}")
            elif value is not None and value is not False:
                words.append(option if value is True else f"{option}={value}")
        return words
