"""Refuses a job whose caller has changed a library, as by `mpmath.mp.dps = 50`.

Libraries hold caches and facts of their process, so their state can neither be sent nor compared as a whole.
The comparison covers the modules and the members that the user's source code names.
"""

import contextlib
import hashlib
import inspect
import pickle
import re
import sys
import types
from collections.abc import Collection, Container, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from ._reduction import SCALAR_TYPES, get_namespace
from ._values import is_numpy_instance
from ._variables import is_process_state, make_refusal

MAX_DEPTH = 3
MAX_DECIMAL_BIT_COUNT = 14_000  # `repr` refuses more than 4,300 digits.
BACKEND_PARAMETERS = ("backend", "backend_fallback", "interactive")  # They describe the process.


class LibraryState(NamedTuple):
    identifiers: set[str]
    settings: dict[str, dict[str, str]]  # By the name of the module, and by the full name.
    plot_parameters: bytes = b""  # The pickled `rcParams` of Matplotlib, which the nodes adopt.


def read_user_source(source_paths: Iterable[str]) -> str:
    """Cover those files, the script, the cells of a notebook, and the names of code that has no file."""
    main_members = get_namespace(sys.modules["__main__"])
    paths = [Path(path) for path in (*source_paths, main_members.get("__file__")) if path]
    texts = [path.read_text(errors="replace") for path in paths if path.is_file()]
    texts += main_members.get("_ih", [])
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        texts += frame.f_code.co_names if frame.f_globals.get("__name__") == "__main__" else ()
    return " ".join(texts)


def seeds_random(source: str) -> bool:
    """Whether it calls `seed` of the standard module, whose state does not show that."""
    return re.search(r"(?<![.\w])random[. ]seed\b|from random import [\w, (]*\bseed\b", source) is not None


def reseeds_numpy(source: str) -> bool:
    """Whether it calls `numpy.random.seed`, and only without a seed. The state does not show that."""
    arguments = re.findall(r"\.random\.(?:seed|set_state)\(\s*(?:None\s*)?(.?)", source)
    return set(arguments) == {")"}


def describe_code(value: Any) -> str:
    """Return an empty string unless `value` is a function or a class."""
    if type(value) in (staticmethod, classmethod, property):
        return describe_code(value.fget if type(value) is property else value.__func__)
    if issubclass(type(value), types.FunctionType):
        # Not the name of its code, which NetworkX replaces at the first call.
        return f"function {value.__qualname__} of {value.__globals__.get('__name__')}"
    if issubclass(type(value), type):
        return f"class {value.__module__}.{value.__qualname__}"
    return f"{type(value).__name__} {getattr(value, '__name__', 'object')}" if callable(value) else ""


def list_code(name: str, value: Any, identifiers: Collection[str]) -> Iterator[tuple[str, str]]:
    members = dict(vars(value)) if issubclass(type(value), type) else {}
    codes = {name: value} | {f"{name}.{key}": item for key, item in members.items() if key in identifiers}
    return ((key, text) for key, item in codes.items() if (text := describe_code(item)))


def list_data(name: str, value: Any, depth: int = 0) -> Iterator[tuple[str, str]]:
    if type(value) is int and value.bit_length() > MAX_DECIMAL_BIT_COUNT:
        yield name, hex(value)
    elif type(value) in SCALAR_TYPES or is_numpy_instance(value, "generic"):
        yield name, repr(value)
    elif is_numpy_instance(value, "ndarray") and not value.dtype.hasobject:
        contents = sys.modules["numpy"].asarray(value).tobytes()  # That of `numpy.ma.masked` raises.
        yield name, f"an array with the hash {hashlib.sha256(contents).hexdigest()[:16]}"
    elif depth < MAX_DEPTH:
        if issubclass(type(value), (dict, list, tuple, set)):
            yield name, f"a {type(value).__name__} of length {len(value)}"
        for key, element in list_elements(value) + (list_fields(value) if depth == 0 else []):
            if type(key) in (str, int):
                yield from list_data(f"{name}.{key}", element, depth + 1)


