"""Shared objects. An instance is only a name. docs/global-references.md describes the operations.

The first parameter of each is the `context` of a task or of set-up code, or the client of `Job.connect`.
"""

import dataclasses
import functools
from collections.abc import Callable, Iterable
from typing import Any, ClassVar, TypeVar, cast

from . import _native
from ._job_definitions import JobDefinitions
from ._native import Client, Context

Caller = Context | Client
Method = TypeVar("Method", bound=Callable[..., Any])


class JobClient(Client):
    definitions: JobDefinitions


def use_job_definitions(method: Method) -> Method:
    """For an operation that converts keys or values, whose classes a client must match with the job's."""

    @functools.wraps(method)
    def call_method(self: Any, caller: Caller, *arguments: Any, **keywords: Any) -> Any:
        if type(caller) is JobClient:
            return caller.definitions.call_function(method, self, caller, *arguments, **keywords)
        return method(self, caller, *arguments, **keywords)

    return cast(Method, call_method)


@dataclasses.dataclass(frozen=True)
class SharedObject:
    name: str
    _operations: ClassVar[Any]

    def destroy(self, context: Context) -> None:
        """In set-up code: remove the object, or all entries of a table."""
        self._operations.destroy(self.name)


class ReadableObject(SharedObject):
    @use_job_definitions
    def read(self, caller: Caller) -> Any:
        """Return the current value. docs/global-references.md says when a task may prune by it."""
        return self._operations.read(caller, self.name, False)

    @use_job_definitions
    def read_uncommitted(self, caller: Caller) -> Any:
        """Like `read`, for a task whose effects do not depend on whether the value's task commits."""
        return self._operations.read(caller, self.name, True)


class Register(ReadableObject):
    """An integer of 64 bits, which must be created before use."""

    _operations = _native.register

    def create(self, caller: Caller, value: int) -> None:
        """Create the register with `value`, unless it exists."""
        self._operations.create(caller, self.name, value)

    def write(self, caller: Caller, value: int) -> None:
        """In set-up code or a client: replace the value."""
        self._operations.write(caller, self.name, value)

    def fetch_add(self, caller: Caller, addend: int) -> int:
        """In set-up code or a client: add `addend`, with wraparound. Return the previous value."""
        return int(self._operations.fetch_add(caller, self.name, addend))

    def compare_exchange(self, caller: Caller, expected: int, desired: int) -> int:
        """Write `desired` if the value is `expected`. Return the previous value."""
        return int(self._operations.compare_exchange(caller, self.name, expected, desired))

    def update_min(self, caller: Caller, value: int) -> Any:
        """Write `value` if it is less. Return the previous value, or None to a task."""
        return self._operations.update_min(caller, self.name, value)

    def update_max(self, caller: Caller, value: int) -> Any:
        """Write `value` if it is greater. Return the previous value, or None to a task."""
        return self._operations.update_max(caller, self.name, value)


class Record(ReadableObject):
    """The best known value, as a float, with its witness. Reads return that pair, or None."""

    @use_job_definitions
    def update(self, caller: Caller, value: float, witness: Any = None) -> None:
        """Store `value` with `witness` if it is better, and wait until that is acknowledged."""
        self._operations.update(caller, self.name, value, witness, False)

    @use_job_definitions
    def propose(self, caller: Caller, value: float, witness: Any = None) -> None:
        """Like `update`, but a task does not wait."""
        self._operations.update(caller, self.name, value, witness, True)

    def get_cached_bound(self, context: Context) -> float:
        """Return the best value that this worker knows, or an infinity."""
        return float(self._operations.get_cached_bound(self.name))

    def get_cached_record(self, context: Context) -> Any:
        """Return the cached bound with its witness, or None."""
        return self._operations.get_cached_record(self.name, False)

    def get_provisional_record(self, context: Context) -> Any:
        """Like `get_cached_record`, but also with the solutions of tasks that can still be rolled back.

        A task that prunes by this value must first add the solution to its own result.
        """
        return self._operations.get_cached_record(self.name, True)


class MinimumRecord(Record):
    """The least value so far, with its witness."""

    _operations = _native.minimum_record


class MaximumRecord(Record):
    """The greatest value so far, with its witness."""

    _operations = _native.maximum_record


class Accumulator(ReadableObject):
    """Combines what is added, like a search's result."""

    _operations = _native.accumulator

    @use_job_definitions
    def add(self, caller: Caller, addend: Any) -> None:
        """Add `addend` exactly once. A task does not wait, and reads include its `addend` within 10 s."""
        self._operations.add(caller, self.name, addend)


class Table(SharedObject):
    """A map whose entries never change. A value must stay true if its task is rolled back."""

    _operations = _native.table

    def find(self, caller: Caller, key: Any) -> Any:
        """Return None if `key` has no entry."""
        return self.find_all(caller, [key])[0]

    @use_job_definitions
    def find_all(self, caller: Caller, keys: Iterable[Any]) -> list[Any]:
        """Call `find` for each of `keys` in one batch."""
        return list(self._operations.find_all(caller, self.name, keys))

    @use_job_definitions
    def get_or_insert(self, caller: Caller, key: Any, value: Any) -> Any:
        """Insert `value` unless `key` has an entry, and return the entry."""
        return self._operations.get_or_insert(caller, self.name, key, value)

    def claim(self, caller: Caller, key: Any, owner: Any) -> bool:
        """Return whether `owner` is the first to claim `key`, also when it claims again."""
        return self.claim_all(caller, [key], owner)[0]

    @use_job_definitions
    def claim_all(self, caller: Caller, keys: Iterable[Any], owner: Any) -> list[bool]:
        """Call `claim` for each of `keys` in one batch."""
        return list(self._operations.claim_all(caller, self.name, keys, owner))


class Constant:
    """An immutable value of any size. Set-up code creates it, and puts it into the round."""

    def __init__(self, context: Context, value: Any) -> None:
        self._reference = _native.constant.create(value)

    def __getstate__(self) -> dict[str, Any]:
        return {"_reference": self._reference}

    @use_job_definitions
    def get_value(self, caller: Caller) -> Any:
        """Return the value, which the first call fetches."""
        if not hasattr(self, "_value"):
            self._value = _native.constant.get_value(caller, self._reference)
        return self._value


@dataclasses.dataclass(frozen=True)
class Cache:
    """A bounded table of a worker's tasks, which may lose any entry. It is empty after a rollback."""

    name: str
    max_bytes: int = 256 << 20
    _operations: ClassVar[Any] = _native.cache

    def find(self, context: Context, key: Any) -> Any:
        """Return None if `key` has no entry."""
        return self._operations.find(self.name, self.max_bytes, key)

    def insert(self, context: Context, key: Any, value: Any) -> None:
        """Store or replace the value of `key`."""
        self._operations.insert(self.name, self.max_bytes, key, value)

    def update_min(self, context: Context, key: Any, value: float) -> bool:
        """Store `value` as a float and return True, unless that method has stored one that is no greater."""
        return bool(self._operations.update_min(self.name, self.max_bytes, key, value))


class MemoCache(Cache):
    """A Cache for values that depend only on their key. It survives rollbacks and rounds."""

    _operations = _native.memo_cache
