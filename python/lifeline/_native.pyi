from collections.abc import Callable
from typing import Any

version: str

# The operations that `_objects.py` wraps.
accumulator: Any
cache: Any
constant: Any
maximum_record: Any
memo_cache: Any
minimum_record: Any
register: Any
table: Any


class Context:
    """The last parameter of `execute`, and of set-up code, which may only call `get_round`."""

    def spawn(self, task: Any, /) -> None:
        """Add a copy of `task`, which runs later on any worker."""

    def spawn_unique(self, key: Any, task: Any) -> None:
        """Of all tasks that are spawned with `key` in this round, exactly one runs."""

    def spawn_if_better(self, key: Any, cost: float, task: Any) -> None:
        """Add `task`, unless one with `key` and no greater `cost` was spawned in this round."""

    def add(self, partial_result: Any, /) -> None:
        """Combine `partial_result` into the result, as its type determines."""

    def emit(self, solution: Any) -> None:
        """Write a line of JSON to the file of `solutions`, with tuples, sets and arrays as lists."""

    def has_solution_file(self) -> bool:
        """Return whether the job has the option `solutions`."""

    def should_split(self) -> bool:
        """Return whether a long task should spawn its remainder and return."""

    def is_leaving(self) -> bool:
        """Return whether the node has its notice or is a straggler, or the job is being suspended."""

    def get_leave_deadline(self) -> float | None:
        """Return the `time.monotonic` by which a task on a leaving node must return, or None."""

    def finish(self) -> None:
        """End the round once this task has committed, without the remaining tasks."""

    def get_round(self) -> Any:
        """Return what `set_up` or `set_up_next_round` has returned for the current round."""


class Client:
    """The caller of operations on shared objects from outside the job. `Job.connect` returns one."""

    def __init__(self, job_directory: bytes, timeout_s: float, is_monitor: bool, /) -> None: ...


def copy_task(task: Any, /) -> tuple[Any, list[Any]]: ...
def restore_task(task: Any, references: list[Any], /) -> Any: ...
def take_snapshots(objects: list[Any], /) -> None: ...
def add_cached_value(owner: Any, name: str, value: Any, /) -> list[Any] | None: ...
def remove_cached_value(owner: Any, name: str, /) -> None: ...
def take_held_objects() -> list[Any]: ...
def record_copy(value: Any, /) -> None: ...
def take_copied_objects() -> list[Any]: ...
def list_holders(value: Any, /) -> list[Any]: ...
def list_changed_objects(roots: list[Any], names: set[str] | None = None, /) -> list[Any]: ...
def set_file_opening_hook(callback: Callable[..., tuple[Any, ...]] | None, /) -> None: ...
def add_loading_hook(callback: Callable[[str, tuple[Any, ...]], None], /) -> None: ...
def count_library_loads() -> int: ...
def list_initial_parts(value: Any, missing: Any, /) -> list[Any]: ...
def fork_without_handlers() -> int: ...
def make_persistent_id_filter(function: Callable[[Any], Any], objects: dict[int, Any], /) -> Any: ...
def format_value(value: Any, /) -> str: ...
def compute_fingerprint(contents: bytes, /) -> str: ...
def read_job_state(job_directory: bytes, /) -> tuple[str, bytes | None, bool]: ...
def read_recorded_definition(job_directory: bytes, /) -> bytes | None: ...
def set_program_identity(identity: str, /) -> None: ...
def run_program(kind: str, command: list[bytes], arguments: list[bytes], /) -> int: ...
