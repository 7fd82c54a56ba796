"""Finds changes of the search or of a global variable that only one worker would have.

Memos, counters and scratch space change too, and are harmless. They belong to code that the tasks call, so
a change counts only if other code names the changed attribute.
"""

import collections
import dis
import functools
import inspect
import itertools
import math
import sys
from collections.abc import Callable, Iterable, Iterator
from types import ModuleType
from typing import Any, NamedTuple

from . import _native
from ._bytecode import is_subscripted
from ._copying import Category, select_category
from ._description import Describer, is_flat
from ._errors import InputError
from ._library_caches import is_cache, list_cache_names
from ._pickling import definition_names
from ._reduction import get_namespace, get_type_traits, is_exact_array, is_user_class, list_attributes
from ._user_code import UserCode, get_user_code, is_own_function, list_names

SET_UP_METHOD_NAMES = ("make_root", "set_up", "set_up_next_round", "find_initial_solution")
REFLECTION_NAMES = {"getattr", "vars", "__dict__", "attrgetter"}
SUBSCRIPT_TEMPLATES = ("{}[{}]", "{}[{!r}]", "list({}.values())[{}]")
REDUCED_ENTRIES_INDEX = 4
MISSING = object()


class Change(NamedTuple):
    name: str  # Of the attribute or the variable.
    holder: Any  # The object with that attribute, or None for a variable of a class or a module.
    changed_object: Any = None  # None for an assignment to the search, a class or a module.
    depth: int = 0  # The number of subscripts that lead from the attribute to `changed_object`.
    is_in_library: bool = False  # `changed_object` is an object of a library, or a part of one.


class WatchedNames(NamedTuple):
    names: set[str]
    namespaces: list[Any]  # The dicts of the classes and the globals that have such names.
    path_names: set[str] | None  # The attributes through which the watched code reaches objects, or all.
    writers: set[Any]  # All functions that the watched code can call.
    users: set[Any]  # The functions that must use an attribute for its change to count.


def make_watched_names(names: set[str], code: UserCode, writers: set[Any], users: set[Any]) -> WatchedNames:
    namespaces = [*(function.__globals__ for function in writers), *code.namespaces]
    unique_namespaces = {id(namespace): namespace for namespace in namespaces}.values()
    path_names = list_names(writers | code.operator_methods)
    namespaces = [*unique_namespaces, *map(vars, code.classes)]
    is_reflective = not list_names(filter(is_own_function, writers)).isdisjoint(REFLECTION_NAMES)
    return WatchedNames(names, namespaces, None if is_reflective else path_names, writers, users)


def is_equal_value(left: Any, right: Any) -> bool:
    return left is right or (is_flat([left, right]) and type(left) is type(right) and bool(left == right))


def is_library_object(value: Any) -> bool:
    """Whether a call that only reads `value` may fill a cache in it, as in a graph or a sparse matrix."""
    kind = type(value)
    is_standard = str(kind.__module__).partition(".")[0] in sys.stdlib_module_names
    return not (is_standard or is_exact_array(value) or is_user_class(kind))


def list_initial_attributes(instance: Any) -> dict[str, Any]:
    """Return those in the snapshot of a plain instance. An empty slot has MISSING."""
    slots, parts = get_type_traits(type(instance)).slots, _native.list_initial_parts(instance, MISSING)
    entries = parts[len(slots):]
    return dict(zip(slots, parts)) | dict(zip(entries[::2], entries[1::2]))


def list_assigned_attributes(instance: Any) -> list[str]:
    """Return the names whose values differ from those in the snapshot of `instance`."""
    initial, current = list_initial_attributes(instance), list_attributes(instance)
    names = (initial | current).keys() - get_type_traits(type(instance)).cached_names
    return [
        name for name in names if not is_equal_value(initial.get(name, MISSING), current.get(name, MISSING))
    ]


def are_only_caches_filled(owner: Any, initial: dict[Any, Any]) -> bool:
    """`initial` has the attributes of the object of a library in its snapshot."""
    current = get_namespace(owner)
    return all(
        initial.get(name) is None and is_cache(owner, name)
        for name in initial | current
        if not is_equal_value(initial.get(name, MISSING), current.get(name, MISSING))
    )


def has_only_filled_caches(value: Any) -> bool:
    """Whether the changed `value` is an object of a library, or a dict of one, that has only been read."""
    if type(value) is not dict:
        is_instance = list_cache_names(type(value)) and select_category(type(value)) is Category.INSTANCE
        return bool(is_instance) and are_only_caches_filled(value, list_initial_attributes(value))
    holders = _native.list_holders(value)
    holders += [owner for holder in holders if type(holder) is dict for owner in _native.list_holders(holder)]
    for owner in (holder for holder in holders if list_cache_names(type(holder))):
        if get_namespace(owner) is value:
            parts = _native.list_initial_parts(value, MISSING)
            return are_only_caches_filled(owner, dict(zip(parts[::2], parts[1::2])))
        if any(part is value and is_cache(owner, name) for name, part in get_namespace(owner).items()):
            return True
    return False


