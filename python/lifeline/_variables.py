"""Gives a node's copies of the caller's own modules the caller's state, as after `parameters.SCALE = 7`.

A variable is any member of such a module or of one of its classes, functions included. The node imports the
module, and then replaces each variable whose digest differs from the caller's, or refuses the job.
"""

import contextlib
import enum
import functools
import importlib
import sys
import types
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

from ._errors import InputError
from ._module_pickling import VariableCodec, index_library_objects, load_value
from ._reduction import get_namespace, set_attributes
from ._references import ObjectIndex, index_module_objects, index_objects, initial_objects
from ._shells import IMPLICIT_MEMBERS, assign_class_member, list_member_attributes, list_registered_classes
from ._unavailable import make_unavailable_value

IMPLICIT_VARIABLES = {
    *vars(types.ModuleType("")),
    *("__annotations__", "__builtins__", "__cached__", "__file__", "__path__", "__warningregistry__"),
    *("__annotate__", "__conditional_annotations__"),
}
SLOT_TYPES = (types.MemberDescriptorType, types.GetSetDescriptorType)

# The name of the module, those of the enclosing classes, and that of the variable.
Path = tuple[str, ...]


class Variable(NamedTuple):
    digest: str  # Empty if the value cannot be compared.
    group_index: int = 0
    defect: str = ""  # Why a node cannot get the value.
    is_instrumented: bool = False  # pytest has rewritten it, so it does not identify the search.
    set_order_hash: int = 0


class ModuleState(NamedTuple):
    variables: dict[str, dict[Path, Variable]]  # By the name of the module.
    groups: list[bytes]  # Each is the pickled values of the variables that share objects, by path.
    process_state: list[str]


def is_process_state(name: str, process_state: Iterable[str]) -> bool:
    return any(f"{name}.".startswith(f"{prefix}.") for prefix in process_state)


def make_refusal(name: str, cause: str) -> InputError:
    return InputError(
        f"the nodes cannot get the caller's value of {name}: {cause}. If each process may use the value that "
        f"it makes itself, pass process_state=[{name!r}]"
    )


def list_members(owner: Any, path: Path) -> Iterator[tuple[Path, Any]]:
    is_class = len(path) > 1
    members = {**vars(owner), "__bases__": owner.__bases__} if is_class else dict(get_namespace(owner))
    if is_class and (registered_classes := list_registered_classes(owner)):
        yield (*path, "_abc_impl"), registered_classes
    for name, member in owner._member_map_.items() if isinstance(owner, enum.EnumType) else ():
        if member._name_ == name:
            yield from (((*path, name, key), value) for key, value in list_member_attributes(member).items())
    for name, value in members.items():
        if is_class:
            is_implicit = name in (*IMPLICIT_MEMBERS, "__abstractmethods__") or type(value) in SLOT_TYPES
        else:
            is_submodule = value is not None and value is sys.modules.get(f"{path[0]}.{name}")
            is_implicit = is_submodule or name in IMPLICIT_VARIABLES
        if is_implicit:
            continue
        yield (*path, name), value
        if issubclass(type(value), type):
            if (value.__module__, *value.__qualname__.split(".")) == (*path, name):
                yield from list_members(value, (*path, name))


def collect_variables(module_name: str, process_state: Collection[str]) -> dict[Path, Any]:
    members = list_members(sys.modules[module_name], (module_name,))
    return {path: value for path, value in members if not is_process_state(".".join(path), process_state)}


def collect_all_variables(module_names: Iterable[str], process_state: Collection[str]) -> dict[Path, Any]:
    return dict(item for name in module_names for item in collect_variables(name, process_state).items())


def index_own_objects(module_names: Collection[str], process_state: Collection[str]) -> ObjectIndex:
    if not module_names:
        return {}
    variables = collect_all_variables(module_names, process_state)
    return index_module_objects(variables, {"__main__", *module_names}, index_library_objects(module_names))


def group_variables(shared_ids: dict[Path, set[int]]) -> list[list[Path]]:
    """Return the connected components of the variables, which their shared objects link."""
    holders: dict[int, list[Path]] = {}
    for path, object_ids in shared_ids.items():
        for object_id in object_ids:
            holders.setdefault(object_id, []).append(path)
    groups, ungrouped_paths = [], dict.fromkeys(shared_ids, True)
    while ungrouped_paths:
        group = [ungrouped_paths.popitem()[0]]
        for path in group:
            for object_id in shared_ids[path]:
                group += [other for other in holders.pop(object_id, ()) if ungrouped_paths.pop(other, False)]
        groups.append(group)
    return groups


def capture_module_state(
    module_names: Collection[str], process_state: list[str], codec_class: type[VariableCodec] = VariableCodec
) -> ModuleState:
    codec = codec_class(module_names)
    values = collect_all_variables(module_names, process_state)
    variables, shared_ids = {}, {}
    for path, value in values.items():
        try:
            description = codec.describe_value(value)
        except Exception as error:
            variables[path] = Variable("", defect=f"it can be neither compared nor sent ({error})")
            continue
        defect = find_defect(path, value, description.has_handle)
        variables[path] = Variable(
            description.digest, 0, defect, is_instrumented(path, value), description.set_order_hash
        )
        if not defect:
            shared_ids[path] = description.shared_ids
    state = ModuleState({name: {} for name in module_names}, [], process_state)
    for group in group_variables(shared_ids):
        try:
            state.groups.append(codec.dump_value({path: values[path] for path in group}))
            fields: dict[str, Any] = {"group_index": len(state.groups) - 1}
        except Exception as error:
            fields = {"defect": f"it has changed since the import, and cannot be pickled ({error})"}
        variables.update({path: variables[path]._replace(**fields) for path in group})
    for path, variable in variables.items():
        state.variables[path[0]][path] = variable
    return state


