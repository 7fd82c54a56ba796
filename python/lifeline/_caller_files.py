"""Keeps the repeated import of a module from truncating a file that the caller has written.

That import writes to a private file instead, and reads from it (journal/python-repeated-import.md).
"""

import contextlib
import ctypes
import fcntl
import gc
import io
import os
import select
import stat
import tempfile
import time
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from . import _native
from ._errors import InputError
from ._locations import CallerFiles

MAX_OPEN_FILE_COUNT = 256  # An environment variable holds the list.
START_TIME_INDEX = 19  # In /proc/self/stat, after the name.
READ_EVENTS = 0x1 | 0x10 | 0x800  # IN_ACCESS, IN_CLOSE_NOWRITE and IN_MOVE_SELF
BLOCK_SIZE = 1 << 20


def get_descriptor_path(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"


def list_open_files() -> Iterator[tuple[int, os.stat_result, int]]:
    """Yield the descriptor, the status and the access mode of each regular file."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if stat.S_ISREG((status := os.fstat(descriptor)).st_mode):
                yield descriptor, status, fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE


def identify_file(path: Any, status: os.stat_result) -> str:
    """The device number of a shared file system differs between machines."""
    return f"{status.st_ino}/{os.path.basename(os.path.realpath(os.fsdecode(path)))}"


def describe_caller_files() -> CallerFiles:
    start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[START_TIME_INDEX])
    now = time.time()  # A delay between the two clocks may make the start earlier, but not later.
    age_s = time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")
    open_files = [
        identify_file(get_descriptor_path(descriptor), status)
        for descriptor, status, access_mode in list_open_files()
        if access_mode != os.O_RDONLY and status.st_nlink > 0
    ]
    return CallerFiles(
        host_name=os.uname().nodename,
        start_time=now - age_s,
        call_time=now,
        open_files=open_files[:MAX_OPEN_FILE_COUNT],
    )


def is_caller_file(files: CallerFiles, path: Any, status: os.stat_result) -> bool:
    """Any other file may be stale, or a part that a killed node has left, so the import must rewrite it."""
    if not stat.S_ISREG(status.st_mode):
        return False
    is_shared = files["host_name"] == os.uname().nodename or status.st_dev == os.stat(os.curdir).st_dev
    is_unchanged = is_shared and files["start_time"] <= status.st_mtime <= files["call_time"]
    return is_unchanged or identify_file(path, status) in files["open_files"]


def flush_streams(descriptors: Collection[int]) -> None:
    for value in gc.get_objects() if descriptors else ():
        if issubclass(type(value), (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)):
            with contextlib.suppress(OSError, ValueError, AttributeError):
                if value.fileno() in descriptors:
                    value.flush()


class PrivateFile:
    """Stands for the caller's file at `path` during an import."""

    def __init__(self, path: Any, resources: contextlib.ExitStack) -> None:
        self.path, self.is_rewritten = os.path.abspath(os.fsdecode(path)), False
        self.original_descriptor = os.open(path, os.O_PATH)  # No other file can get its inode number.
        resources.callback(os.close, self.original_descriptor)
        self.descriptor, temporary_path = tempfile.mkstemp()
        resources.callback(os.close, self.descriptor)
        os.unlink(temporary_path)
        # Native code and child processes read the caller's file.
        libc, original_path = ctypes.CDLL(None), get_descriptor_path(self.original_descriptor).encode()
        self.watch_descriptor = libc.inotify_init1(os.O_CLOEXEC)
        if self.watch_descriptor >= 0:
            resources.callback(os.close, self.watch_descriptor)
        self.is_watched = libc.inotify_add_watch(self.watch_descriptor, original_path, READ_EVENTS) >= 0

    def open_descriptor(self, _path: Any, flags: int) -> int:
        self.is_rewritten |= bool(flags & os.O_TRUNC) and os.fstat(self.descriptor).st_size > 0
        return os.open(get_descriptor_path(self.descriptor), flags)

    def is_original_read(self) -> bool:
        if not self.is_watched:
            return True
        poller = select.poll()
        poller.register(self.watch_descriptor, select.POLLIN)
        return bool(poller.poll(0))

    def is_prefix_of_original(self) -> bool:
        with open(get_descriptor_path(self.descriptor), "rb") as file:
            with open(get_descriptor_path(self.original_descriptor), "rb") as original:
                blocks = iter(lambda: file.read(BLOCK_SIZE), b"")
                return all(block == original.read(len(block)) for block in blocks)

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
        if not access_modes and self.is_original_read():
            if self.is_rewritten or not self.is_prefix_of_original():
                raise InputError(
                    f"each node imports your modules again, and one of them would replace {self.path} by "
                    "other contents, which native code or another process may read. Write that file under "
                    '`if __name__ == "__main__":`, or in a directory from `tempfile.mkdtemp`'
                )


@contextlib.contextmanager
def protect_caller_files(files: CallerFiles | None) -> Iterator[None]:
    """Blocks do not nest."""
    private_files: dict[tuple[int, int], PrivateFile] = {}  # By the device and the inode of the original.

    def select_arguments(path: Any, mode: str, closes_descriptor: Any, opener: Any) -> tuple[Any, ...]:
        if files and opener is None and not isinstance(path, int) and "x" not in mode:
            if ("w" in mode or private_files) and os.path.isfile(path):
                key = (status := os.stat(path)).st_dev, status.st_ino
                if key not in private_files and "w" in mode and is_caller_file(files, path, status):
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