def measure_default_depth(values: list[Any], factory: Callable[[], Any]) -> int | None:
    """Return how deeply defaultdicts nest in `values`, or None unless lookups alone can have made those."""
    default = factory()
    if type(default) is collections.defaultdict and default.default_factory is not None and not default:
        if any(type(value) is not collections.defaultdict for value in values):
            return None
        inner_values = [inner_value for value in values for inner_value in value.values()]
        depth = measure_default_depth(inner_values, default.default_factory) if inner_values else -1
        return None if depth is None else depth + 1
    expected_texts, *texts = (
        Describer(dict.fromkeys(definition_names)).describe_value(value, "").texts
        for value in (default, *values)
    )
    return 0 if all(text == expected_texts for text in texts) else None


def count_lookup_subscripts(change: Change) -> int | None:
    """If it comes only from lookups in a defaultdict, return the subscripts of a read that cannot see it."""
    value = change.changed_object
    if type(value) is not collections.defaultdict or value.default_factory is None:
        return None
    initial_entries = _native.list_initial_parts(value, None)[REDUCED_ENTRIES_INDEX]
    parts, initial_parts = (itertools.chain(*entries) for entries in (value.items(), initial_entries))
    if len(value) <= len(initial_entries) or not all(map(is_equal_value, parts, initial_parts)):
        return None
    depth = measure_default_depth(list(value.values())[len(initial_entries):], value.default_factory)
    return None if depth is None else change.depth + 1 + depth


def list_variables(search: Any, watched: WatchedNames) -> dict[tuple[int, str], Any]:
    """Return the values by the index of the namespace, which is 0 for the search, and by name."""
    names = watched.names - get_type_traits(type(search)).cached_names
    return {
        (index, name): namespace[name]
        for index, namespace in enumerate((list_attributes(search), *watched.namespaces) if names else ())
        for name in names
        if name in namespace
    }


class ChangeWatch:
    """Lists the changes since its construction."""

    def __init__(self, search: Any, watched: WatchedNames, arguments: Iterable[Any] = ()) -> None:
        """`arguments` are further objects from which the watched code starts."""
        self.search, self.watched = search, watched
        self.variables = list_variables(search, watched)
        reached = watched._replace(names=watched.path_names or watched.names)
        self.roots = [search, *list_variables(search, reached).values(), *arguments] if watched.names else []
        self.changed_ids = set(map(id, self.list_changed_objects()))

    def list_changed_objects(self) -> list[Any]:
        values = _native.list_changed_objects(self.roots, self.watched.path_names)
        return list(itertools.filterfalse(has_only_filled_caches, values))

    def list_changes(self) -> Iterator[Change]:
        return filter(self.is_visible, self.list_named_changes())

    def list_named_changes(self) -> Iterator[Change]:
        for (index, name), value in list_variables(self.search, self.watched).items():
            is_import = issubclass(type(value), ModuleType)
            if not is_import and not is_equal_value(self.variables.get((index, name), MISSING), value):
                yield Change(name, self.search if index == 0 else None)
        containers = []
        for value in self.list_changed_objects():
            traits = get_type_traits(type(value))
            if id(value) in self.changed_ids:
                continue
            if traits.is_user_class and traits.is_plain:
                names = self.watched.names.intersection(list_assigned_attributes(value))
                yield from (Change(name, value, value) for name in sorted(names))
            else:
                containers.append(value)
        yield from (change for change in self.locate_objects(containers) if change.name in self.watched.names)

    def is_visible(self, change: Change) -> bool:
        search_type: Any = type(self.search)
        code, depth = get_user_code(search_type), count_lookup_subscripts(change)
        uses = code.list_uses(self.watched.users, change.name, change.holder, self.search)
        return any(depth is None or not is_subscripted(*use, depth) for use in uses)

    def locate_objects(self, values: list[Any]) -> Iterator[Change]:
        """For each, find the last attribute of the user's objects or the variable on the way to it."""
        if not values:
            return
        roots = [(name, [value]) for (_, name), value in self.variables.items()]
        describer = Describer(dict.fromkeys(definition_names))
        steps = describer.describe_value([self.search, *(root for _, root in roots)], "").steps
        root_names = {id(root): name for name, root in roots}
        owners = dict(describer.objects.values())
        for value in values:
            index, depth = describer.objects.get(id(value), (-1, None))[0], 0
            is_in_library = is_library_object(value)
            while index >= 0:
                index, template, argument = steps[index]
                owner = owners.get(index)
                if template == "{}.{}" and is_user_class(type(owner)):
                    yield Change(argument, owner, value, depth, is_in_library)
                    break
                if id(owner) in root_names:
                    yield Change(root_names[id(owner)], None, value, depth, is_in_library)
                    break
                depth += template in SUBSCRIPT_TEMPLATES
                is_in_library = is_in_library or is_library_object(owner)


@functools.cache
def collect_task_functions(search_type: type, method_names: tuple[str, ...]) -> set[Any]:
    return get_user_code(search_type).collect_functions(set(method_names) - {*SET_UP_METHOD_NAMES, "report"})


