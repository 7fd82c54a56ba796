"""Pickles values whose classes a node cannot import, as those of a script or a notebook."""

import functools
import importlib
import io
import pickle
import sys
import types
from collections.abc import Callable, Iterable
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

from . import _native
from ._description import Describer, Description, is_flat
from ._reduction import (
    call_without_depth_limit,
    get_module_member,
    get_namespace,
    is_exact_array,
    is_user_module,
    reduce_object,
    suspend_collection,
)
from ._references import SEARCH_ROOT, ObjectIndex, Reference, initial_objects, make_resolver
from ._sets import BASE_SET_TYPES, SetProxies, SetProxy
from ._shells import (
    NAMESPACE_VARIABLES,
    Assignment,
    Call,
    assign_class_member,
    complete_class_ids,
    find_module,
    ignore_arguments,
    is_shell,
    make_namespace,
    reduce_function,
    reduce_shell,
)

DefinitionName = tuple[str, str]  # The module, and the qualified name with a suffix if that is ambiguous.

# The classes and functions that came with the search.
definitions: dict[DefinitionName, Any] = {}
definition_names: dict[int, tuple[DefinitionName, Any]] = {}  # By id.

INTERPRETER_TYPE_NAMES = {
    id(kind): name
    for name, kind in vars(types).items()
    if type(kind) is type and kind.__module__ == "builtins"
}
NULL_FILE: Any = SimpleNamespace(write=ignore_arguments)


def get_definition_name(definition: Any) -> DefinitionName:
    entry = definition_names.get(id(definition))
    return entry[0] if entry else (definition.__module__, definition.__qualname__)


def list_module_classes(name: DefinitionName) -> list[type]:
    """Return the classes with `name` that the variables of the user's modules hold, under any name."""
    classes = {
        id(value): value
        for module_name, module in list(sys.modules.items())
        if module_name != "__main__" and isinstance(module, ModuleType) and is_user_module(module_name)
        for value in list(get_namespace(module).values())
        if issubclass(type(value), type) and (value.__module__, value.__qualname__) == name
    }
    return list(classes.values())


def find_definition(module_name: str, qualified_name: str) -> Any:
    if (module_name, qualified_name) in definitions:
        return definitions[module_name, qualified_name]
    module = importlib.import_module(module_name)
    try:
        return functools.reduce(getattr, qualified_name.split("."), module)
    except AttributeError:  # As for `INDEX = namedtuple("Index", ...)`.
        if len(classes := list_module_classes((module_name, qualified_name))) != 1:
            raise
        return classes[0]


def add_definitions(named_definitions: dict[DefinitionName, Any]) -> None:
    definitions.update(named_definitions)
    definition_names.update({id(value): (name, value) for name, value in named_definitions.items()})


def is_hidden(definition: Any) -> bool:
    """Whether its module has nothing or another object under its name."""
    owner: Any = sys.modules.get(str(definition.__module__))
    for name in definition.__qualname__.split("."):
        owner = getattr(owner, name, None)
    return owner is not definition


def name_definitions(values: Iterable[Any]) -> dict[DefinitionName, Any]:
    """Of those with one name, such as lambdas, the one that the module has under that name keeps it."""
    named_definitions, name_counts = {}, dict[DefinitionName, int]()
    for value in sorted({id(value): value for value in values}.values(), key=is_hidden):
        module_name, name = key = str(value.__module__), value.__qualname__
        name_counts[key] = count = name_counts.get(key, 0) + 1
        named_definitions[module_name, name if count == 1 else f"{name}#{count}"] = value
    return named_definitions


def get_script_namespace(variables: tuple[tuple[str, Any], ...]) -> dict[str, Any]:
    namespace = get_namespace(sys.modules["__main__"])
    namespace.update(make_namespace(variables))
    return namespace


