"""Describes an object by its types, attributes, contents and code, and by which of its parts are identical.

Processes that define an object in the same way get one description, whatever its addresses, padding, line
numbers and hash seed. So it serves as the digest of a search, and shows whether a transfer has changed one.
"""

import collections
import ctypes
import enum
import hashlib
import itertools
import marshal
import sys
import typing
from collections.abc import Container, Iterable, Mapping
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from ._library_caches import omit_caches
from ._reduction import (
    LRU_CACHE_TYPE,
    SCALAR_TYPE_SET,
    get_namespace,
    get_type_traits,
    is_exact_array,
    is_user_class,
    list_attributes,
    reduce_object,
    set_attributes,
    set_state_and_attributes,
    suspend_collection,
)
from ._sets import BASE_SET_TYPES
from ._shells import (
    find_module,
    is_shell,
    list_cell_contents,
    list_class_members,
    list_code_objects,
    list_function_attributes,
    list_member_attributes,
    list_used_globals,
)

MARSHAL_VERSION = 2  # Later ones encode which parts are identical.
MAX_FLAT_DEPTH = 4
MAX_TEXT_LENGTH = 40
SORT_KEY_DEPTH = 6
CODE_FIELDS = (
    *("co_code", "co_names", "co_varnames", "co_freevars", "co_flags", "co_exceptiontable"),
    *("co_argcount", "co_posonlyargcount", "co_kwonlyargcount"),
)
# The docstring of a dataclass has the addresses of its defaults.
IGNORED_MEMBERS = ("__doc__", "__firstlineno__")
POINTER_STATE_INDICES = {"cKDTree": 0}  # That part of the state has addresses, and follows from the rest.
DEFERRED_TEXT = b"deferred"
NUMBER_TYPES = frozenset((int, float, bool, type(None)))

# A format for the path of the part, given that of its holder; the argument of the format; and the part.
Part = tuple[str, Any, Any]


class Description(NamedTuple):
    """One entry for each part that is no scalar in a container of scalars, in breadth-first order."""

    texts: list[bytes]
    steps: list[tuple[int, str, Any]]  # The index of the holder's entry, and the start of a Part.
    exact_count: int  # The later entries describe the state of libraries, which a pickle may normalize.

    def compute_digest(self) -> str:
        return hashlib.sha256(marshal.dumps(self.texts, MARSHAL_VERSION)).hexdigest()

    def format_path(self, index: int) -> str:
        """Return an expression for the part, such as `search.sites[3].charge`."""
        steps = []
        while index >= 0:
            index, template, argument = self.steps[index]
            steps.append((template, argument))
        path = ""
        for template, argument in reversed(steps):
            path = template.format(path[-200:], argument)
        return path

    def find_difference(self, texts: list[bytes], is_exact_only: bool = False) -> str | None:
        """Return the path of the first part for which the other description has another text."""
        for index, (text, other_text) in enumerate(zip(self.texts, texts)):
            if is_exact_only and (index >= self.exact_count or DEFERRED_TEXT == text != other_text):
                break
            if text != other_text:
                return self.format_path(index)
        return None


def shorten_text(text: bytes) -> bytes:
    return text if len(text) <= MAX_TEXT_LENGTH else hashlib.sha256(text).digest()


def is_flat(elements: Iterable[Any], depth: int = MAX_FLAT_DEPTH) -> bool:
    """Whether all are scalars or tuples of those."""
    kinds = set(map(type, elements)) - SCALAR_TYPE_SET
    if kinds != {tuple} or depth == 0:
        return not kinds
    tuples = [element for element in elements if type(element) is tuple]
    return is_flat(list(itertools.chain.from_iterable(tuples)), depth - 1)


def encode_flat_value(value: Any) -> bytes:
    return marshal.dumps(value, MARSHAL_VERSION)


def encode_constant(value: Any) -> bytes:
    """Encode code without its file and line numbers, or one of its constants."""
    if isinstance(value, CodeType):
        fields = [getattr(value, name) for name in CODE_FIELDS]
        return hashlib.sha256(encode_flat_value([*fields, encode_constant(value.co_consts)])).digest()
    if isinstance(value, tuple | frozenset):
        parts = map(encode_constant, value)
        return encode_flat_value(tuple(parts) if isinstance(value, tuple) else sorted(parts))
    return encode_flat_value(value) if type(value) in SCALAR_TYPE_SET else repr(value).encode()