@functools.cache
def select_set_up_names(search_type: type, method_name: str, method_names: tuple[str, ...]) -> WatchedNames:
    """Return the names that both the method, apart from code of tasks, and another call of a method use."""
    code = get_user_code(search_type)
    writers = code.collect_functions([method_name])
    readers = code.collect_functions(
        name for name in method_names if name != method_name or name == "set_up_next_round"
    )
    names = list_names(writers - collect_task_functions(search_type, method_names)) & list_names(readers)
    return make_watched_names(names, code, writers, readers)


class LocalChangeError(InputError):
    changes: list[Change]
    result: Any  # Of the method.


def make_change_error(method_name: str, changes: list[Change], result: Any) -> LocalChangeError:
    change = min(changes, key=lambda change: change.is_in_library)
    cache_advice = ". If the call only fills a cache of that library, make it once in `__init__` too"
    error = LocalChangeError(
        f"`{method_name}` has changed `{change.name}`, which later calls read. Each worker has its own copy "
        "of the search and of the global variables, and only one would have the change. Compute the value in "
        "`__init__` or in a `functools.cached_property`, or return it as part of the root or the round"
        + (cache_advice if change.is_in_library else "")
    )
    error.changes, error.result = changes, result
    return error


def forbid_changes(search: Any, method_name: str, method_names: tuple[str, ...]) -> Callable[..., Any]:
    """Wrap a method that runs in one worker. It may change what it returns, which travels by value."""

    def call_method(*arguments: Any) -> Any:
        search_type: Any = type(search)
        watched = select_set_up_names(search_type, method_name, method_names)
        has_round = watched.names and arguments and method_name != "set_up"
        round_objects = _native.copy_task(arguments[0])[1] if has_round else []
        watch = ChangeWatch(search, watched, [*watched.writers, *round_objects])
        result = getattr(search, method_name)(*arguments)
        if changes := list(watch.list_changes()):
            describer = Describer(dict.fromkeys((*definition_names, id(search))))
            describer.describe_value(result, "")
            if changes := [item for item in changes if id(item.changed_object) not in describer.objects]:
                raise make_change_error(method_name, changes, result)
        return result

    return call_method


def list_names_after_call() -> frozenset[str]:
    """Return the names whose values the function which has called this package may read after that call."""
    frame = inspect.currentframe()
    while frame is not None and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    if frame is None:
        return frozenset()
    instructions = [item for item in dis.get_instructions(frame.f_code) if item.offset > frame.f_lasti]
    unconditional = itertools.takewhile(lambda item: "JUMP" not in item.opname, instructions)
    store_offsets = {  # A later load of such a variable gets the new value.
        item.argval: item.offset
        for item in reversed(list(unconditional))
        if item.opname in ("STORE_NAME", "STORE_GLOBAL")
    }
    return frozenset(
        item.argval
        for item, next_item in itertools.pairwise(instructions)
        if item.opname in ("LOAD_ATTR", "LOAD_NAME", "LOAD_GLOBAL")
        if item.opname == "LOAD_ATTR" or item.offset < store_offsets.get(item.argval, math.inf)
        if next_item.opname not in ("LOAD_ATTR", "LOAD_METHOD") or next_item.argval != "clear"
    )


def is_empty_result(value: Any) -> bool:
    """Whether `value` is how a sum, a collection or an optimum starts."""
    if is_exact_array(value):
        return value.dtype.kind in "biufc" and not value.any()
    if type(value) in (list, dict) and value:
        return all(
            type(part) in (int, float) and not part
            for part in (value.values() if type(value) is dict else value)
        )
    return value is None or (
        isinstance(value, int | float | list | dict | set) and (not value or value in (math.inf, -math.inf))
    )


@functools.cache
def select_result_names(
    search_type: type, method_names: tuple[str, ...], caller_names: frozenset[str]
) -> WatchedNames:
    """Return the names that tasks use, and that `report` or the caller reads after them."""
    code, task_functions = get_user_code(search_type), collect_task_functions(search_type, method_names)
    reader_names = list_names(code.collect_functions(["report"]) - task_functions) | caller_names
    names = reader_names & list_names(task_functions)
    return make_watched_names(names, code, task_functions, task_functions)


def watch_results(search: Any, method_names: tuple[str, ...], caller_names: frozenset[str]) -> ChangeWatch:
    """Watch those of the result names whose values are empty, and none of the other data of the search."""
    search_type: Any = type(search)
    watched = select_result_names(search_type, method_names, caller_names)
    names = {name for (_, name), value in list_variables(search, watched).items() if is_empty_result(value)}
    return ChangeWatch(search, watched._replace(names=names, path_names=names))


def describe_lost_result(change: Change) -> str:
    return (
        f"the tasks change `{change.name}`, which `report` or the caller reads afterwards. Each worker "
        "has its own copy of the search and of the global variables, so that change would be lost. "
        "Collect results with `context.add`, or return them from `visit`. If no result depends on it, "
        "pass compare_with_caller=False"
    )
