"""The problem of a Python job: a line of JSON that describes the code, pickles, and a checksum."""

import hashlib
import json
import linecache
import os
import pickle
import sys
import types
import zlib
from typing import Any, NamedTuple, TypedDict

from ._caller_files import describe_caller_files
from ._description import Description
from ._errors import InputError
from ._files import CHECKSUM_SIZE, append_checksum
from ._job_definitions import StoredDefinitions, describe_definitions, is_definition
from ._libraries import capture_library_state, read_user_source, reseeds_numpy, seeds_random
from ._pickling import dump_search
from ._reduction import import_cloudpickle, is_own_module, type_traits
from ._references import Reference
from ._settings import Settings, capture_settings, describe_settings
from ._sources import (
    Files,
    add_used_modules,
    describe_missing_guard,
    describe_modules,
    describe_native_libraries,
    list_importing_modules,
)
from ._variables import ModuleState, capture_module_state, collect_all_variables, index_own_objects

FORMAT = 2
MAX_STORED_TEXT_COUNT = 2000


class Header(TypedDict):
    format: int  # Absent in format 1.
    kind: str
    digest: str  # Of the search, with the code that is pickled by value.
    parts: list[str]  # A short hash for each of the first entries of that description, to name a difference.
    recursion_limit: int
    settings: Settings
    path: list[str]  # The caller's `sys.path`.
    job_directory: str  # Its real path.
    working_directory: str
    modules: Files
    importing_modules: list[str]  # The call is a part of their import.
    native_libraries: Files  # The program's fingerprint covers their contents, so `--accept-build` applies.
    variables: dict[str, dict[str, str]]  # The digests, by the name of the module and by the full name.
    libraries: dict[str, str]  # The digest of each compared member of a library, by its full name.
    definitions: StoredDefinitions
    cells: dict[str, list[str]]  # The lines of a notebook's cells, for tracebacks.
    repeated_methods: dict[str, str]  # Each worker calls them first, and must get these digests of changes.


class Definition(NamedTuple):
    header: Header
    data: bytes  # With the header.
    objects: list[tuple[Reference, Any]]  # Those of the search and of the caller's own modules.
    description: Description
    seeds_random: bool
    reseeds_numpy: bool
    used_modules: set[str]  # Those of the user that the search is known to use.
    caller_files: list[str]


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


def get_working_directory(default: str) -> str:
    try:
        return os.getcwd()
    except FileNotFoundError:
        return default


def make_definition(search: object, kind: str, process_state: list[str], job_directory: str) -> Definition:
    import_cloudpickle()  # Its import adds modules.
    type_traits.clear()  # A notebook may have changed a class.
    modules = describe_modules()
    own_paths = {name: path for name, (path, _) in modules.items() if is_own_module(path)}
    source = read_user_source(own_paths.values())
    module_objects = index_own_objects(own_paths.keys(), process_state)
    try:
        pickled_search = dump_search(search, module_objects, seeds_random(source))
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
    library_state = capture_library_state(source, own_paths, process_state)
    used_modules = add_used_modules(modules, pickled_search.data, pickled_search.definitions, module_state)
    importing_modules = list_importing_modules()
    if unguarded_names := used_modules.intersection(importing_modules):
        raise InputError(describe_missing_guard(min(unguarded_names)))
    late_paths = [modules[name][0] for name in used_modules - own_paths.keys()]
    working_directory = get_working_directory(job_directory)
    caller_settings = capture_settings()
    header = Header(
        format=FORMAT,
        kind=kind,
        digest=pickled_search.description.compute_digest(),
        parts=[hash_text(text) for text in pickled_search.description.texts[:MAX_STORED_TEXT_COUNT]],
        recursion_limit=sys.getrecursionlimit(),
        settings=caller_settings,
        path=[os.path.abspath(entry) for entry in sys.path],
        job_directory=job_directory,
        working_directory=working_directory,
        modules=modules,
        importing_modules=importing_modules,
        native_libraries=describe_native_libraries(
            modules,
            used_modules,
            source + read_user_source(filter(is_own_module, late_paths)),
            [pickled_search.data, *module_state.groups],
            working_directory,
        ),
        variables=list_variable_digests(module_state),
        libraries={
            name: hashlib.sha256(text.encode(errors="surrogatepass")).hexdigest()[:16]
            for settings in (*library_state.settings.values(), describe_settings(caller_settings))
            for name, text in settings.items()
        },
        definitions=describe_definitions([*own_definitions, *pickled_search.definitions], own_paths),
        cells=collect_cells(pickled_search.definitions),
        repeated_methods={},
    )
    pickles = pickle.dumps((module_state, library_state, pickled_search.data))
    data = join_definition(header, pickles)
    objects = [*module_objects.values(), *pickled_search.objects]
    seed_flags = seeds_random(source), reseeds_numpy(source)
    description = pickled_search.description
    return Definition(header, data, objects, description, *seed_flags, used_modules, describe_caller_files())


def join_definition(header: Header, pickles: bytes) -> bytes:
    return append_checksum(json.dumps(header).encode() + b"\n" + pickles)


def replace_header(definition: Definition, header: Header) -> Definition:
    pickles = split_definition(definition.data)[1][:-CHECKSUM_SIZE]
    return definition._replace(header=header, data=join_definition(header, pickles))


def split_definition(definition: bytes) -> tuple[Header, bytes]:
    line, _, pickles = definition.partition(b"\n")
    return json.loads(line), pickles
