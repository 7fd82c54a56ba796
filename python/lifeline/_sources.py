"""Finds the files with the code that a search can run: modules, also those that only a task imports, and the
user's native libraries.
"""

import contextlib
import dis
import fnmatch
import functools
import hashlib
import importlib.machinery
import importlib.util
import os
import re
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from ._reduction import INSTALLATION_DIRECTORIES, STANDARD_DIRECTORY, get_namespace, is_standard_module
from ._shells import list_code_objects
from ._variables import ModuleState

PACKAGE_DIRECTORY = Path(__file__).resolve().parent
DYNAMIC_IMPORT_NAMES = {"import_module", "__import__"}
DYNAMIC_IMPORT = "*"  # Stands for a module whose name is computed.
SYSTEM_PREFIXES = tuple(f"{prefix}/lib" for prefix in ("", "/usr", sys.prefix, sys.base_prefix))
LIBRARY_NAME_PATTERN = re.compile(r"""["']([^"'\s]*(?:\.so[.\d]*|lib\w+))["']""")
LIBRARY_SUFFIX_PATTERN = re.compile(rb"\.so[.\d]*")
MAX_PICKLED_NAME_SIZE = 255

# The path and the hash, by the name of a module or the file name of a library.
Files = dict[str, tuple[str, str]]


@functools.cache
def hash_file_version(path: str, _size: int, _modification_time_ns: int) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha1").hexdigest()


def hash_file(path: str) -> str:
    status = os.stat(path)
    return hash_file_version(path, status.st_size, status.st_mtime_ns)


def is_user_file(path: str) -> bool:
    """Whether it belongs neither to an installed package, the standard library nor this package."""
    is_installed = not INSTALLATION_DIRECTORIES.isdisjoint(path.split("/"))
    return not is_installed and not f"{path}/".startswith((STANDARD_DIRECTORY, f"{PACKAGE_DIRECTORY}/"))


def is_own_file(path: str) -> bool:
    """Like is_user_file(), but not for a library of the system or of the interpreter's environment."""
    return is_user_file(path) and not path.startswith(SYSTEM_PREFIXES)


def is_ignored_library(file_name: str) -> bool:
    patterns = os.environ.get("LIFELINE_IGNORED_LIBRARIES", "").split("|")
    return any(fnmatch.fnmatch(file_name, pattern) for pattern in patterns)


def is_excluded_module(name: str) -> bool:
    return name.partition(".")[0] in ("__main__", "__mp_main__", __package__)


def get_script_path() -> str | None:
    path = get_namespace(sys.modules["__main__"]).get("__file__")
    return os.path.abspath(path) if isinstance(path, str) else None


def describe_modules() -> Files:
    """Describe the imported modules that have a file, apart from the standard library and this package."""
    modules = {}
    for name, module in sys.modules.copy().items():
        if not is_excluded_module(name) and isinstance(module, ModuleType):
            # An attribute lookup would load a lazy module.
            path = object.__getattribute__(module, "__dict__").get("__file__")
            if isinstance(path, str) and not is_standard_module(name, path) and os.path.isfile(path):
                modules[name] = (path, hash_file(path))
    return modules


def list_importing_modules() -> list[str]:
    """Return the modules whose import has led to this call."""
    names, frame = list[str](), sys._getframe()
    while frame.f_back is not None:
        frame = frame.f_back
        code, name = frame.f_code, frame.f_globals.get("__name__")
        is_top_level = code.co_name == "<module>" and code.co_filename == frame.f_globals.get("__file__")
        if is_top_level and isinstance(name, str) and name in sys.modules and not is_excluded_module(name):
            names.append(name)
    return names


def describe_missing_guard(module_name: str) -> str:
    return (
        f"the import of the module {module_name} starts this job, whose nodes would import that module and "
        'start it again. Put the call under `if __name__ == "__main__":`, or into a function'
    )


def list_imports(outer_code: CodeType, package: str) -> Iterator[str]:
    """Yield each name that may be that of an imported module."""
    for code in list_code_objects(outer_code):
        if not DYNAMIC_IMPORT_NAMES.isdisjoint(code.co_names):
            yield DYNAMIC_IMPORT
        if dis.opmap["IMPORT_NAME"] not in code.co_code[::2]:
            continue
        instructions = [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]
        for level, members, instruction in zip(instructions, instructions[1:], instructions[2:]):
            if instruction.opname == "IMPORT_NAME":
                with contextlib.suppress(ImportError):
                    name = importlib.util.resolve_name("." * level.argval + instruction.argval, package)
                    yield name
                    for member in members.argval or ():
                        yield f"{name}.{member}"


@functools.cache
def list_module_imports(name: str, path: str, _digest: str) -> tuple[str, ...]:
    package = name if os.path.basename(path) == "__init__.py" else name.rpartition(".")[0]
    with contextlib.suppress(SyntaxError, ValueError):  # A task that imports the module reports that.
        if path.endswith(".py") and (code := importlib.machinery.SourceFileLoader(name, path).get_code(name)):
            return tuple(list_imports(code, package))
    return ()