class Pickler(pickle.Pickler):
    """A shell is followed by its members, unless dump_in_stages() has put both at the start."""

    memo: Any

    def __init__(self, file: Any) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self.shells: dict[int, Any] = {}  # By id.
        self.staged_assignments: list[Assignment] | None = None
        self.staged_ids: set[int] = set()
        self.namespaces: dict[int, tuple[Call, dict[str, Any]]] = {}  # By the id of the globals.
        self.unlinked_function_ids: set[int] = set()  # Those that get a copy of their globals.
        self.imported_names: dict[str, None] = {}  # The user's modules that the pickle needs.
        self.instance_class_ids: set[int] = set()

    def is_sent_by_value(self, value: Any) -> bool:
        return is_shell(value)

    def is_linked(self, module: ModuleType) -> bool:
        """Whether a function of `module` that is sent by value uses the receiver's module as its globals."""
        return not is_user_module(module.__name__)

    def make_namespace_call(self, _module: Any, variables: tuple[tuple[str, Any], ...]) -> Call:
        return Call(make_namespace, variables)

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is Call or kind is SetProxy:
            return NotImplemented
        if self.is_sent_by_value(value):
            return self.reduce_by_value(value)
        if id(value) in INTERPRETER_TYPE_NAMES:
            return get_module_member, ("types", INTERPRETER_TYPE_NAMES[id(value)])
        if kind is FunctionType or issubclass(kind, type):
            self.imported_names[value.__module__] = None
            return NotImplemented
        if issubclass(kind, ModuleType):
            self.imported_names[get_namespace(value).get("__name__", "")] = None
        self.instance_class_ids.add(id(kind))
        return self.reduce_instance(value)

    def reduce_instance(self, value: Any) -> Any:
        return reduce_object(value, pickle.HIGHEST_PROTOCOL)

    def reduce_by_value(self, value: Any) -> Any:
        is_new = id(value) not in self.shells
        self.shells[id(value)] = value
        is_function = type(value) is FunctionType
        reduction, assignments = self.reduce_function(value) if is_function else reduce_shell(value)
        if self.staged_assignments is not None:
            self.staged_assignments += assignments if is_new else ()
        elif id(value) not in self.staged_ids:
            return *reduction, tuple(Call(*item) for item in assignments), None, None, ignore_arguments
        return reduction

    def reduce_function(self, function: Any) -> tuple[Any, list[Assignment]]:
        module, namespace = find_module(function), function.__globals__
        is_linked = module is not None and self.is_linked(module)
        if id(namespace) not in self.namespaces:
            variables = tuple((name, namespace[name]) for name in NAMESPACE_VARIABLES if name in namespace)
            call = Call(get_namespace, module) if is_linked else self.make_namespace_call(module, variables)
            self.namespaces[id(namespace)] = call, namespace
        if not is_linked:
            self.unlinked_function_ids.add(id(function))
        return reduce_function(function, self.namespaces[id(namespace)][0], not is_linked)


def is_code_or_plain_data(assignment: Assignment) -> bool:
    value = assignment.value
    is_descriptor = hasattr(type(value), "__get__") and type(value).__module__ in sys.stdlib_module_names
    return (
        is_flat([value])
        or (is_exact_array(value) and not value.dtype.hasobject)
        or issubclass(type(value), (type, FunctionType, ModuleType))
        or (is_descriptor and assignment.setter is assign_class_member)
    )


def sort_assignments(scanner: Pickler, make_pickler: Callable[[Any], Pickler]) -> list[Assignment]:
    """Put code first, and the data with instances of that code last. Variables keep the script's order."""
    shell_ids = set(scanner.shells)
    variable_indices = {
        (id(call), name): index
        for call, namespace in scanner.namespaces.values()
        for index, name in enumerate(namespace)
    }

    def rank_assignment(assignment: Assignment) -> tuple[int, int, int]:
        if is_code_or_plain_data(assignment):
            return 0, 0, 0
        pickler = make_pickler(NULL_FILE)
        if not shell_ids.isdisjoint(scanner.instance_class_ids):
            pickler.staged_assignments = []
            pickler.dump(assignment.value)
        class_count = len(shell_ids & pickler.instance_class_ids)
        return (
            2 if class_count else 1,
            variable_indices.get((id(assignment.target), assignment.name), -1),
            class_count,
        )

    assignments = {
        (id(item.target), item.name or id(item)): item for item in scanner.staged_assignments or ()
    }
    return sorted(assignments.values(), key=rank_assignment)


def dump_in_stages(value: Any, make_pickler: Callable[[Any], Pickler], file: Any) -> Pickler:
    """Write the imports, all shells, their members, and then `value`, as a tuple that ends with `value`."""
    scanner = make_pickler(NULL_FILE)
    scanner.staged_assignments = []
    scanner.dump(value)
    for assignment in scanner.staged_assignments:  # It grows.
        scanner.dump(assignment.value)
    pickler = make_pickler(file)
    pickler.staged_ids, pickler.namespaces = set(scanner.shells), scanner.namespaces
    module_names = [name for name in scanner.imported_names if name in sys.modules and is_user_module(name)]
    imports = [Call(importlib.import_module, name) for name in module_names]
    calls = [Call(*assignment) for assignment in sort_assignments(scanner, make_pickler)]
    pickler.dump((*imports, *scanner.shells.values(), *calls, value))
    return pickler


def reduce_unseeded_generators(seeds_random: bool) -> dict[int, Any]:
    """Return reductions by id. After `from random import random`, copies would repeat the same numbers."""
    names = [] if seeds_random else [("random", "_inst")]
    if "numpy.random" in sys.modules and sys.modules["numpy.random"].mtrand._rand._bit_generator._seed_seq:
        names.append(("numpy.random.mtrand", "_rand"))
    return {id(get_module_member(*name)): (get_module_member, name, None, None, None, None) for name in names}


