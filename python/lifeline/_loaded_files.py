"""Records the user's libraries and source files that a node loads although the caller did not know them.

Each has a file `python/loaded-*` in the job directory, which later loads and later calls compare.
"""

import contextlib
import json
import os
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from . import _native
from ._files import CHECKSUM_SIZE, append_checksum, has_valid_checksum, write_file
from ._locations import relocate_path
from ._sources import hash_file, is_ignored_library, is_own_file, list_mapped_libraries


def get_record_prefix(path: str) -> str:
    return f"loaded-{_native.compute_fingerprint(os.fsencode(os.path.basename(path)))[:16]}-"


def get_job_directory(python_directory: Path) -> str:
    return os.path.dirname(os.path.realpath(python_directory))


def describe_changed_file(python_directory: Path, prefix: str = "loaded-") -> str | None:
    """A missing file is no change, since the tasks then fail, or load another one."""
    for record_path in sorted(python_directory.glob(f"{prefix}*")):
        with contextlib.suppress(OSError):
            if not has_valid_checksum(record := record_path.read_bytes()):
                continue
            stored_path, job_directory, digest = json.loads(record[:-CHECKSUM_SIZE])
            moved_path = relocate_path(stored_path, job_directory, get_job_directory(python_directory))
            path = moved_path if os.path.exists(moved_path) else stored_path
            if hash_file(path) != digest:
                return (
                    f"a search whose tasks have loaded another version of {path} (delete {record_path} to "
                    "accept this one)"
                )
    return None


class LoadedFiles:
    def __init__(self) -> None:
        self.python_directory: Path | None = None
        self.known_paths: set[str] = set()
        self.known_library_names: set[str] = set()
        self.start_time = time.time()
        self.library_load_count = 0
        self.opened_source_path = ""
        self.refusal: str | None = None

    def start_recording(self, python_directory: Path, known_library_names: Iterable[str]) -> None:
        """Raise ValueError if a recorded file has changed."""
        if difference := describe_changed_file(python_directory):
            raise ValueError(f"the job has {difference}")
        self.python_directory, self.known_library_names = python_directory, set(known_library_names)
        self.known_paths.update(list_mapped_libraries())
        self.library_load_count = _native.count_library_loads()
        _native.add_loading_hook(self.on_audit_event)

    def on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "compile":
            self.on_compilation(arguments[0])
            return
        name = getattr(arguments[0], "co_filename", None) if event == "exec" else arguments[event == "import"]
        path = os.fsdecode(name) if isinstance(name, str | bytes | os.PathLike) else ""
        if event == "open":
            self.opened_source_path = path if path.endswith(".py") else self.opened_source_path
        elif path and (event != "ctypes.dlopen" or "/" in path):
            self.record_file(path)

    def on_compilation(self, source: Any) -> None:
        """`exec(open(path).read())` compiles a file without its name."""
        path = self.opened_source_path
        with contextlib.suppress(OSError):
            if path and isinstance(source, bytes) and self.is_unknown_file(os.path.abspath(path)):
                if Path(path).read_bytes().splitlines() == source.splitlines():
                    self.record_file(path)
        self.opened_source_path = ""

    def is_unknown_file(self, path: str) -> bool:
        if path in self.known_paths or not is_own_file(path) or not os.path.isfile(path):
            return False
        names = os.path.basename(path), os.path.basename(os.path.realpath(path))
        return self.known_library_names.isdisjoint(names) and not any(map(is_ignored_library, names))

    def record_new_libraries(self) -> None:
        """Those of the user's directories, whichever function has loaded them."""
        if self.python_directory and (count := _native.count_library_loads()) != self.library_load_count:
            self.library_load_count = count
            with contextlib.suppress(OSError):
                prefixes = tuple(f"{os.path.realpath(path)}/" for path in (os.curdir, *sys.path))
                for path in list_mapped_libraries():
                    if path.startswith(prefixes):
                        self.record_file(path)

    def record_file(self, name: str) -> None:
        with contextlib.suppress(OSError):  # A node may lack the job directory.
            if self.python_directory is None or not self.is_unknown_file(path := os.path.abspath(name)):
                return
            self.known_paths.add(path)
            if os.stat(path).st_mtime < self.start_time:  # Otherwise a task may have generated it.
                fields = [path, get_job_directory(self.python_directory), hash_file(path)]
                record = append_checksum(json.dumps(fields).encode())
                suffix = _native.compute_fingerprint(record)[:16]
                write_file(self.python_directory / f"{get_record_prefix(path)}{suffix}", record)
            if difference := describe_changed_file(self.python_directory, get_record_prefix(path)):
                self.refusal = f"the job has {difference}"


loaded_files = LoadedFiles()