def find_defect(path: Path, value: Any, has_handle: bool) -> str:
    if has_handle:
        return "it has changed since the import, and holds native code or a file"
    if type(value) is bool and path[-1].startswith("_") and not path[-1].endswith("__"):
        return (
            "it has changed since the import, and such a private flag may record that a native library is "
            "initialized. A setting needs a name without the underscore"
        )
    return ""


def is_instrumented(path: Path, value: Any) -> bool:
    is_function = issubclass(type(value), types.FunctionType)
    return path[-1].startswith("@py") or (is_function and "@pytest_ar" in value.__globals__)


def needs_replacement(own_variable: Variable, variable: Variable) -> bool:
    has_other_order = not variable.defect and variable.set_order_hash != own_variable.set_order_hash
    return not variable.digest or variable.digest != own_variable.digest or has_other_order


def find_owner(path: Path) -> Any:
    return functools.reduce(getattr, path[1:-1], importlib.import_module(path[0]))


class ModuleSynchronizer:
    """Applies a ModuleState to the modules of a node, as they are imported."""

    def __init__(self, state: ModuleState, codec_class: type[VariableCodec]) -> None:
        self.state, self.codec_class = state, codec_class
        self.imported_names: list[str] = []  # Their code has run.
        self.new_names: list[str] = []  # Those that are not synchronized. Loading a group can add more.
        self.loaded_groups: dict[int, dict[Path, Any]] = {}

    def add_module(self, name: str) -> None:
        self.imported_names.append(name)
        self.new_names.append(name)

    def describe_variables(self, module_names: Collection[str]) -> dict[Path, Variable]:
        if not module_names:
            return {}
        codec = self.codec_class(self.state.variables)
        variables = {}
        for path, value in collect_all_variables(module_names, self.state.process_state).items():
            variables[path] = Variable("")
            with contextlib.suppress(Exception):  # It then differs from any value that can be sent.
                description = codec.describe_value(value)
                variables[path] = Variable(description.digest, set_order_hash=description.set_order_hash)
        return variables

    @contextlib.contextmanager
    def synchronize_imports(self) -> Iterator[None]:
        """The caller's state includes what an import does to earlier modules, such as a registration."""
        earlier_names = list(self.imported_names)
        earlier_digests = {path: item.digest for path, item in self.describe_variables(earlier_names).items()}
        yield
        self.synchronize_new_modules()
        for path, own_variable in self.describe_variables(earlier_names).items():
            variable = self.state.variables[path[0]].get(path)
            if variable and own_variable.digest not in (earlier_digests.get(path), variable.digest):
                self.load_group(path, variable)
        self.synchronize_new_modules()
        library_objects = index_library_objects(self.state.variables)
        for name in self.imported_names[len(earlier_names):]:
            roots = collect_variables(name, self.state.process_state).items()
            objects = index_objects(sorted(roots), {"__main__", *self.state.variables}, library_objects)
            initial_objects.add_objects(objects.values())

    def synchronize_new_modules(self) -> None:
        while self.new_names:
            names, self.new_names = self.new_names, []
            own_variables = self.describe_variables(names)
            variables = {path: item for name in names for path, item in self.state.variables[name].items()}
            for path in sorted(own_variables.keys() - variables.keys(), key=len, reverse=True):
                has_owner = any((*path[:-1], name) in variables for name in ("__bases__", "_name_"))
                if (len(path) == 2 or has_owner) and path[-1] != "_abc_impl":
                    delattr(find_owner(path), path[-1])
            for path, variable in variables.items():
                if not variable.defect and variable.group_index in self.loaded_groups:
                    self.assign_variable(path, self.loaded_groups[variable.group_index][path])
                elif needs_replacement(own_variables.get(path, Variable("")), variable):
                    self.load_group(path, variable)

    def load_group(self, path: Path, variable: Variable) -> None:
        if variable.defect:
            refusal = make_refusal(".".join(path), variable.defect)
            if variable.digest or len(path) > 2:
                raise refusal
            # Most such variables are left over from the import, like a closed file, and no task uses them.
            own_value = get_namespace(find_owner(path)).get(path[-1])
            return self.assign_variable(path, make_unavailable_value(refusal, own_value))
        try:
            values = load_value(self.state.groups[variable.group_index])
        except Exception as error:
            raise make_refusal(".".join(path), f"it cannot be unpickled ({error!r})") from error
        self.loaded_groups[variable.group_index] = values
        for member_path, value in values.items():
            if member_path[0] in self.imported_names:
                self.assign_variable(member_path, value)

    def assign_variable(self, path: Path, value: Any) -> None:
        try:
            owner = find_owner(path)
            if isinstance(owner, type):
                assign_class_member(owner, path[-1], value)
            else:
                set_attributes(owner, [(path[-1], value)])
        except (AttributeError, TypeError) as error:
            raise make_refusal(".".join(path), f"it cannot be assigned ({error})") from error