class SearchDescriber(Describer):
    omits_library_caches = True
    generator_reductions: dict[int, Any]

    def reduce_value(self, value: Any) -> Any:
        return self.generator_reductions.get(id(value)) or super().reduce_value(value)


class SearchPickler(Pickler):
    def __init__(self, file: Any, module_objects: ObjectIndex, generator_reductions: dict[int, Any]) -> None:
        super().__init__(file)
        self.generator_reductions = generator_reductions
        imported_names, set_proxies = self.imported_names, SetProxies()

        def find_persistent_id(value: Any) -> Any:  # As a method, it would keep the memo alive in a cycle.
            if entry := module_objects.get(id(value)):
                imported_names[entry[0][0][0]] = None
                return entry[0]
            return set_proxies.find_proxy(value)

        setattr(self, "persistent_id", _native.make_persistent_id_filter(find_persistent_id, module_objects))

    def reduce_instance(self, value: Any) -> Any:
        return self.generator_reductions.get(id(value)) or super().reduce_instance(value)

    def make_namespace_call(self, module: Any, variables: tuple[tuple[str, Any], ...]) -> Call:
        return Call(get_script_namespace if module is sys.modules["__main__"] else make_namespace, variables)


class PickledSearch(NamedTuple):
    data: bytes  # The input of load_search().
    description: Description
    definitions: list[Any]  # The classes and functions that it contains.
    objects: list[tuple[Reference, Any]]  # All that it contains, with the references that nodes give them.


@suspend_collection()
def dump_search(search: object, module_objects: ObjectIndex, seeds_random: bool) -> PickledSearch:
    reductions = reduce_unseeded_generators(seeds_random)

    def dump_once() -> PickledSearch:
        file = io.BytesIO()
        pickler = dump_in_stages(search, lambda file: SearchPickler(file, module_objects, reductions), file)
        describer = SearchDescriber(None, module_objects, pickler.unlinked_function_ids)
        describer.generator_reductions = reductions
        description = describer.describe_value(search, "search")
        # The order of the description is the same in each run of a script, and so are the names.
        shells = [part for _, part in describer.objects.values() if id(part) in pickler.shells]
        named_definitions = name_definitions(
            shell
            for shell in (*shells, *pickler.shells.values())
            if issubclass(type(shell), (type, FunctionType))
        )
        script_variables = [
            (name, value)
            for name, value in get_namespace(sys.modules["__main__"]).items()
            if id(value) in pickler.shells and getattr(value, "__qualname__", None) == name
        ]
        objects = name_objects(pickler.memo.copy().values())
        pickler.dump((named_definitions, script_variables))  # The memo has all of these.
        add_definitions(named_definitions)
        return PickledSearch(file.getvalue(), description, list(named_definitions.values()), objects)

    pickled_search: PickledSearch = call_without_depth_limit(dump_once)
    return pickled_search


def name_objects(memo_entries: Iterable[tuple[int, Any]]) -> list[tuple[Reference, Any]]:
    """Every process that loads one pickle has the same memo."""
    return [
        ((SEARCH_ROOT, (index,)), part.value if type(part) is SetProxy else part)
        for index, part in memo_entries
        if type(part) not in (str, bytes, tuple, Call)
    ]


class SearchUnpickler(pickle.Unpickler):
    memo: Any

    def __init__(self, pickled_search: bytes) -> None:
        super().__init__(io.BytesIO(pickled_search))
        self.resolve_reference = make_resolver()
        self.module_object_ids: set[int] = set()

    def persistent_load(self, value: Any) -> Any:
        if type(value) not in BASE_SET_TYPES:
            value = self.resolve_reference(value)
            self.module_object_ids.add(id(value))
        return value

    def add_search_objects(self) -> None:
        initial_objects.add_search_objects(name_objects(self.memo.copy().items()))


@suspend_collection()
def load_search(pickled_search: bytes) -> tuple[Any, set[int]]:
    """Return the search, and the ids of its objects of modules. `__main__` gets the script's part."""
    sys.modules[f"{__package__}._node_main"] = sys.modules["__main__"]  # Its code is still running.
    sys.modules["__main__"] = script = ModuleType("__main__")
    unpickler = SearchUnpickler(pickled_search)
    search = unpickler.load()[-1]
    unpickler.add_search_objects()
    named_definitions, script_variables = unpickler.load()
    add_definitions(named_definitions)
    complete_class_ids.update(map(id, named_definitions.values()))
    vars(script).update(script_variables)  # `pickle` finds a class by its name.
    return search, unpickler.module_object_ids
