"""Loads the search in the template process of a node."""

import contextlib
import functools
import gc
import importlib.abc
import importlib.machinery
import inspect
import linecache
import os
import pickle
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from . import _errors, _native, _pickling
from ._caller_files import protect_caller_files
from ._changes import SET_UP_METHOD_NAMES, forbid_changes
from ._definition import Header, split_definition
from ._description import Describer, Description
from ._files import has_valid_checksum
from ._format_1 import VariableCodecOfFormat1, load_search_of_format_1
from ._instance_workers import make_instance_worker
from ._job_definitions import node_job
from ._libraries import LibraryState, verify_libraries
from ._loaded_files import loaded_files
from ._locations import Locations, read_locations
from ._module_pickling import VariableCodec
from ._reduction import import_cloudpickle
from ._references import initial_objects, observe_cached_properties
from ._repetition import ChangeRecorder
from ._restoration import restore_held_objects
from ._retained_sources import RetainedSourceLoader, sources_by_digest
from ._searches import count_parameters
from ._settings import apply_settings
from ._sources import describe_missing_guard, hash_file, is_excluded_module, is_user_file
from ._task_monitor import task_monitor
from ._variables import ModuleSynchronizer
from ._worker_state import fork_policy
from ._workers import cache_worker

MAX_RECENT_SEARCH_COUNT = 32  # These keep their wrapped methods.
METHOD_NAMES = (
    "make_root",
    "execute",
    "get_priority",
    "set_up",
    "set_up_next_round",
    "report",
    "make_children",
    "get_key",
    "get_cost",
    "visit",
    "get_solution",
    "is_solution",
    "get_witness",
    "get_value",
    "get_bound",
    "get_proven_bound",
    "find_initial_solution",
    "evaluate_witness",
    "get_initial_value",
    "combine_values",
    "finish_value",
)


class SourceMismatchError(Exception):
    """Not an ImportError, which the importer of an optional dependency would ignore."""


class SynchronizingLoader:
    def __init__(self, loader: Any, finder: "SynchronizingFinder") -> None:
        self.loader = loader
        self.finder = finder

    def __getattr__(self, name: str) -> Any:
        return getattr(self.loader, name)

    def exec_module(self, module: Any) -> None:
        name = module.__spec__.name
        module.__loader__ = module.__spec__.loader = self.loader
        with self.finder.synchronize_import(name):
            self.loader.exec_module(module)


class SynchronizingFinder(importlib.abc.MetaPathFinder):
    """Makes each imported module equal to the caller's, or refuses it."""

    def __init__(
        self,
        header: Header,
        synchronizer: ModuleSynchronizer,
        library_state: LibraryState,
        caller_files: list[str],
    ) -> None:
        self.modules = header["modules"]
        self.importing_modules = header.get("importing_modules", [])
        # Format 1 lacks the modules that only a task imports.
        self.user_directories = set(filter(is_user_file, sys.path)) if "format" in header else set()
        self.synchronizer = synchronizer
        self.library_state = library_state
        self.caller_files = caller_files
        self.is_importing_own_module = False
        self.is_verification_deferred = False

    @contextlib.contextmanager
    def defer_verification(self) -> Iterator[None]:
        """Verify the libraries at the end of the outermost block, since its modules may configure them."""
        was_deferred, self.is_verification_deferred = self.is_verification_deferred, True
        try:
            yield
        finally:
            self.is_verification_deferred = was_deferred
        if not was_deferred:
            verify_libraries(self.library_state)

    @contextlib.contextmanager
    def synchronize_import(self, name: str) -> Iterator[None]:
        """Values can refer to any module of an import cycle, so only the outermost import assigns them."""
        is_own = name in self.synchronizer.state.variables
        with self.defer_verification(), contextlib.ExitStack() as stack:
            if is_own and not self.is_importing_own_module:
                self.is_importing_own_module = True
                stack.callback(setattr, self, "is_importing_own_module", False)
                stack.enter_context(protect_caller_files(self.caller_files))
                stack.enter_context(self.synchronizer.synchronize_imports())
            yield
            if is_own:
                self.synchronizer.add_module(name)

    def is_user_module(self, name: str, path: str) -> bool:
        """A module that a library generates is not on the import path."""
        directory = path.removesuffix("/__init__.py").rsplit("/", name.count(".") + 1)[0]
        return directory in self.user_directories and not is_excluded_module(name)

    def find_spec(self, name: str, path: Any, target: Any = None) -> importlib.machinery.ModuleSpec | None:
        if name in self.importing_modules:
            raise SourceMismatchError(describe_missing_guard(name))
        finders = [finder for finder in sys.meta_path if finder is not self and hasattr(finder, "find_spec")]
        specs = (finder.find_spec(name, path, target) for finder in finders)
        spec = next((spec for spec in specs if spec is not None), None)
        if spec is None or spec.loader is None:
            return spec
        if name in self.modules and spec.has_location and spec.origin:
            loaded_files.known_paths.add(spec.origin)
            expected_path, expected_digest = self.modules[name]
            if hash_file(spec.origin) != expected_digest:
                if spec.origin != expected_path or expected_digest not in sources_by_digest:
                    raise SourceMismatchError(
                        f"the source code of the module {name} in {spec.origin} differs from that "
                        f"of {expected_path} when the job began"
                    )
                spec.loader = RetainedSourceLoader(name, spec.origin, sources_by_digest[expected_digest])
        elif spec.origin and os.path.isfile(spec.origin) and self.is_user_module(name, spec.origin):
            raise SourceMismatchError(
                f"the job has no hash of the module {name} in {spec.origin}, so it could not notice an edit. "
                "Import that module in the script too, before the job starts"
            )
        if name in self.synchronizer.state.variables or name in self.library_state.settings:
            spec.loader = SynchronizingLoader(spec.loader, self)  # type: ignore[assignment]
        return spec