def hash_array(array: Any) -> bytes:
    """Hash the values of an array without objects, whatever its strides and padding."""
    numpy = sys.modules["numpy"]
    if array.dtype.names:
        contents = b"".join(hash_array(array[name]) for name in array.dtype.names)
    elif array.dtype.char in "gG":  # A long double has padding.
        contents = " ".join(map(numpy.format_float_scientific, [*array.real.flat, *array.imag.flat])).encode()
    else:
        native_array = numpy.ascontiguousarray(array, array.dtype.newbyteorder("="))
        contents = native_array.reshape(-1).view("u1") if native_array.nbytes else b""
    return hashlib.sha256(contents).digest()


def list_named_parts(attributes: Mapping[str, Any], template: str = "{}.{}") -> list[Part]:
    return [(template, name, value) for name, value in attributes.items()]


def list_elements(elements: Iterable[Any]) -> list[Part]:
    return [("{}[{}]", index, element) for index, element in enumerate(elements)]


def list_entries(entries: Iterable[tuple[Any, Any]]) -> list[Part]:
    parts: list[Part] = []
    for index, (key, value) in enumerate(entries):
        is_printable = type(key) is str or (type(key) is int and key.bit_length() < 64)
        parts.append(("list({})[{}]", index, key))
        parts.append(("{}[{!r}]", key, value) if is_printable else ("list({}.values())[{}]", index, value))
    return parts


def count_lost_keys(container: Any) -> int:
    """A key is lost if its hash has changed since its insertion."""
    return sum(key not in container for key in container)


def list_unsent_attributes(value: Any) -> dict[str, Any]:
    """Return the public data that the user's own pickle methods do not mention, and may have forgotten."""
    traits = get_type_traits(type(value))
    methods = [method for method in traits.user_reducers if isinstance(method, FunctionType)]
    mentions = {
        text
        for method in methods
        for code in list_code_objects(method.__code__)
        for constant in (*code.co_names, *code.co_consts)
        for text in (constant if isinstance(constant, tuple | frozenset) else [constant])
        if isinstance(text, str)
    } | traits.cached_names
    return {
        name: part
        for name, part in sorted(list_attributes(value).items() if methods else ())
        if not name.startswith("_") and name not in mentions
        if is_flat([part]) or is_exact_array(part) or (type(part) is list and is_flat(part))
    }


