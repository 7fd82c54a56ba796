"""Runs user code in a fork, so that it can neither change, block nor crash this process."""

import contextlib
import ctypes
import gc
import os
import pickle
import random
import re
import resource
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any, NoReturn

from . import _native
from ._bind_to_parent import PR_SET_PDEATHSIG

POLL_INTERVAL_S = 0.001
THREAD_POOL_NAMES = ("OMP", "OPENBLAS", "MKL", "BLIS", "NUMEXPR", "NUMBA")
# Each worker has one core, and a thread pool would not survive the fork of the template process. With equal
# hashes, a repeated task iterates over a set of strings in the same order.
NODE_ENVIRONMENT = {
    **{f"{name}_NUM_THREADS": "1" for name in THREAD_POOL_NAMES},
    "OMP_PROC_BIND": "false",
    "PYTHONHASHSEED": "0",
}
THREAD_COUNT_SETTERS = (
    "omp_set_num_threads",
    "MKL_Set_Num_Threads",
    *(f"{prefix}openblas_set_num_threads{suffix}" for prefix in ("", "scipy_") for suffix in ("", "64_")),
)


def get_unqueued_time(pid: int | str = "self") -> float:
    """Return a monotonic time that stops while the process waits for a core."""
    queued_time_ns = 0
    with contextlib.suppress(OSError):  # The kernel has no such statistics.
        queued_time_ns = int(Path(f"/proc/{pid}/schedstat").read_bytes().split()[1])
    return time.monotonic() - queued_time_ns / 1e9


def exit_with_parent() -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def disable_thread_pools(has_run_fork_handlers: bool) -> None:
    """A fork has lost their threads. After its handler, OpenBLAS starts new ones when it gets the count."""
    os.environ.update(NODE_ENVIRONMENT)
    for path in set(re.findall(rb"/\S*(?:blas|omp|mkl_rt)[^/\s]*", Path("/proc/self/maps").read_bytes())):
        for name in THREAD_COUNT_SETTERS:
            with contextlib.suppress(OSError, AttributeError):
                getattr(ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD), name)(1)
        if has_run_fork_handlers:
            with contextlib.suppress(OSError, AttributeError):
                ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD).blas_thread_shutdown_()


def reseed_numpy_generator(is_forced: bool = False) -> None:
    """Without a seed, it must differ between forks. `numpy.random.seed` removes the seed sequence."""
    if "numpy.random" in sys.modules:
        numpy_random = sys.modules["numpy.random"]
        generator = numpy_random.mtrand._rand._bit_generator
        if is_forced or generator._seed_seq is not None:
            generator.state = type(generator)().state


def keep_seeded_random_state(is_seeded: bool) -> Callable[[], None]:
    """Return the function for a fork, in which Python has reseeded the module `random`."""
    state = random.getstate()
    return lambda: random.setstate(state) if is_seeded else None


def isolate_process(result_descriptor: int) -> None:
    """Discard the output, and make each use of the parent's files and connections an error."""
    os.setpgid(0, 0)
    exit_with_parent()
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    gc.freeze()  # The finalizer of the parent's garbage may delete its files.
    descriptors = set(map(int, os.listdir("/proc/self/fd")))
    null_descriptor, unusable_descriptor = os.open(os.devnull, os.O_RDWR), os.open("/", os.O_PATH)
    for descriptor in descriptors - {result_descriptor, null_descriptor, unusable_descriptor}:
        os.dup2(null_descriptor if descriptor <= 2 else unusable_descriptor, descriptor)
    sys.stdout = sys.stderr = open(null_descriptor, "w", errors="replace")
    reseed_numpy_generator()


def run_child(function: Callable[[], Any], result_file: IO[bytes], has_run_fork_handlers: bool) -> NoReturn:
    try:
        isolate_process(result_file.fileno())
        disable_thread_pools(has_run_fork_handlers)
        result_file.write(pickle.dumps(function()))
    finally:
        os._exit(0)


def fork_process(runs_handlers: bool) -> int:
    pid = os.fork() if runs_handlers else _native.fork_without_handlers()
    if pid < 0:
        raise OSError("cannot fork a process with threads")
    return pid


def wait_for_child(pid: int, timeout_s: float) -> None:
    """Leave a zombie, which keeps the id of the process group."""
    deadline = get_unqueued_time(pid) + timeout_s
    while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if get_unqueued_time(pid) >= deadline:
            return
        time.sleep(POLL_INTERVAL_S)


def call_in_fork(function: Callable[[], Any], timeout_s: float) -> Any:
    """Return the result of `function`, or None after an exception, a crash or the timeout."""
    with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
        with tempfile.TemporaryFile(buffering=0) as result_file:
            # The fork handler of OpenBLAS deadlocks if another thread is using that library.
            runs_handlers = len(sys._current_frames()) == 1
            if (pid := fork_process(runs_handlers)) == 0:
                run_child(function, result_file, runs_handlers)
            with contextlib.suppress(ChildProcessError):  # SIGCHLD is ignored.
                try:
                    wait_for_child(pid, timeout_s)
                finally:
                    for kill in (os.killpg, os.kill):  # The group may not exist yet.
                        with contextlib.suppress(ProcessLookupError):
                            kill(pid, signal.SIGKILL)
                    os.waitpid(pid, 0)
            result_file.seek(0)
            return pickle.loads(result_file.read())
    return None