def precede_methods(methods: dict[str, Any], prepare_worker: Callable[[], Any]) -> None:
    def call_method(method: Callable[..., Any], *arguments: Any) -> Any:
        prepare_worker()
        return method(*arguments)

    methods.update({name: functools.partial(call_method, method) for name, method in methods.items()})


def bind_worker(methods: dict[str, Any], get_worker: Callable[[], Any], takes_worker: bool) -> None:
    """The methods of a skeleton do not take the worker, but may need what `make_worker` sets up."""
    if takes_worker:
        execute = methods["execute"]
        methods["execute"] = lambda task, context: execute(task, get_worker(), context)
    else:
        precede_methods(methods, get_worker)


def make_repeatable(make_root: Callable[[], Any]) -> Callable[[], Any]:
    """The root may be an object of the search, which tasks change in place before it is rolled back."""

    @functools.cache
    def get_root() -> Any:
        restore_held_objects()
        return _native.copy_task(make_root())

    return lambda: _native.copy_task(_native.restore_task(*get_root()))[0]


def call_methods_first(methods: dict[str, Any], digests: dict[str, str]) -> None:
    """Call the methods of `digests` once, before any other one. Later calls return the same results."""
    repeat_method = ChangeRecorder().repeat_method
    first_methods = {
        name: make_repeatable(functools.partial(repeat_method, name, methods[name], digest))
        for name, digest in digests.items()
    }
    methods.update(first_methods)
    precede_methods(methods, functools.cache(lambda: [method() for method in first_methods.values()]))


def complete_round_methods(methods: dict[str, Any], search: Any) -> None:
    """Give the methods of a search with rounds all the parameters that native/search.cpp passes."""
    make_root, report = methods["make_root"], methods.get("report")
    methods.setdefault("set_up", lambda context: None)
    if not inspect.signature(search.make_root).parameters:
        methods["make_root"] = lambda round: make_root()
    if report is not None and count_parameters(search.report) == 1:
        methods["report"] = lambda result, context: report(result)


class LoadedSearches(NamedTuple):
    kind: str
    searches: list[Any]
    describe_search: Callable[[], Description]
    repeated_methods: dict[str, str]


def enter_locations(header: Header, locations: Locations | None) -> None:
    """In a job directory, a relative path of a task finds no file of another project."""
    # `_main.py` has added the first entry.
    sys.path[:1] = locations["import_path"] if locations else header["path"]
    directories = locations or header
    for directory in filter(None, (directories.get("working_directory"), directories.get("job_directory"))):
        with contextlib.suppress(OSError):
            return os.chdir(directory)


