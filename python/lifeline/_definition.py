"""The problem of a Python job: a line of JSON that describes the code, and then pickles."""

import functools
import hashlib
import json
import linecache
import os
import pickle
import sys
import types
import zlib
from typing import Any, NamedTuple, TypedDict

from ._description import Description
from ._format_1 import VariableCodecOfFormat1, compute_digest_of_format_1
from ._job_definitions import StoredDefinitions, describe_definitions, is_definition
from ._libraries import capture_library_state, read_user_source, seeds_random
from ._pickling import dump_search
from ._reduction import import_cloudpickle, is_own_module, is_standard_module, type_traits
from ._references import Reference
from ._variables import ModuleState, capture_module_state, collect_all_variables, index_own_objects

FORMAT = 2
MAX_STORED_TEXT_COUNT = 2000


class Header(TypedDict):
    format: int  # Absent in format 1.
    kind: str
    digest: str  # Of the search, with the code that is pickled by value.
    parts: list[str]  # A short hash for each of the first entries of that description, to name a difference.
    recursion_limit: int
    path: list[str]  # The caller's `sys.path`.
    modules: dict[str, tuple[str, str]]  # The file and its hash, by the name of the module.
    variables: dict[str, dict[str, str]]  # The digests, by the name of the module and by the full name.
    libraries: dict[str, str]  # The digest of each compared member of a library, by its full name.
    definitions: StoredDefinitions
    cells: dict[str, list[str]]  # The lines of a notebook's cells, for tracebacks.


class Definition(NamedTuple):
    header: Header
    data: bytes  # With the header.
    objects: list[tuple[Reference, Any]]  # Those of the search and of the caller's own modules.
    description: Description
    seeds_random: bool


@functools.cache
def hash_file_version(path: str, _size: int, _modification_time_ns: int) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha1").hexdigest()


def hash_file(path: str) -> str:
    status = os.stat(path)
    return hash_file_version(path, status.st_size, status.st_mtime_ns)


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


def hash_text(text: bytes) -> str:
    return f"{zlib.crc32(text):x}"


def list_variable_digests(module_state: ModuleState) -> dict[str, dict[str, str]]:
    return {
        module_name: {
            ".".join(path): "" if variable.is_instrumented else variable.digest
            for path, variable in variables.items()
        }
        for module_name, variables in module_state.variables.items()
    }


def make_definition(search: object, kind: str, process_state: list[str]) -> Definition:
    import_cloudpickle()  # Its import adds modules.
    type_traits.clear()  # A notebook may have changed a class.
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
    own_definitions = [
        value
        for path, value in collect_all_variables(own_paths.keys(), ()).items()
        if is_definition(value) and (value.__module__, *value.__qualname__.split(".")) == path
    ]
    source = read_user_source(own_paths.values())
    library_state = capture_library_state(source, own_paths, process_state)
    header = Header(
        format=FORMAT,
        kind=kind,
        digest=pickled_search.description.compute_digest(),
        parts=[hash_text(text) for text in pickled_search.description.texts[:MAX_STORED_TEXT_COUNT]],
        recursion_limit=sys.getrecursionlimit(),
        path=[os.path.abspath(entry) for entry in sys.path],
        modules=modules,
        variables=list_variable_digests(module_state),
        libraries={
            name: hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()[:16]
            for settings in library_state.settings.values()
            for name, text in settings.items()
        },
        definitions=describe_definitions([*own_definitions, *pickled_search.definitions], own_paths),
        cells=collect_cells(pickled_search.definitions),
    )
    pickles = pickle.dumps((module_state, library_state, pickled_search.data))
    data = json.dumps(header).encode() + b"\n" + pickles
    objects = [*module_objects.values(), *pickled_search.objects]
    return Definition(header, data, objects, pickled_search.description, seeds_random(source))


def convert_header(header: Header, stored_header: Header, search: object, process_state: list[str]) -> Header:
    """Return the header that the release of `stored_header` makes for `search`."""
    if "format" in stored_header:
        return header
    module_state = capture_module_state(header["variables"].keys(), process_state, VariableCodecOfFormat1)
    stored_variables = stored_header["variables"]
    variables = {  # Format 1 lacks the attributes of the members of enums, and the registries of classes.
        module_name: {
            name: digest
            for name, digest in digests.items()
            if name in stored_variables.get(module_name, ()) or "." not in name[len(module_name) + 1:]
        }
        for module_name, digests in list_variable_digests(module_state).items()
    }
    return header | {"digest": compute_digest_of_format_1(search), "variables": variables}


def find_changed_part(definition: Definition, stored_header: Header) -> str | None:
    """Return the path of the first part of the search that differs from the stored one, if it is known."""
    for index, (text, stored_text) in enumerate(
        zip(definition.header["parts"], stored_header.get("parts", ()))
    ):
        if text != stored_text:
            return definition.description.format_path(index)
    return None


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