class Describer:
    """Describes one object. A subclass can describe some of its parts otherwise."""

    describes_all_attributes = True  # reduce_value() omits none of a plain instance.
    omits_library_caches = False

    def __init__(
        self,
        names: Mapping[int, Any] | None = None,
        external_ids: Container[int] = (),
        unlinked_function_ids: Container[int] = (),
    ) -> None:
        """`names` has, by id, the objects for which a flat value stands.

        Those of `external_ids` are in imported modules. A function of `unlinked_function_ids` gets a copy of
        its module's variables on a node, as those of the script do.
        """
        self.names = names or {}
        self.external_ids, self.unlinked_function_ids = external_ids, unlinked_function_ids
        self.texts: list[bytes] = []
        self.steps: list[tuple[int, str, Any]] = []
        self.objects: dict[int, tuple[int, Any]] = {}  # Each visited one with its entry's index, by id.
        self.queue: collections.deque[tuple[int, list[Part]]] = collections.deque()
        # The elements of a set follow, since most have an index by then, by which they can be sorted.
        self.sets: collections.deque[tuple[int, Any]] = collections.deque()
        self.deferred_parts: list[tuple[int, list[Part]]] | None = []
        self.plain_types: set[type] = set()  # Their instances consist of their attributes.
        self.script_path = get_namespace(sys.modules["__main__"]).get("__file__")

    @suspend_collection()
    def describe_value(self, value: Any, name: str) -> Description:
        self.queue.append((-1, [("{1}", name, value)]))
        self.process_queues()
        exact_count = len(self.texts)
        self.queue.extend(self.deferred_parts or ())
        self.deferred_parts = None
        self.process_queues()
        return Description(self.texts, self.steps, exact_count)

    def process_queues(self) -> None:
        while self.queue or self.sets:
            if not self.queue:
                index, elements = self.sets.popleft()
                sort_keys: dict[tuple[int, int], tuple[bytes, Any]] = {}
                elements = sorted(elements, key=lambda part: self.compute_sort_key(part, sort_keys))
                self.queue.append((index, [("an element of {}", None, element) for element in elements]))
            holder_index, parts = self.queue.popleft()
            for template, argument, part in parts:
                if type(part) in NUMBER_TYPES:  # Most parts are, and visit_part() gives them the same text.
                    text = marshal.dumps(part, MARSHAL_VERSION)
                else:
                    text = self.visit_part(part, len(self.texts))
                self.texts.append(text if len(text) <= MAX_TEXT_LENGTH else shorten_text(text))
                self.steps.append((holder_index, template, argument))

    def visit_part(self, value: Any, index: int) -> bytes:
        if (text := self.describe_leaf(value)) is not None:
            return text
        if self.deferred_parts is not None and self.is_deferred(value):
            self.deferred_parts.append((index, [("{}", None, value)]))
            return DEFERRED_TEXT
        if id(value) in self.objects:
            return b"@%d" % self.objects[id(value)][0]
        if type(value) is not MethodType:
            self.objects[id(value)] = index, value
        text, parts = self.split_value(value)
        if parts and type(value) in BASE_SET_TYPES:
            self.sets.append((index, value))
        elif parts:
            self.queue.append((index, parts))
        return text

    def is_deferred(self, value: Any) -> bool:
        is_definition = issubclass(type(value), type | enum.Enum)
        return id(value) in self.external_ids or not (
            is_definition or get_type_traits(type(value)).has_exact_reduction
        )

    def compute_sort_key(self, value: Any, keys: dict[Any, Any], depth: int = SORT_KEY_DEPTH) -> bytes:
        if (text := self.describe_leaf(value)) is not None:
            return text
        if id(value) in self.objects:
            return b"@%d" % self.objects[id(value)][0]
        if (id(value), depth) not in keys:
            text, parts = self.split_value(value)
            is_entered = depth > 0 and not issubclass(type(value), type)
            texts = [self.compute_sort_key(part[2], keys, depth - 1) for part in parts if is_entered]
            texts = sorted(texts) if type(value) in BASE_SET_TYPES else texts
            keys[id(value), depth] = shorten_text(encode_flat_value([text, *texts])), value
        key: bytes = keys[id(value), depth][0]
        return key

    def is_named_definition(self, definition: Any) -> bool:
        return not is_shell(definition)

    def describe_leaf(self, value: Any) -> bytes | None:
        """Return the text of a value whose identity does not matter, or None."""
        kind = type(value)
        if kind in SCALAR_TYPE_SET:
            return b"the script" if kind is str and value == self.script_path else encode_flat_value(value)
        if id(value) in self.names:
            return b"&" + encode_flat_value(self.names[id(value)])
        if kind is tuple:
            return encode_flat_value(value) if is_flat(value) else None
        if kind is FunctionType or issubclass(kind, type):
            name = f"{value.__module__}.{value.__qualname__}"
            return name.encode() if self.is_named_definition(value) else None
        if kind is CodeType:
            return encode_constant(value)
        if kind is BuiltinFunctionType and isinstance(value.__self__, ModuleType | type | None):
            return f"{value.__module__}.{value.__qualname__}".encode()
        if issubclass(kind, ModuleType) and sys.modules.get(get_namespace(value).get("__name__", "")):
            return f"module {get_namespace(value)['__name__']}".encode()
        if kind is typing.TypeVar:
            return repr(value).encode()
        if kind.__module__.startswith("numpy"):
            numpy = sys.modules["numpy"]
            if issubclass(kind, numpy.dtype):
                return repr(value).encode()
            if issubclass(kind, numpy.generic) and not value.dtype.hasobject:
                return repr(value.dtype).encode() + hash_array(numpy.asarray(value))
        return None

    def split_value(self, value: Any) -> tuple[bytes, list[Part]]:
        """Return the text of `value` itself, and its parts."""
        kind = type(value)
        if kind in self.plain_types:
            attributes = list_attributes(value)
            parts = [*list_named_parts(attributes), ("type({})", None, kind)]
            return encode_flat_value([b"object 0", len(parts), *map(str, attributes)]), parts
        if kind in (list, tuple):
            if is_flat(value):
                return encode_flat_value(value), []
            return f"{kind.__name__} {len(value)}".encode(), list_elements(value)
        if kind is dict:
            if is_flat(value) and is_flat(value.values()):
                return encode_flat_value(value), []
            return b"dict %d %d" % (len(value), count_lost_keys(value)), list_entries(value.items())
        if kind in BASE_SET_TYPES:
            name = BASE_SET_TYPES[kind].__name__
            if is_flat(value):
                return encode_flat_value([name, *sorted(map(encode_flat_value, value))]), []
            return f"{name} {len(value)} {count_lost_keys(value)}".encode(), list_elements(value)
        if is_exact_array(value):
            dtype = value.dtype if value.dtype.hasobject else value.dtype.newbyteorder("=")
            text = f"array {value.shape} {dtype!r}".encode()
            if value.dtype.hasobject:
                return text, [("{}.ravel()", None, value.ravel().tolist())]
            return text + hash_array(value), []
        text, parts = self.split_object(value)
        traits = get_type_traits(kind) if text == b"object 0" and self.describes_all_attributes else None
        if traits and traits.is_user_class and traits.is_plain and traits.base is object:
            self.plain_types.add(kind)
        names = [str(argument) for template, argument, _ in parts if template.endswith((".{}", "{1}"))]
        return encode_flat_value([text, len(parts), *names]), parts

    def split_object(self, value: Any) -> tuple[bytes, list[Part]]:
        kind = type(value)
        if kind is FunctionType:
            return self.split_function(value)
        if kind is CellType:
            return b"cell", list_named_parts(list_cell_contents(value))
        if issubclass(kind, type):
            members = {
                name: part for name, part in list_class_members(value).items() if name not in IGNORED_MEMBERS
            }
            names = sorted(members, key=lambda name: name if name.startswith("_") else "")
            members = {"__class__": kind, "__bases__": value.__bases__} | {
                name: members[name] for name in names
            }
            template = value.__qualname__.replace("{", "{{").replace("}", "}}") + ".{1}"
            return f"class {value.__module__}.{value.__qualname__}".encode(), list_named_parts(
                members, template
            )
        if issubclass(kind, enum.Enum):
            attributes = list_member_attributes(value) if is_shell(value) else {"_value_": value._value_}
            return b"member", list_named_parts({"__class__": kind, **dict(sorted(attributes.items()))})
        if callable(value) and kind is not LRU_CACHE_TYPE and not get_type_traits(kind).has_exact_reduction:
            attributes = list_attributes(value)
            if "__wrapped__" in attributes and not is_user_class(kind):
                return b"wrapper", list_wrapper_parts(kind, attributes)
        try:
            return split_reduction(value, self.reduce_value(value), self.omits_library_caches)
        except Exception as error:
            return self.describe_opaque_value(value, error), []

    def split_function(self, function: Any) -> tuple[bytes, list[Part]]:
        members = {"__code__": function.__code__, "__closure__": function.__closure__}
        parts = list_named_parts(members | dict(sorted(list_function_attributes(function).items())))
        module = find_module(function)
        if module in (None, sys.modules["__main__"]) or id(function) in self.unlinked_function_ids:
            parts += list_named_parts(list_used_globals(function), "{1}")
        return f"function {function.__qualname__} {function.__globals__.get('__name__')}".encode(), parts

    def reduce_value(self, value: Any) -> Any:
        if isinstance(value, ctypes.CDLL):
            raise TypeError("its state is an address, and the functions that have been called")
        return reduce_object(value, 4)

    def describe_opaque_value(self, value: Any, _error: Exception) -> bytes:
        """No pickle can contain `value`."""
        return f"opaque {type(value).__qualname__}".encode()


