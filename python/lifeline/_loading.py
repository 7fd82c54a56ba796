"""Loads the search in the template process of a node."""

import functools
import gc
import importlib.abc
import importlib.machinery
import inspect
import linecache
import pickle
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from . import _errors, _pickling
from ._definition import hash_file, split_definition
from ._searches import count_parameters
from ._variables import assign_variables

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
)


class SourceMismatchError(Exception):
    """Not an ImportError, which the importer of an optional dependency would ignore."""


class AssigningLoader:
    def __init__(self, loader: Any, pickled_variables: bytes) -> None:
        self.loader = loader
        self.pickled_variables = pickled_variables

    def __getattr__(self, name: str) -> Any:
        return getattr(self.loader, name)

    def exec_module(self, module: Any) -> None:
        self.loader.exec_module(module)
        assign_variables(module, self.pickled_variables)


class SourceVerifier(importlib.abc.MetaPathFinder):
    """Refuses a module whose file differs from the one that the job's caller had imported.

    It gives any other the caller's values of its variables.
    """

    def __init__(self, modules: dict[str, tuple[str, str]], pickled_variables: dict[str, bytes]) -> None:
        self.modules = modules
        self.pickled_variables = pickled_variables

    def find_spec(self, name: str, path: Any, target: Any = None) -> importlib.machinery.ModuleSpec | None:
        if name not in self.modules:
            return None
        specs = (finder.find_spec(name, path, target) for finder in sys.meta_path if finder is not self)
        spec = next((spec for spec in specs if spec is not None), None)
        expected_path, expected_digest = self.modules[name]
        if (
            spec is not None
            and spec.has_location
            and spec.origin
            and hash_file(spec.origin) != expected_digest
        ):
            raise SourceMismatchError(
                f"the source code of the module {name} in {spec.origin} differs from that "
                f"of {expected_path} when the job began"
            )
        if spec is not None and spec.loader is not None and name in self.pickled_variables:
            spec.loader = AssigningLoader(spec.loader, self.pickled_variables[name])  # type: ignore
        return spec


def bind_worker(execute: Callable[..., None], make_worker: Callable[[], Any]) -> Callable[[Any, Any], None]:
    get_worker = functools.cache(make_worker)  # Its first call follows the fork.
    return lambda task, context: execute(task, get_worker(), context)


def complete_round_methods(methods: dict[str, Any]) -> None:
    """Give the methods of a search with rounds all the parameters that native/search.cpp passes."""
    make_root, report = methods["make_root"], methods.get("report")
    methods.setdefault("set_up", lambda context: None)
    if not inspect.signature(make_root).parameters:
        methods["make_root"] = lambda round: make_root()
    if report is not None and count_parameters(report) == 1:
        methods["report"] = lambda result, context: report(result)


def load_search(definition: bytes) -> dict[str, Any]:
    """Return the fields of `Methods` in native/user_code.hpp."""
    header, pickles = split_definition(definition)
    pickled_variables, pickled_search = pickle.loads(pickles)
    sys.path[:1] = header["path"]  # `_main.py` has added the first entry.
    _errors.exception_directory = Path(sys.argv[2]).absolute()
    _pickling.get_pickler_class()  # Before the fork, and before an import can need it.
    sys.meta_path.insert(0, SourceVerifier(header["modules"], pickled_variables))
    linecache.cache.update({name: (0, None, lines, name) for name, lines in header["cells"].items()})
    search = _pickling.load_search(pickled_search)
    methods = {name: getattr(search, name) for name in METHOD_NAMES if hasattr(search, name)}
    if hasattr(search, "make_worker") and "execute" in methods:
        methods["execute"] = bind_worker(search.execute, search.make_worker)
    if header["kind"] == "rounds":
        complete_round_methods(methods)
    methods["preserves_spawn_order"] = bool(getattr(search, "preserves_spawn_order", False))
    methods["takes_threshold"] = "make_children" in methods and count_parameters(search.make_children) > 1
    gc.freeze()  # Collections in the workers would copy the pages that they share.
    return methods
