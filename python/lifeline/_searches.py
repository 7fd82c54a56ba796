"""The base classes of searches. docs/python.md introduces them."""

import abc
import dis
import functools
import inspect
import traceback
import types
from collections.abc import Callable
from typing import Any, ClassVar, Literal

from ._reduction import is_user_module
from ._shells import list_code_objects


def count_parameters(method: Callable[..., Any]) -> int:
    """Count the positional parameters without a default."""
    return sum(
        parameter.default is parameter.empty and parameter.kind <= parameter.POSITIONAL_OR_KEYWORD
        for parameter in inspect.signature(method).parameters.values()
    )


def is_called_by_user(search: object, name: str) -> bool:
    """Whether a method of `search`, or a function that is calling this package, has that name in its code."""
    members = [member for owner in type(search).__mro__ for member in vars(owner).values()]
    codes = [member.__code__ for member in members if isinstance(member, types.FunctionType)]
    frames = [frame for frame, _ in traceback.walk_stack(None)]
    codes += [frame.f_code for frame in frames if is_user_module(frame.f_globals.get("__name__"))]
    return any(name in part.co_names for code in codes for part in list_code_objects(code))


def refuse_unused_methods(search: object, base_name: str, names: tuple[str, ...]) -> None:
    """The runtime calls these methods only for other kinds of searches."""
    for name in names:
        if callable(getattr(search, name, None)) and not is_called_by_user(search, name):
            raise TypeError(
                f"{base_name} does not call the method `{name}`; remove it, or give it another name"
            )


@functools.lru_cache(64)
def forgets_result(function: Any) -> bool:
    """Whether `function` uses a name, is no generator, and returns only None."""
    if not isinstance(function, types.FunctionType) or inspect.isgeneratorfunction(function):
        return False
    instructions = list(dis.get_instructions(function))
    returns_none = {
        instruction.argval is None
        if instruction.opname == "RETURN_CONST"
        else previous.opname in ("LOAD_CONST", "LOAD_COMMON_CONSTANT")  # Python 3.15 has the latter for None.
        and previous.argrepr == "None"
        and not instruction.is_jump_target
        for previous, instruction in zip(instructions, instructions[1:])
        if instruction.opname in ("RETURN_VALUE", "RETURN_CONST")
    }
    return returns_none == {True} and bool(function.__code__.co_names)


class PythonSearch(abc.ABC):
    """The attributes of an instance are the problem. Each worker process has its own copy."""

    @abc.abstractmethod
    def make_root(self, *arguments: Any, **keywords: Any) -> Any:
        """Return the first task or state. In a Search with rounds, it may take the round."""

    @abc.abstractmethod
    def _get_kind(self) -> str:
        """Return the name of the program in native/module.cpp."""

    @abc.abstractmethod
    def _check_methods(self) -> None:
        """Raise TypeError for a method that would have no effect."""


class Search(PythonSearch):
    """A search whose tasks spawn further tasks, and add to one result.

    Children run in reverse spawn order, unless `preserves_spawn_order` is True. Optional methods:

    - `make_worker()` returns state that one worker keeps, for `execute(task, worker, context)`.
    - `get_priority(task)` returns an integer. Of the waiting tasks, that with the least runs first.
    - `report(result)` returns the job's result. As `report(result, context)`, it can read shared objects.
    - `set_up(context)` returns the first round.
    - `set_up_next_round(round, result, context)` returns the next round, or None to end the job.

    Keys, items, witnesses and what `report` returns consist of None, numbers, strings, bytes, built-in
    containers, NumPy arrays and scalars, enums, named tuples and dataclasses. Anything else raises TypeError,
    and a NaN that would be compared raises ValueError. Keys that are equal in Python are one key. Arrays are
    compared by shape and elements. An item or a witness cannot have its own `__lt__`, as a Fraction has.

    A NumPy scalar returns as a Python number, a frozenset as a set, and a dict with sorted keys. In
    result.json, a value without a JSON form is an object such as {"$tuple": [1, 2]}.
    """

    preserves_spawn_order: ClassVar[bool] = False

    @abc.abstractmethod
    def execute(self, *arguments: Any, **keywords: Any) -> None:
        """Run one task: `execute(task, context)`, or `execute(task, worker, context)` with `make_worker`."""

    def _get_kind(self) -> str:
        has_set_up_report = hasattr(self, "report") and count_parameters(self.report) > 1
        has_rounds = hasattr(self, "set_up") or hasattr(self, "set_up_next_round") or has_set_up_report
        return "rounds" if has_rounds else "search"

    def _check_methods(self) -> None:
        if inspect.isgeneratorfunction(self.execute):
            raise TypeError("`execute` cannot be a generator; pass each child to `context.spawn`")
        refuse_unused_methods(self, "a Search", ("get_key",))