def list_wrapper_parts(kind: type, attributes: dict[str, Any]) -> list[Part]:
    """A compiler such as Numba has random ids and caches. Its function and its options determine it."""
    options = {
        name: part
        for name, part in sorted(attributes.items())
        if not name.startswith("_")
        if type(part) in (bool, int, float, str) or (type(part) is dict and is_flat(part.values()))
    }
    return list_named_parts({"__class__": kind, "__wrapped__": attributes["__wrapped__"], **options})


def split_reduction(value: Any, reduction: Any, omits_library_caches: bool) -> tuple[bytes, list[Part]]:
    kind = type(value)
    if isinstance(reduction, str):
        return f"variable {reduction}".encode(), [("type({})", None, kind)]
    function, arguments, state, elements, entries, setter = reduction
    state = omit_caches(value, state) if omits_library_caches else state
    attributes = list_unsent_attributes(value)
    if setter is set_attributes:
        attributes, arguments, state = list_attributes(value), arguments[:3], None
    elif setter is set_state_and_attributes:
        state, attributes = state[0], dict(sorted(state[2]))
    if getattr(kind.__reduce__, "__objclass__", None) in (set, frozenset) and function is kind:
        arguments = tuple(map(frozenset, arguments))  # The order of the list depends on the hash seed.
    for owner in kind.__mro__:
        if owner.__name__ in POINTER_STATE_INDICES and type(state) is tuple:
            state = tuple(
                part for index, part in enumerate(state) if index != POINTER_STATE_INDICES[owner.__name__]
            )
    parts = list_named_parts(attributes) + [("type({})", None, kind)]
    if setter is not set_attributes or arguments[2]:
        is_base_constructor = getattr(function, "__module__", None) == "copyreg"
        parts += [("{}", None, part) for part in (*([] if is_base_constructor else [function]), *arguments)]
    parts += [] if state is None else [("{}.__getstate__()", None, state)]
    parts += [] if elements is None else [("{}", None, list(elements))]
    parts += list_entries(entries or ())
    lost_key_count = count_lost_keys(value) if isinstance(value, dict | set | frozenset) else 0
    return b"object %d" % lost_key_count, parts
