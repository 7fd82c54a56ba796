"""Keeps the repeated import of a module from truncating a file that the caller has open for writing.

That import writes to a private file instead, and reads from it (journal/python-repeated-import.md).
"""

import contextlib
import fcntl
import gc
import io
import os
import stat
import tempfile
from collections.abc import Collection, Iterator
from typing import Any

from . import _native

MAX_OPEN_FILE_COUNT = 256  # An environment variable holds the list.


def get_descriptor_path(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"


def list_open_files() -> Iterator[tuple[int, os.stat_result, int]]:
    """Yield the descriptor, the status and the access mode of each regular file."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if stat.S_ISREG((status := os.fstat(descriptor)).st_mode):
                yield descriptor, status, fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE


def identify_file(path: Any, status: os.stat_result, access_mode: int) -> str:
    """The device number of a shared file system differs between machines."""
    return f"{status.st_ino}/{access_mode}/{os.path.basename(os.path.realpath(os.fsdecode(path)))}"


def describe_caller_files() -> list[str]:
    """Identify each file that this process has open for writing."""
    return [
        identify_file(get_descriptor_path(descriptor), status, access_mode)
        for descriptor, status, access_mode in list_open_files()
        if access_mode != os.O_RDONLY and status.st_nlink > 0
    ][:MAX_OPEN_FILE_COUNT]


def is_caller_file(files: list[str], path: Any, status: os.stat_result, mode: str) -> bool:
    """A database that the import copies and then opens has another access mode, and needs that copy."""
    return "w" in mode and identify_file(path, status, os.O_RDWR if "+" in mode else os.O_WRONLY) in files


def flush_streams(descriptors: Collection[int]) -> None:
    for value in gc.get_objects() if descriptors else ():
        if issubclass(type(value), (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)):
            with contextlib.suppress(OSError, ValueError, AttributeError):
                if value.fileno() in descriptors:
                    value.flush()


class PrivateFile:
    """Stands for the caller's file at `path` during an import."""

    def __init__(self, path: Any, resources: contextlib.ExitStack) -> None:
        self.original_descriptor = os.open(path, os.O_PATH)  # No other file can get its inode number.
        resources.callback(os.close, self.original_descriptor)
        self.descriptor, temporary_path = tempfile.mkstemp()
        resources.callback(os.close, self.descriptor)
        os.unlink(temporary_path)

    def open_descriptor(self, _path: Any, flags: int) -> int:
        return os.open(get_descriptor_path(self.descriptor), flags)

    def redirect_to_original(self, descriptor: int, access_mode: int) -> None:
        """A stream that also reads may be scratch space, whose writes need their offsets."""
        flags = access_mode | (os.O_APPEND if access_mode == os.O_WRONLY else 0)
        offset = os.lseek(descriptor, 0, os.SEEK_CUR)
        is_at_end = offset == os.fstat(descriptor).st_size
        replacement = os.open(get_descriptor_path(self.original_descriptor), flags)
        os.lseek(replacement, *((0, os.SEEK_END) if is_at_end else (offset, os.SEEK_SET)))
        os.dup2(replacement, descriptor, os.get_inheritable(descriptor))
        os.close(replacement)

    def finish_import(self) -> None:
        """Make each output stream that stays open, such as a log, continue the caller's file."""
        own_status = os.fstat(self.descriptor)
        access_modes = {
            descriptor: access_mode
            for descriptor, status, access_mode in list_open_files()
            if os.path.samestat(status, own_status) and access_mode != os.O_RDONLY
            if descriptor != self.descriptor
        }
        flush_streams(access_modes.keys())  # The caller's import has written that too.
        for descriptor, access_mode in access_modes.items():
            self.redirect_to_original(descriptor, access_mode)


@contextlib.contextmanager
def protect_caller_files(files: list[str]) -> Iterator[None]:
    """`files` is from describe_caller_files(). Blocks do not nest."""
    private_files: dict[tuple[int, int], PrivateFile] = {}  # By the device and the inode of the original.

    def select_arguments(path: Any, mode: str, closes_descriptor: Any, opener: Any) -> tuple[Any, ...]:
        if files and opener is None and not isinstance(path, int) and "x" not in mode:
            if ("w" in mode or private_files) and os.path.isfile(path):
                key = (status := os.stat(path)).st_dev, status.st_ino
                if key not in private_files and is_caller_file(files, path, status, mode):
                    private_files[key] = PrivateFile(path, resources)
                opener = private_files[key].open_descriptor if key in private_files else None
        return path, mode, closes_descriptor, opener

    with contextlib.ExitStack() as resources:
        _native.set_file_opening_hook(select_arguments)
        try:
            yield
        finally:
            _native.set_file_opening_hook(None)
        for private_file in private_files.values():
            private_file.finish_import()
