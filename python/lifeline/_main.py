"""The search program of Python jobs: `python -P -u _main.py KIND DIRECTORY SUBCOMMAND ...`.

Launchers, nodes and template processes all run this file. DIRECTORY is `python/` in the job directory.
"""

import importlib.machinery
import importlib.util
import os
import signal
import sys
from typing import Any


def load_native_module(package_directory: str) -> Any:
    """Only a process that loads the search needs the rest of the package, whose import takes 40 ms."""
    spec = importlib.machinery.PathFinder.find_spec("lifeline._native", [package_directory])
    assert spec is not None and spec.loader is not None
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return sys.modules.setdefault(spec.name, module)


def main() -> Any:
    kind, directory, *arguments = sys.argv[1:]
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    package_directory = os.path.dirname(__file__)
    sys.path.insert(0, os.path.dirname(package_directory))
    command_length = len(sys.orig_argv) - len(arguments)
    return load_native_module(package_directory).run_program(
        kind, sys.orig_argv[:command_length], [os.path.join(directory, "program"), *arguments]
    )


if __name__ == "__main__":
    sys.exit(main())
