"""Inputs of the three solvers, from lists, NumPy arrays and SciPy sparse matrices. See docs/solvers.md."""

import abc
from collections.abc import Iterable
from typing import Any, ClassVar


def list_entries(matrix: Any, name: str) -> tuple[int, list[tuple[int, int, Any]]]:
    """Return the size of a square matrix, and the row, column and value of each entry that is not 0.

    A masked entry counts as 0.
    """
    import numpy.ma

    make_masked_array: Any = numpy.ma.asarray
    is_sparse = hasattr(matrix, "tocoo")
    matrix = matrix.tocoo(copy=True) if is_sparse else numpy.asarray(make_masked_array(matrix).filled(0))
    if len(matrix.shape) != 2 or matrix.shape[0] != matrix.shape[1] or matrix.dtype.kind not in "biuf":
        raise ValueError(
            f"{name} must be a square matrix of real numbers, got the shape {matrix.shape} and the "
            f"type {matrix.dtype}"
        )
    if is_sparse:
        matrix.sum_duplicates()
        matrix.eliminate_zeros()
    rows, columns = matrix.nonzero()
    values = matrix.data if is_sparse else matrix[rows, columns]
    if not numpy.isfinite(values).all():
        raise ValueError(f"{name} must not contain a NaN or an infinity")
    return matrix.shape[0], sorted(zip(rows.tolist(), columns.tolist(), (values + 0).tolist()))


def convert_integer(value: Any, name: str) -> int:
    if not 0 <= value < 2**63 or int(value) != value:
        raise ValueError(f"{name} must be an integer from 0 to 2**63 - 1, got {value}")
    return int(value)


def format_rows(rows: Iterable[Iterable[object]]) -> str:
    return "".join(" ".join(map(str, row)) + "\n" for row in rows)


class Solver(abc.ABC):
    program_name: ClassVar[str]

    @abc.abstractmethod
    def format_input(self) -> str:
        """Return the input file of the program."""


class Clique(Solver):
    """A maximum clique. An entry that is not 0, in either triangle, is an edge. The witness lists rows."""

    program_name = "lifeline-clique"

    def __init__(self, adjacency: Any) -> None:
        self.vertex_count, self.entries = list_entries(adjacency, "adjacency")

    def format_input(self) -> str:
        """A self-loop declares a vertex that has no edge."""
        loops = [(vertex, vertex) for vertex in range(self.vertex_count)]
        return format_rows([("source", "target"), *loops, *(entry[:2] for entry in self.entries)])


class Knapsack(Solver):
    """The most profitable items whose weights fit the capacity. The witness lists their indices."""

    program_name = "lifeline-knapsack"

    def __init__(self, profits: Any, weights: Any, capacity: int) -> None:
        if len(profits) != len(weights):
            raise ValueError(f"profits has {len(profits)} elements, and weights has {len(weights)}")
        self.capacity = convert_integer(capacity, "capacity")
        self.items = [
            (convert_integer(profit, "a profit"), convert_integer(weight, "a weight"))
            for profit, weight in zip(profits, weights)
        ]

    def format_input(self) -> str:
        return format_rows([(len(self.items), self.capacity), *self.items])


class Ising(Solver):
    """The spins of 1 or -1 with the least `spins @ couplings @ spins`. The diagonal must be 0."""

    program_name = "lifeline-ising"

    def __init__(self, couplings: Any) -> None:
        self.spin_count, self.entries = list_entries(couplings, "couplings")
        if any(row == column for row, column, _ in self.entries):
            raise ValueError("the diagonal of couplings must be 0; to apply a field, couple to one more spin")

    def format_input(self) -> str:
        lines = [(row + 1, column + 1, value) for row, column, value in self.entries]
        return format_rows([(self.spin_count, len(lines)), *lines])
