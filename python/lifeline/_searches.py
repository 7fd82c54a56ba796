"""The base classes of searches. docs/python.md lists their optional methods."""

import abc
import inspect
from collections.abc import Callable
from typing import Any, ClassVar, Literal


def count_parameters(method: Callable[..., Any]) -> int:
    """Count the positional parameters without a default."""
    return sum(
        parameter.default is parameter.empty and parameter.kind <= parameter.POSITIONAL_OR_KEYWORD
        for parameter in inspect.signature(method).parameters.values()
    )


class PythonSearch(abc.ABC):
    """The attributes of an instance are the problem. Each worker process has its own copy."""

    @abc.abstractmethod
    def make_root(self, *arguments: Any, **keywords: Any) -> Any:
        """Return the first task or state. In a Search with rounds, it may take the round."""

    @abc.abstractmethod
    def _get_kind(self) -> str:
        """Return the name of the program in native/module.cpp."""


class Search(PythonSearch):
    """A search whose tasks spawn further tasks, and add to one result."""

    preserves_spawn_order: ClassVar[bool] = False

    @abc.abstractmethod
    def execute(self, *arguments: Any, **keywords: Any) -> None:
        """Run one task: `execute(task, context)`, or `execute(task, worker, context)` with `make_worker`."""

    def _get_kind(self) -> str:
        has_set_up_report = hasattr(self, "report") and count_parameters(self.report) > 1
        has_rounds = hasattr(self, "set_up") or hasattr(self, "set_up_next_round") or has_set_up_report
        return "rounds" if has_rounds else "search"


class Tree(PythonSearch):
    """A tree of states, which must not change once they are made."""

    @abc.abstractmethod
    def make_children(self, *arguments: Any, **keywords: Any) -> Any:
        """Yield or return the children of a state, the most promising first."""


class Enumeration(Tree):
    """Combines a result over all states, each of which counts once."""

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
    """Computes the value of each state from those of its children, and returns that of the root."""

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
    """Finds any one solution, and then stops all nodes."""

    @abc.abstractmethod
    def is_solution(self, state: Any, /) -> Any:
        """Return whether `state` solves the problem."""

    def _get_kind(self) -> str:
        return "decision"


class BranchAndBound(WitnessTree):
    """Finds an optimal solution. `make_children` may take the worst value that is still of interest too."""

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