def list_elements(value: Any) -> list[tuple[Any, Any]]:
    if issubclass(type(value), dict):
        return list(dict.items(value))
    return list(enumerate(value)) if type(value) in (list, tuple) else []


def list_fields(value: Any) -> list[tuple[Any, Any]]:
    """Of the private fields, list only numbers and strings, since the others are often caches."""
    if type(value).__dictoffset__ == 0 or issubclass(type(value), (types.ModuleType, types.FunctionType)):
        return []
    return [
        (key, field)
        for key, field in {**vars(type(value)), **getattr(value, "__dict__", {})}.items()
        if key[:2] != "__" and not callable(field) and (key[:1] != "_" or type(field) in (int, float, str))
    ]


def describe_library(module_name: str, identifiers: Collection[str]) -> dict[str, str]:
    module, settings = sys.modules[module_name], dict[str, str]()
    is_standard = module_name.partition(".")[0] in sys.stdlib_module_names  # Its data describes the process.
    for key, value in dict(get_namespace(module)).items():
        name = f"{module_name}.{key}"
        # A setter may have assigned such a number.
        is_private_number = not is_standard and key[:1] == "_" and type(value) in (int, float)
        if not key.startswith("__") and (key in identifiers or is_private_number):
            settings.update(list_code(name, value, identifiers))
            settings.update(() if is_standard and type(value) not in (int, float) else list_data(name, value))
    if module_name == "decimal":
        for key in ("prec", "rounding"):
            settings[f"decimal.getcontext.{key}"] = repr(getattr(module.getcontext(), key))
    return settings


def dump_plot_parameters(process_state: Collection[str]) -> bytes:
    with contextlib.suppress(Exception):  # Then the nodes compare them, like any other setting.
        return pickle.dumps(
            {
                key: value
                for key, value in dict.items(sys.modules["matplotlib"].rcParams)
                if key not in BACKEND_PARAMETERS
                if not is_process_state(f"matplotlib.rcParams.{key}", process_state)
            }
        )
    return b""


def capture_library_state(
    source: str, own_names: Container[str], process_state: Collection[str]
) -> LibraryState:
    identifiers = set(re.findall(r"\w+", source))
    is_sent = {"matplotlib", "rcParams"} <= identifiers and "matplotlib" not in own_names
    state = LibraryState(identifiers, {}, dump_plot_parameters(process_state) if is_sent else b"")
    backend_suffixes = tuple(f".rcParams.{name}" for name in BACKEND_PARAMETERS)
    for module_name, module in sys.modules.copy().items():
        parts = module_name.split(".")
        is_library = module_name not in own_names and parts[0] not in ("__main__", __package__)
        if is_library and state.identifiers.issuperset(parts) and issubclass(type(module), types.ModuleType):
            settings = describe_library(module_name, state.identifiers).items()
            state.settings[module_name] = {
                name: text
                for name, text in settings
                if not is_process_state(name, process_state) and not name.endswith(backend_suffixes)
            }
    return state


def verify_libraries(state: LibraryState) -> None:
    """Compare the modules that are imported, and remove them from `state`."""
    if state.plot_parameters and "matplotlib" in state.settings.keys() & sys.modules.keys():
        with contextlib.suppress(Exception):
            dict.update(sys.modules["matplotlib"].rcParams, pickle.loads(state.plot_parameters))
    for module_name in state.settings.keys() & sys.modules.keys():
        expected_settings = state.settings.pop(module_name, {})  # A lazy module can call this again.
        settings = describe_library(module_name, state.identifiers)
        for name, expected_text in expected_settings.items():
            if settings.get(name, expected_text) != expected_text:
                raise make_refusal(
                    name,
                    f"the caller has {expected_text[:80]}, and the library has {settings[name][:80]} after "
                    "its import. Change it at the top level of a module of your own that the search imports",
                )
