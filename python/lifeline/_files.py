"""Writes the files of `python/` in a job directory."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from . import _native

CHECKSUM_SIZE = 32


def append_checksum(contents: bytes) -> bytes:
    return contents + _native.compute_fingerprint(contents).encode()


def has_valid_checksum(contents: bytes) -> bool:
    return _native.compute_fingerprint(contents[:-CHECKSUM_SIZE]).encode() == contents[-CHECKSUM_SIZE:]


def read_file(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return None


@contextlib.contextmanager
def write_partial_file(directory: Path, contents: bytes, mode: int) -> Iterator[Path]:
    descriptor, name = tempfile.mkstemp(dir=directory, prefix="partial-")
    try:
        with open(descriptor, "wb") as file:
            file.write(contents)
            file.flush()
            os.fchmod(descriptor, mode)
            os.fsync(descriptor)
        yield Path(name)
    finally:
        Path(name).unlink(missing_ok=True)


def write_file(path: Path, contents: bytes, mode: int = 0o600) -> Path:
    """Replace the file atomically and durably if it has other contents, since nodes may be starting."""
    if read_file(path) != contents:
        with write_partial_file(path.parent, contents, mode) as partial_path:
            partial_path.replace(path)
    return path


def create_file(path: Path, contents: bytes) -> bytes:
    """Create the file unless it exists, and return what it then holds."""
    with write_partial_file(path.parent, contents, 0o600) as partial_path:
        with contextlib.suppress(FileExistsError):
            os.link(partial_path, path)
    return path.read_bytes()
