"""Inputs of the solvers whose optima are known without them, and checks of the solvers' witnesses."""

import bisect
import itertools
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from processes import Document


@dataclass(frozen=True)
class Instance:
    program: str
    lines: list[str]
    optimum: int
    # Asserts that a witness is feasible, and returns its objective value.
    evaluate_witness: Callable[[list[int]], int]

    def write_file(self, directory: Path) -> Path:
        path = directory / "input.txt"
        path.write_text("".join(f"{line}\n" for line in self.lines))
        return path

    def assert_optimal(self, result: Document) -> None:
        assert result["optimum"] == self.optimum
        assert self.evaluate_witness(result["witness"]) == self.optimum


def make_code_graph(words: Sequence[int], min_distance: int, optimum: int) -> Instance:
    """Two words are adjacent if their Hamming distance is at least `min_distance`."""
    edges = {
        (first, second)
        for first, second in itertools.combinations(range(1, len(words) + 1), 2)
        if (words[first - 1] ^ words[second - 1]).bit_count() >= min_distance
    }

    def evaluate_witness(vertices: list[int]) -> int:
        assert set(itertools.combinations(vertices, 2)) <= edges
        return len(vertices)

    lines = [f"p edge {len(words)} {len(edges)}", *(f"e {first} {second}" for first, second in edges)]
    return Instance("lifeline-clique", lines, optimum, evaluate_witness)


def make_hamming_graph(length: int, min_distance: int, optimum: int) -> Instance:
    return make_code_graph(range(2**length), min_distance, optimum)


def list_constant_weight_words(length: int, weight: int) -> list[int]:
    return [sum(1 << bit for bit in bits) for bits in itertools.combinations(range(length), weight)]


def make_johnson_graph(length: int, weight: int, min_distance: int, optimum: int) -> Instance:
    return make_code_graph(list_constant_weight_words(length, weight), min_distance, optimum)


def make_planted_knapsack(item_count: int, seed: int) -> Instance:
    """Profits equal weights, and every sum is 0 or 1 modulo 1000.

    So the planted subset, which is 500 below the capacity, is optimal, although no bound shows it.
    """
    generator = random.Random(seed)
    weights = [1000 * generator.randrange(1, 10**14) + (index == 0) for index in range(item_count)]
    optimum = weights[0] + sum(generator.sample(weights[1:], item_count // 2))

    def evaluate_witness(indices: list[int]) -> int:
        assert len(set(indices)) == len(indices) and min(indices) >= 0
        return sum(weights[index] for index in indices)

    lines = [f"{item_count} {optimum + 500}", *(f"{weight} {weight}" for weight in weights)]
    return Instance("lifeline-knapsack", lines, optimum, evaluate_witness)


def list_signed_sums(numbers: Sequence[int]) -> list[int]:
    sums = [0]
    for number in numbers:
        sums = [total + sign * number for total in sums for sign in (1, -1)]
    return sorted(sums)


def make_partition_spin_glass(spin_count: int, seed: int) -> Instance:
    """With the couplings w_i * w_j, the energy is ((sum of w_i * s_i)^2 - sum of w_i^2) / 2.

    The least signed sum comes from the sorted sums of the two halves of the numbers.
    """
    generator = random.Random(seed)
    numbers = [generator.randrange(1, 2**27) for _ in range(spin_count)]
    first_sums = list_signed_sums(numbers[::2])
    difference = min(
        abs(total - first_sums[min(bisect.bisect_left(first_sums, total), len(first_sums) - 1)])
        for total in list_signed_sums(numbers[1::2])
    )
    pairs = list(itertools.combinations(range(spin_count), 2))

    def evaluate_witness(spins: list[int]) -> int:
        assert len(spins) == spin_count and set(spins) <= {1, -1}
        return sum(numbers[i] * numbers[j] * spins[i] * spins[j] for i, j in pairs)

    lines = [f"{spin_count} {len(pairs)}", *(f"{i + 1} {j + 1} {numbers[i] * numbers[j]}" for i, j in pairs)]
    optimum = (difference**2 - sum(number**2 for number in numbers)) // 2
    return Instance("lifeline-ising", lines, optimum, evaluate_witness)
