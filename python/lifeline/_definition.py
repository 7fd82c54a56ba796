"""The problem of a Python job: a line of JSON that describes the code, and then pickles."""

import functools
import hashlib
import json
import linecache
import os
import pickle
import sys
import types
from typing import Any, NamedTuple, TypedDict

from ._libraries import capture_library_state
from ._pickling import compute_digest, dump_search, get_pickler_class
from ._references import Reference
from ._variables import capture_module_state, index_own_objects, is_own_module

STANDARD_DIRECTORY = os.path.dirname(linecache.__file__) + "/"


class Header(TypedDict):
    kind: str
    digest: str  # Of the search, with the code that is pickled by value.
    path: list[str]  # The caller's `sys.path`.
    modules: dict[str, tuple[str, str]]  # The file and its hash, by the name of the module.
    variables: dict[str, dict[str, str]]  # The digests, by the name of the module and by the full name.
    libraries: dict[str, str]  # The digest of each compared member of a library, by its full name.
    cells: dict[str, list[str]]  # The lines of a notebook's cells, for tracebacks.


class Definition(NamedTuple):
    header: Header
    data: bytes  # With the header.
    objects: list[tuple[Reference, Any]]  # Those of the search and of the caller's own modules.


@functools.cache
def hash_file_version(path: str, _size: int, _modification_time_ns: int) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha1").hexdigest()


def hash_file(path: str) -> str:
    status = os.stat(path)
    return hash_file_version(path, status.st_size, status.st_mtime_ns)


def is_standard_module(name: str, path: str) -> bool:
    """A file of the user, such as `wave.py`, may have the name of a standard module."""
    is_standard_name = name.partition(".")[0] in sys.stdlib_module_names
    return is_standard_name and (path.startswith(STANDARD_DIRECTORY) or not is_own_module(path))


def describe_modules() -> dict[str, tuple[str, str]]:
    """Describe the imported modules that have a file, apart from the standard library and this package."""
    modules = {}
    for name, module in sys.modules.copy().items():
        is_excluded = name.partition(".")[0] in ("__main__", "__mp_main__", __package__)
        if not is_excluded and isinstance(module, types.ModuleType):
            # An attribute lookup would load a lazy module.
            path = object.__getattribute__(module, "__dict__").get("__file__")
            if isinstance(path, str) and not is_standard_module(name, path) and os.path.isfile(path):
                modules[name] = (path, hash_file(path))
    return modules


def collect_cells(definitions: list[Any]) -> dict[str, list[str]]:
    file_names = {
        value.__code__.co_filename for value in definitions if isinstance(value, types.FunctionType)
    }
    return {name: linecache.getlines(name) for name in file_names if not os.path.isfile(name)}


def make_definition(search: object, kind: str, process_state: list[str]) -> Definition:
    get_pickler_class()  # Its import adds modules.
    modules = describe_modules()
    own_paths = {name: path for name, (path, _) in modules.items() if is_own_module(path)}
    module_objects = index_own_objects(own_paths.keys(), process_state)
    try:
        pickled_search = dump_search(search, module_objects)
    except Exception as error:
        error.add_note(
            "Nodes get the search as a pickle, with the global variables that its methods use. Create "
            "whatever cannot be pickled in an imported module, or in a `functools.cached_property`."
        )
        raise
    module_state = capture_module_state(own_paths.keys(), process_state)
    library_state = capture_library_state(own_paths, process_state)
    header = Header(
        kind=kind,
        digest=compute_digest(search),
        path=[os.path.abspath(entry) for entry in sys.path],
        modules=modules,
        variables={
            module_name: {
                ".".join(path): "" if variable.is_instrumented else variable.digest
                for path, variable in variables.items()
            }
            for module_name, variables in module_state.variables.items()
        },
        libraries={
            name: hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()[:16]
            for settings in library_state.settings.values()
            for name, text in settings.items()
        },
        cells=collect_cells(pickled_search.definitions),
    )
    pickles = pickle.dumps((module_state, library_state, pickled_search.data))
    data = json.dumps(header).encode() + b"\n" + pickles
    return Definition(header, data, [*pickled_search.objects, *module_objects.values()])


def split_definition(definition: bytes) -> tuple[Header, bytes]:
    line, _, pickles = definition.partition(b"\n")
    return json.loads(line), pickles


def list_changed_variables(header: Header, stored_header: Header) -> list[str]:
    """Omit the modules whose files have changed, which are refused where they matter."""
    stored_libraries = stored_header.get("libraries", {})
    library_names = [
        name for name, digest in header["libraries"].items() if stored_libraries.get(name, digest) != digest
    ]
    return library_names + [
        name
        for module_name, digests in header["variables"].items()
        if stored_header["modules"].get(module_name, [""])[-1] == header["modules"][module_name][-1]
        for name, digest in digests.items()
        if (stored_digest := stored_header["variables"].get(module_name, {}).get(name)) != digest
        if "" not in (stored_digest, digest)
    ]


def list_changed_files(header: Header) -> list[str]:
    return [
        path
        for path, digest in header["modules"].values()
        if os.path.isfile(path) and hash_file(path) != digest
    ]