def find_module_spec(name: str) -> importlib.machinery.ModuleSpec | None:
    """Unlike `importlib.util.find_spec`, it imports no package."""
    if isinstance(module := sys.modules.get(name), ModuleType):
        spec: importlib.machinery.ModuleSpec | None = get_namespace(module).get("__spec__")
        return spec
    directories = None
    if package := name.rpartition(".")[0]:
        package_spec = find_module_spec(package)
        if package_spec is None or (directories := package_spec.submodule_search_locations) is None:
            return None
    for finder in sys.meta_path:
        with contextlib.suppress(Exception):
            if spec := finder.find_spec(name, directories):
                return spec
    return None


def list_module_names(directory: str, prefix: str = "") -> Iterator[str]:
    """Yield those of the directory and of its regular packages."""
    with contextlib.suppress(OSError):
        for name in os.listdir(directory):
            if name.endswith(tuple(importlib.machinery.all_suffixes())):
                yield (prefix + name.partition(".")[0]).removesuffix(".__init__")
            elif name.isidentifier() and os.path.isfile(f"{directory}/{name}/__init__.py"):
                yield from list_module_names(f"{directory}/{name}", f"{prefix}{name}.")


def list_pickled_names(names: Iterable[str], data: bytes) -> list[str]:
    """A pickle has the size of a string before its bytes."""
    texts = {name: name.encode(errors="surrogatepass")[:MAX_PICKLED_NAME_SIZE] for name in names}
    return [name for name, text in texts.items() if bytes([len(text)]) + text in data]


def add_module(modules: Files, name: str) -> bool:
    """Return whether `name` is that of a module of the user."""
    if name not in modules and not is_excluded_module(name):
        spec = find_module_spec(name)
        if spec and spec.has_location and spec.origin and is_user_file(spec.origin):
            with contextlib.suppress(OSError):  # It is in an archive.
                modules[name] = spec.origin, hash_file(spec.origin)
    return name in modules and is_user_file(modules[name][0])


def add_used_modules(modules: Files, data: bytes, definitions: list[Any], state: ModuleState) -> set[str]:
    """Add the user's modules that the search can import, and return those that it is known to use.

    `data` is the pickle of the search, which contains `definitions`.
    """
    user_names = [name for name, (path, _) in modules.items() if is_user_file(path)]
    pending_names = list_pickled_names(user_names, data)
    for function in definitions:
        if isinstance(function, FunctionType):
            pending_names += list_imports(function.__code__, function.__globals__.get("__package__") or "")
    visited_names, used_names = {""}, set()
    while pending_names:
        if (name := pending_names.pop()) in visited_names:
            continue
        visited_names.add(name)
        pending_names.append(name.rpartition(".")[0])
        if add_module(modules, name):
            used_names.add(name)
            pending_names += list_module_imports(name, *modules[name])
            variables = state.variables.get(name, {}).values()
            for index in {variable.group_index for variable in variables if not variable.defect}:
                pending_names += list_pickled_names(user_names, state.groups[index])
    if DYNAMIC_IMPORT in visited_names:
        script_name = Path(get_script_path() or "").stem
        for directory in filter(is_user_file, [os.path.abspath(entry) for entry in sys.path]):
            for name in set(list_module_names(directory)) - {script_name}:
                add_module(modules, name)
    return used_names


def list_mapped_libraries() -> set[str]:
    lines = os.fsdecode(Path("/proc/self/maps").read_bytes()).splitlines()
    mappings = (line.split(maxsplit=5) for line in lines if " r-xp " in line)
    return {fields[5].removesuffix(" (deleted)") for fields in mappings if len(fields) == 6}


def list_pickled_library_names(data: bytes) -> Iterator[str]:
    for match in LIBRARY_SUFFIX_PATTERN.finditer(data):
        for size in range(len(match[0]), min(match.end(), MAX_PICKLED_NAME_SIZE)):
            if data[match.end() - size - 1] == size:
                yield os.fsdecode(data[match.end() - size:match.end()])


def is_shared_library(path: str) -> bool:
    with contextlib.suppress(OSError, ValueError):
        if os.path.isfile(path) and not os.path.samefile(path, sys.executable):
            with open(path, "rb") as file:
                return file.read(4) == b"\x7fELF"
    return False


def describe_native_libraries(
    modules: Files, used_names: Iterable[str], source: str, pickles: Iterable[bytes], working_directory: str
) -> Files:
    """Describe the loaded ones in the user's directories, and those that the source or a pickle names."""
    paths = [get_script_path(), *(modules[name][0] for name in used_names)]
    directories = {working_directory, *(os.path.dirname(os.path.realpath(path)) for path in paths if path)}
    names = set(LIBRARY_NAME_PATTERN.findall(source))
    names.update(name for data in pickles for name in list_pickled_library_names(data))
    names.update([f"{name}.so" for name in names])
    file_names, prefixes = set(map(os.path.basename, names)), tuple(f"{path}/" for path in directories)
    candidates = {
        path
        for path in list_mapped_libraries()
        if path.startswith(prefixes) or os.path.basename(path) in file_names
    }
    candidates.update(os.path.normpath(os.path.join(path, name)) for path in directories for name in names)
    return {
        os.path.basename(path): (path, hash_file(path))
        for path in sorted(candidates - {path for path, _ in modules.values()})
        if is_own_file(path) and is_shared_library(path) and not is_ignored_library(os.path.basename(path))
    }
