"""Pickles tasks and stored values, in which an initial object keeps its identity (journal/module-state.md).

native/task_copy.cpp has replaced each changed initial object by a copy, so the remaining ones are references.
"""

import contextlib
import io
import pickle
import types
from typing import Any

from . import _native
from ._copying import equal_copies, get_original
from ._format_1 import load_task_of_format_1
from ._job_definitions import find_job_definition, find_shared_name
from ._pickling import Pickler
from ._reduction import call_without_depth_limit, get_type_traits, is_exact_array, reduce_object
from ._references import SEARCH_ROOT, Reference, initial_objects
from ._sets import BASE_SET_TYPES, SetProxies

# The first byte of an encoding. A plain pickle is of format 1.
TASK_TAG = b"T"
# The pair of such a pickle, and of one without references to the search, which a client does not have.
STORED_VALUE_TAG = b"V"

loaded_objects: list[Any] = []  # The initial objects of the pickle that is being loaded.


def get_initial_object(reference: Reference) -> Any:
    loaded_objects.append(initial_objects.find_object(reference))
    return loaded_objects[-1]


def make_equal_copy(reference: Reference, function: Any, arguments: tuple[Any, ...]) -> Any:
    value, original = function(*arguments), initial_objects.find_object(reference)
    if type(value) is type(original) and value is not original:
        equal_copies.add_copy(value, original)
    return value


def make_array(contents: bytes, dtype: str, shape: tuple[int, ...], order: str) -> Any:
    import numpy

    return numpy.frombuffer(contents, dtype).reshape(shape, order=order).copy(order)  # type: ignore


def reduce_array(array: Any) -> tuple[Any, ...]:
    """NumPy's own reduction depends on which arrays share their dtype object."""
    order = "F" if array.flags.f_contiguous and not array.flags.c_contiguous else "C"
    return make_array, (array.tobytes(order), array.dtype.str, array.shape, order)


class TaskPickler(Pickler):
    def __init__(self, file: Any, refers_to_search: bool) -> None:
        super().__init__(file)
        self.refers_to_search, self.has_search_reference = refers_to_search, False
        self.set_proxies = SetProxies()

    def find_reference(self, value: Any) -> Reference | None:
        return self.accept_reference(initial_objects.references.get(id(value)))

    def accept_reference(self, reference: Reference | None) -> Reference | None:
        if reference is None or reference[0] != SEARCH_ROOT:
            return reference
        self.has_search_reference = True
        return reference if self.refers_to_search else None

    def is_linked(self, module: types.ModuleType) -> bool:
        """A node lacks the variables of a client's script."""
        return initial_objects.has_search or super().is_linked(module)

    def reducer_override(self, value: Any) -> Any:
        if name := find_shared_name(value):
            return find_job_definition, name
        if reference := self.find_reference(value):
            return get_initial_object, (reference,)
        return super().reducer_override(value)

    def is_sent_by_value(self, value: Any) -> bool:
        return super().is_sent_by_value(value) and find_shared_name(type(value)) is None

    def reduce_instance(self, value: Any) -> Any:
        if is_exact_array(value) and value.dtype.kind in "biufc" and value.flags.writeable:
            return reduce_array(value)
        is_initial = id(value) in initial_objects.references
        reduction = reduce_object(value, 5, get_type_traits(type(value)).cached_names if is_initial else ())
        reference = self.accept_reference(initial_objects.find_any_reference(get_original(value)))
        if reference is None or isinstance(reduction, str):
            return reduction
        return make_equal_copy, (reference, *reduction[:2]), *reduction[2:]


class ContainerPickler(TaskPickler):
    """`persistent_id` alone sees built-in containers. It is slow, since it sees each number too."""

    def persistent_id(self, value: Any) -> Any:
        if type(value) in (list, dict, bytearray, *BASE_SET_TYPES):
            return self.find_reference(value) or self.set_proxies.find_proxy(value)
        return None


class TaskUnpickler(pickle.Unpickler):
    def persistent_load(self, value: Any) -> Any:
        return value if type(value) in BASE_SET_TYPES else get_initial_object(value)


def dump_value(value: object, refers_to_search: bool, has_references: bool) -> tuple[bytes, TaskPickler]:
    def dump_with(pickler_class: type[TaskPickler]) -> tuple[bytes, TaskPickler]:
        file = io.BytesIO()
        pickler = pickler_class(file, refers_to_search)
        pickler.dump(value)
        return file.getvalue(), pickler

    if not has_references:
        data, pickler = call_without_depth_limit(lambda: dump_with(TaskPickler))
        if not any(type(part) in BASE_SET_TYPES for _, part in pickler.memo.copy().values()):
            return data, pickler
    data, pickler = call_without_depth_limit(lambda: dump_with(ContainerPickler))
    return data, pickler


def encode_copy(value: object, has_references: bool, is_stored: bool) -> bytes:
    """`value` is a copy from native/task_copy.cpp."""
    data, pickler = dump_value(value, True, has_references)
    if is_stored and pickler.has_search_reference:
        with contextlib.suppress(Exception):  # Then only the nodes can read the value.
            return STORED_VALUE_TAG + pickle.dumps((data, dump_value(value, False, True)[0]))
    return TASK_TAG + data


def decode_with_references(encoding: bytes) -> tuple[Any, list[Any]]:
    """Return the value, and the initial objects in it. They stand for their initial states."""
    tag, data = encoding[:1], encoding[1:]
    if tag == STORED_VALUE_TAG:
        data = pickle.loads(data)[0 if initial_objects.has_search else 1]
    elif tag != TASK_TAG:
        return _native.copy_task(load_task_of_format_1(encoding))
    object_count = len(loaded_objects)
    try:
        return TaskUnpickler(io.BytesIO(data)).load(), loaded_objects[object_count:]
    finally:
        del loaded_objects[object_count:]


def dump_task(task: object) -> bytes:
    task_copy, references = _native.copy_task(task)
    return encode_copy(task_copy, bool(references), False)


def dump_exception(exception: BaseException) -> bytes:
    """The caller loads it with load_task()."""
    return TASK_TAG + dump_value(exception, False, True)[0]


def load_task(encoding: bytes) -> Any:
    return _native.restore_task(*decode_with_references(encoding))
