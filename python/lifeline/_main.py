"""The search program of Python jobs: `python -P -u _main.py KIND DIRECTORY SUBCOMMAND ...`.

Launchers, nodes and template processes all run this file. DIRECTORY is `python/` in the job directory.
"""

import importlib.machinery
import importlib.util
import os
import signal
import sys
from typing import Any


def load_module(name: str) -> Any:
    """Only a process that loads the search needs the rest of the package, whose import takes 40 ms."""
    spec = importlib.machinery.PathFinder.find_spec(f"lifeline.{name}", [os.path.dirname(__file__)])
    assert spec is not None and spec.loader is not None
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return sys.modules.setdefault(spec.name, module)


def describe_library(native: Any, path: str) -> str:
    try:
        with open(path, "rb") as file:
            return str(native.compute_fingerprint(file.read()))
    except OSError:
        return "unreadable"


def main() -> Any:
    kind, directory, *arguments = sys.argv[1:]
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    sys.path.insert(0, os.path.dirname(os.path.dirname(__file__)))
    native = load_module("_native")
    try:
        locations = load_module("_locations").read_locations(directory)
    except ValueError as error:
        return f"lifeline: {error}"
    libraries = sorted(locations["native_libraries"].items()) if locations else []
    native.set_program_identity(" ".join([kind, *(describe_library(native, path) for _, path in libraries)]))
    # The loading of the search changes the working directory.
    command = [*sys.orig_argv[: -len(arguments) - 1], os.path.abspath(directory)]
    words = [os.path.join(directory, "program"), *arguments]
    return native.run_program(kind, list(map(os.fsencode, command)), list(map(os.fsencode, words)))


if __name__ == "__main__":
    sys.exit(main())
