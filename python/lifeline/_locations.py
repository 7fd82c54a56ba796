"""The paths and names that the nodes of a job get from the latest call. They are no part of its identity.

`_main.py` loads this module without the package.
"""

import binascii
import json
import os
from typing import TypedDict

# `python/program` sets it to the result of format_locations().
LOCATIONS_VARIABLE = "LIFELINE_PYTHON_LOCATIONS"


class Locations(TypedDict):
    definition_fingerprint: str  # A call that has lost the race for a new directory has another.
    job_directory: str  # Its real path at the time of the call.
    working_directory: str
    import_path: list[str]
    native_libraries: dict[str, str]  # The path by the file name.
    caller_names: list[str] | None  # It loads them after the call. None with `compare_with_caller=False`.
    caller_files: list[str]  # Those that it has open for writing.


def format_locations(locations: Locations) -> str:
    text = json.dumps(locations)
    return f"{binascii.crc32(text.encode()):08x} {text}"


def relocate_path(path: str, old_job_directory: str, job_directory: str) -> str:
    """Return where `path` is if it has moved with the job directory."""
    old_root, root = old_job_directory, job_directory
    while os.path.basename(old_root) == os.path.basename(root) != "":
        old_root, root = os.path.dirname(old_root), os.path.dirname(root)
    is_inside = os.path.commonpath([path, old_root]) == old_root
    return os.path.normpath(os.path.join(root, os.path.relpath(path, old_root))) if is_inside else path


def find_path(path: str, old_job_directory: str, job_directory: str) -> str:
    return path if os.path.exists(path) else relocate_path(path, old_job_directory, job_directory)


def read_locations(python_directory: str) -> Locations | None:
    """Return those of this process, which follow a move of the project. A program of 0.4.0 gives none."""
    if LOCATIONS_VARIABLE not in os.environ:
        return None
    checksum, _, text = os.environ[LOCATIONS_VARIABLE].partition(" ")
    if checksum != f"{binascii.crc32(os.fsencode(text)):08x}":
        raise ValueError(f"{python_directory}/program is damaged; the call that started the job rewrites it")
    stored: Locations = json.loads(text)
    directories = stored["job_directory"], os.path.dirname(os.path.realpath(python_directory))
    return Locations(
        definition_fingerprint=stored["definition_fingerprint"],
        job_directory=directories[1],
        working_directory=find_path(stored["working_directory"], *directories),
        import_path=[find_path(path, *directories) for path in stored["import_path"]],
        native_libraries={
            name: find_path(path, *directories) for name, path in stored["native_libraries"].items()
        },
        caller_names=stored.get("caller_names"),
        caller_files=stored.get("caller_files", []),
    )
