"""Decides whether a call has the search of a stored definition, since two pickles of one search differ."""

import importlib
import sys

from ._caller_files import describe_caller_files, protect_caller_files
from ._definition import Definition, Header, list_variable_digests
from ._forking import call_in_fork
from ._format_1 import VariableCodecOfFormat1, compute_digest_of_format_1
from ._reduction import is_own_module
from ._variables import capture_module_state

IMPORT_TIMEOUT_S = 10.0
MAX_LISTED_COUNT = 5

# The digests, by the name of the module and by the full name.
Variables = dict[str, dict[str, str]]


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


def describe_initial_variables(names: set[str], own_names: set[str], process_state: list[str]) -> Variables:
    """Return those that a node has after its own import of the modules `names`."""

    def import_again() -> Variables:
        for name in names:
            sys.modules.pop(name, None)
        with protect_caller_files(caller_files):
            for name in names:
                importlib.import_module(name)
        digests = list_variable_digests(capture_module_state(own_names | names, process_state))
        return {name: digests[name] for name in names}

    caller_files = describe_caller_files()  # The fork lacks the open files.
    return (call_in_fork(import_again, IMPORT_TIMEOUT_S) if names else None) or {}


def list_changed_variables(
    header: Header, stored_header: Header, used_modules: set[str], process_state: list[str]
) -> list[str]:
    """Omit the modules whose files have changed. In one of the calls, only tasks may import a module."""
    equal_modules = {
        name: path
        for name, (path, digest) in header["modules"].items()
        if stored_header["modules"].get(name, [""])[-1] == digest
    }
    late_names = {
        name
        for name in (header["variables"].keys() ^ stored_header["variables"].keys()) & used_modules
        if is_own_module(equal_modules.get(name, ""))
    }
    initial_variables = describe_initial_variables(late_names, set(header["variables"]), process_state)
    stored_variables = initial_variables | stored_header["variables"]
    stored_libraries = stored_header.get("libraries", {})
    library_names = [
        name for name, digest in header["libraries"].items() if stored_libraries.get(name, digest) != digest
    ]
    return library_names + [
        name
        for module_name, digests in (initial_variables | header["variables"]).items()
        if module_name in equal_modules and module_name in stored_variables
        for name, digest in digests.items()
        if (stored_digest := stored_variables[module_name].get(name)) != digest
        if "" not in (stored_digest, digest)
    ]


def describe_difference(
    definition: Definition, stored_header: Header, search: object, process_state: list[str], may_run: bool
) -> str | None:
    """Return what the stored job has, unless that is the search of `definition`.

    If tasks `may_run`, the nodes compare each module that they import, so an unused one may have changed.
    """
    header = convert_header(definition.header, stored_header, search, process_state)
    if (stored_header["kind"], stored_header["digest"]) != (header["kind"], header["digest"]):
        path = find_changed_part(definition, stored_header)
        return "a search with other data or source code" + (f", as in `{path}`" if path else "")
    changed_paths = [
        path
        for name, (path, digest) in header["modules"].items()
        if stored_header["modules"].get(name, [digest])[-1] != digest
        if name in definition.used_modules or not may_run
    ]
    if changed_paths:
        return f"a search with other source code in {', '.join(changed_paths[:MAX_LISTED_COUNT])}"
    if names := list_changed_variables(header, stored_header, definition.used_modules, process_state):
        return (
            f"a search with another value of {', '.join(names[:MAX_LISTED_COUNT])}. List a variable that is "
            "no input of the search, such as a start time, in `process_state`"
        )
    return None
