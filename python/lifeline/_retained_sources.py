"""Keeps the source code of the user's modules in the template process of a node.

A worker that is not forked from a loaded search imports the modules itself, possibly long after an edit.
"""

import contextlib
import hashlib
import importlib.machinery
from pathlib import Path
from types import CodeType

from ._definition import split_definition
from ._sources import is_user_file

sources_by_digest: dict[str, bytes] = {}


def retain_sources(python_directory: str) -> None:
    """Read the unchanged modules of each definition. The loading of the search reports any error."""
    for definition in Path(python_directory).glob("definition-*"):
        with contextlib.suppress(OSError, ValueError, KeyError, TypeError), definition.open("rb") as file:
            for path, digest in split_definition(file.readline())[0]["modules"].values():
                if path.endswith(".py") and is_user_file(path):
                    retain_source(path, digest)


def retain_source(path: str, digest: str) -> None:
    with contextlib.suppress(OSError):
        source = Path(path).read_bytes()
        if hashlib.sha1(source).hexdigest() == digest:
            sources_by_digest[digest] = source


class RetainedSourceLoader(importlib.machinery.SourceFileLoader):
    """Loads `source` in place of the file at `path`, and bypasses the cache of byte code."""

    def __init__(self, name: str, path: str, source: bytes) -> None:
        super().__init__(name, path)
        self.source = source

    def get_data(self, path: str) -> bytes:
        return self.source if path == self.path else super().get_data(path)

    def get_code(self, fullname: str | None = None) -> CodeType:
        return self.source_to_code(self.source, self.path)