def load_definition(
    definition: bytes, caller_files: list[str], locations: Locations | None = None
) -> LoadedSearches:
    if not definition.startswith(b'{"kind"') and not has_valid_checksum(definition):  # Format 1 has none.
        raise ValueError("the file python/definition-* was damaged when the job began; use a new job_dir")
    header, pickles = split_definition(definition)
    module_state, library_state, pickled_search = pickle.loads(pickles)
    if locations and locations["definition_fingerprint"] != _native.compute_fingerprint(definition):
        locations = None
    enter_locations(header, locations)
    node_job.is_format_1 = "format" not in header
    sys.setrecursionlimit(header.get("recursion_limit", sys.getrecursionlimit()))
    import_cloudpickle()  # Before the fork, and before an import can need it.
    fork_policy.has_process_state = bool(module_state.process_state)
    synchronizer = ModuleSynchronizer(
        module_state, VariableCodec if "format" in header else VariableCodecOfFormat1
    )
    finder = SynchronizingFinder(header, synchronizer, library_state, caller_files)
    sys.meta_path.insert(0, finder)
    linecache.cache.update({name: (0, None, lines, name) for name, lines in header["cells"].items()})
    with finder.defer_verification():
        load_search = _pickling.load_search if "format" in header else load_search_of_format_1
        search, module_object_ids = load_search(pickled_search)
    if "settings" in header:
        apply_settings(header["settings"])
    observe_cached_properties()
    gc.freeze()  # Collections in the workers would copy the pages that they share.
    return LoadedSearches(
        header["kind"],
        search if isinstance(search, list) else [search],
        lambda: Describer(None, module_object_ids).describe_value(search, "search"),
        header.get("repeated_methods", {}),
    )


class LoadedDefinition:
    """The one definition of this process, or the exception from its loading."""

    def __init__(self) -> None:
        self.outcome: LoadedSearches | Exception | None = None

    def load_once(self, definition: bytes) -> None:
        if self.outcome is not None:
            return
        try:
            python_directory, locations = Path(sys.argv[2]).absolute(), read_locations(sys.argv[2])
            _errors.exception_directory = python_directory
            loaded_files.start_recording(python_directory, locations["native_libraries"] if locations else ())
            caller_files = locations["caller_files"] if locations else []
            self.outcome = load_definition(definition, caller_files, locations)
            if locations and locations["caller_names"] is not None:
                task_monitor.caller_names = frozenset(locations["caller_names"])
        except Exception as error:
            self.outcome = error

    def get_searches(self) -> LoadedSearches:
        assert self.outcome is not None
        if isinstance(self.outcome, Exception):
            raise self.outcome
        return self.outcome


loaded_definition = LoadedDefinition()


def list_method_names(search: Any) -> tuple[str, ...]:
    return tuple(name for name in (*METHOD_NAMES, "make_worker") if hasattr(search, name))


def collect_methods(
    kind: str, search: Any, repeated_methods: dict[str, str], is_instance: bool = False
) -> dict[str, Any]:
    method_names = list_method_names(search)
    methods = {
        name: forbid_changes(search, name, method_names)
        if name in SET_UP_METHOD_NAMES
        else getattr(search, name)
        for name in method_names
    }
    for name in methods.keys() & {*SET_UP_METHOD_NAMES, "report", "make_worker"}:
        methods[name] = task_monitor.exclude_changes(methods[name])
    make_worker = methods.pop("make_worker", None)
    if make_worker and is_instance:
        make_worker = functools.partial(make_instance_worker, search, make_worker)
    get_worker = cache_worker(make_worker) if make_worker else lambda: None  # It is called after the fork.
    if make_worker:
        bind_worker(methods, get_worker, kind in ("search", "rounds"))
    if make_worker and is_instance and kind == "search":  # The root may hold what it configures.
        precede_methods(root_methods := {"make_root": methods["make_root"]}, get_worker)
        methods.update(root_methods)
    if repeated_methods:
        call_methods_first(methods, repeated_methods)
    initial_objects.prepare_worker = methods["prepare_worker"] = get_worker
    methods["names"] = method_names
    if kind == "rounds":
        complete_round_methods(methods, search)
    else:
        methods["make_uncopied_root"] = methods["make_root"]
        methods["make_root"] = make_repeatable(methods["make_root"])
    methods["preserves_spawn_order"] = bool(getattr(search, "preserves_spawn_order", False))
    methods["takes_threshold"] = "make_children" in methods and count_parameters(search.make_children) > 1
    return methods


@functools.lru_cache(MAX_RECENT_SEARCH_COUNT)
def get_methods(search_index: int) -> dict[str, Any]:
    loaded = loaded_definition.get_searches()
    is_instance = len(loaded.searches) > 1
    return collect_methods(loaded.kind, loaded.searches[search_index], loaded.repeated_methods, is_instance)


def load_search(problem: bytes) -> dict[str, Any]:
    """Return the fields of `Methods` in native/user_code.hpp.

    The problem of an instance starts with its index. Only the first instance has the definition, and every
    process loads that one first.
    """
    index, _, definition = problem.partition(b" ") if problem[:1].isdigit() else (b"0", b"", problem)
    loaded_definition.load_once(definition)
    methods, search = get_methods(int(index)), loaded_definition.get_searches().searches[int(index)]
    initial_objects.prepare_worker = methods["prepare_worker"]
    task_monitor.check_search()
    restore_held_objects()
    task_monitor.select_search(search, methods["names"])
    return methods