class Tree(PythonSearch):
    """A tree of states. Each child is copied when it is yielded or returned.

    The optional method `make_worker()` runs in each worker before any other, as to configure a library.
    """

    @abc.abstractmethod
    def make_children(self, *arguments: Any, **keywords: Any) -> Any:
        """Yield or return the children of a state, the most promising first. All are made at once."""

    def _check_methods(self) -> None:
        refuse_unused_methods(self, "a skeleton", ("report", "set_up", "set_up_next_round", "get_priority"))
        if not hasattr(self, "get_key"):
            refuse_unused_methods(self, "a skeleton without `get_key`", ("get_cost",))
        if forgets_result(getattr(self.make_children, "__func__", None)):
            raise TypeError("`make_children` has no `yield`, and no `return` with the children")


class Enumeration(Tree):
    """Combines a result over all states, each of which counts once. Optional methods:

    - `get_solution(state)` returns a line for the file of the option `solutions`, or None.
    - `get_key(state)` returns a key. Exactly one state with each key is visited.
    """

    @abc.abstractmethod
    def visit(self, state: Any, /) -> Any:
        """Return what `state` adds to the result, or None."""

    def _get_kind(self) -> str:
        if hasattr(self, "get_key") and hasattr(self, "get_cost"):
            raise TypeError(
                "an Enumeration cannot have `get_cost`, because the timing decides which dominated "
                "states are visited"
            )
        return "enumeration"


class Fold(Tree):
    """Computes the value of each state from those of its children, and returns that of the root.

    A value is any object that can be pickled, and that of the root must be a valid item (see Search). The
    methods return new values, and change no argument. Each steal leaves some pickled states in memory until
    the job ends. Optional methods:

    - `combine_values(state, total, value)` returns the new total. It must be associative and commutative, and
      is `total + value` by default.
    - `finish_value(state, total)` returns the value of `state`, once `total` includes all of its children.
    - `get_key(state)` returns a key by which each worker memoizes the values.
    """

    @abc.abstractmethod
    def get_initial_value(self, state: Any, /) -> Any:
        """Return the value into which those of the children are combined, which is all that a leaf has."""

    def _get_kind(self) -> str:
        if hasattr(self, "get_cost"):
            raise TypeError("a Fold cannot have `get_cost`, because its `get_key` memoizes values")
        return "fold"


class WitnessTree(Tree):
    def get_witness(self, state: Any, /) -> Any:
        """Return the description of a solution that the result shows. The default is its state."""
        return state


class Decision(WitnessTree):
    """Finds any one solution, and then stops all nodes. The result has `is_found` and `witness`.

    The optional methods `get_key` and `get_cost` are as in BranchAndBound.
    """

    @abc.abstractmethod
    def is_solution(self, state: Any, /) -> Any:
        """Return whether `state` solves the problem."""

    def _get_kind(self) -> str:
        return "decision"


class BranchAndBound(WitnessTree):
    """Finds an optimal solution. The result has `optimum` and `witness`.

    Set `goal = "maximize"` to maximize, and `value_type = int` for integers of 64 bits. The options of
    docs/skeletons.md are keyword arguments of `run`, such as `best=20` or `gap=0.01`. Optional methods:

    - `make_children(state, threshold)` also takes the worst value that is still of interest.
    - `find_initial_solution()` returns `(value, witness)` or None.
    - `get_proven_bound(state)` is like `get_bound`, but only for reports and the best-first order.
    - `evaluate_witness(witness)` returns its value, or None if it is infeasible. `Job.propose` needs it, and
      so does the option `initial_solution`: a witness, or the pathlib.Path of a result document.
    - `get_key(state)` returns a key. Exactly one state with each key is visited.
    - `get_cost(state)` returns a number. A state is dropped if one with its key has no greater cost.
    """

    goal: Literal["minimize", "maximize"] = "minimize"
    value_type: type[float] | type[int] = float

    @abc.abstractmethod
    def get_value(self, state: Any, /) -> float | None:
        """Return the objective value if `state` is a solution, and otherwise None."""

    @abc.abstractmethod
    def get_bound(self, state: Any, /) -> float:
        """Return a value that is at least as good as that of every solution below `state`."""

    def _get_kind(self) -> str:
        if self.goal not in ("minimize", "maximize"):
            raise ValueError(f"goal must be 'minimize' or 'maximize', got {self.goal!r}")
        if self.value_type not in (float, int):
            raise ValueError(f"value_type must be float or int, got {self.value_type!r}")
        return f"{self.goal}-{self.value_type.__name__}"
