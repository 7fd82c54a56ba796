"""Random types for tasks, states and keys, and the catalog of result types."""

import functools
import operator
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

KEY_TYPES = ["int", "std::uint64_t", "std::int16_t", "std::string"]
SCALAR_TYPES = [*KEY_TYPES, "bool", "char", "float", "double", "long double", "Color"]
SCALAR_TYPES += ["std::bitset<70>", "std::complex<double>"]
# {0} and {1} stand for any type, and {2} for a key type.
COMPOUND_TYPES = [
    "std::vector<{0}>",
    "std::deque<{0}>",
    "std::list<{0}>",
    "std::array<{0}, 2>",
    "std::optional<{0}>",
    "std::variant<{0}, {1}>",
    "std::pair<{0}, {1}>",
    "std::tuple<{0}, {1}>",
    "Fields<{0}, {1}>",
    "CustomEncoding<{0}>",
    "std::set<{2}>",
    "std::multiset<{2}>",
    "std::map<{2}, {0}>",
]
UNORDERED_TYPES = ["std::unordered_set<{2}>", "std::unordered_map<{2}, {0}>"]
# A codec can accept these and return another value.
HAZARDOUS_TYPES = ["DerivedVector", "std::set<unsigned, RotatedOrder>", "PointerHolder"]


def draw_type(generator: random.Random, depth: int = 2, patterns: list[str] = COMPOUND_TYPES) -> str:
    """Draw the outermost type from `patterns`."""
    if depth == 0:
        return generator.choice(SCALAR_TYPES)
    parts = [draw_type(generator, generator.randrange(depth)) for _ in range(2)]
    return generator.choice(patterns).format(*parts, generator.choice(KEY_TYPES))


@dataclass(frozen=True)
class ResultType:
    name: str
    statement: str  # Adds the std::uint64_t `bits` to the value `target`.
    compute_expected: Callable[[list[int]], Any]


def group_values(values: list[int], reduce_group: Callable[[list[int]], int]) -> dict[str, int]:
    keys = {bits % 7 for bits in values}
    return {str(key): reduce_group([bits % 99991 for bits in values if bits % 7 == key]) for key in keys}


def make_extremum_types(wrapper: str, select: Callable[[Any], Any]) -> list[ResultType]:
    return [
        ResultType(
            f"{wrapper}<std::int64_t>",
            "target.add(static_cast<std::int64_t>(bits >> 2) - (std::int64_t{1} << 61));",
            lambda values: (select(values) >> 2) - 2**61,
        ),
        ResultType(
            f"{wrapper}<double>",
            "target.add(static_cast<double>(bits % 1000003) / 16 - 9);",
            lambda values: select([bits % 1000003 for bits in values]) / 16 - 9,
        ),
        ResultType(
            f"{wrapper}<std::pair<int, std::string>>",
            "target.add({static_cast<int>(bits % 5), std::to_string(bits)});",
            lambda values: select([[bits % 5, str(bits)] for bits in values]),
        ),
        ResultType(
            f"std::map<int, {wrapper}<int>>",
            "target[static_cast<int>(bits % 7)].add(static_cast<int>(bits % 99991));",
            lambda values: group_values(values, select),
        ),
    ]


def count_keys(values: list[int]) -> dict[str, int]:
    return Counter(str(bits % 300) for bits in values)


def list_remainders(values: list[int]) -> list[int]:
    return sorted(bits % 2003 for bits in values)


# The types of one family have the same layout, and differ in how they combine or print.
RESULT_FAMILIES: list[list[ResultType]] = [
    *([*pair] for pair in zip(make_extremum_types("Minimum", min), make_extremum_types("Maximum", max))),
    [
        ResultType("Sum<>", "target.add(bits % 1000);", lambda values: sum(bits % 1000 for bits in values)),
        ResultType(
            "XorChecksum",
            "target.bits ^= bits;",
            lambda values: {"bits": functools.reduce(operator.xor, values)},
        ),
        ResultType(
            "OrMask",
            "target.bits |= std::uint64_t{1} << bits % 50;",
            lambda values: {"bits": sum({1 << bits % 50 for bits in values})},
        ),
    ],
    [
        ResultType(
            "std::set<int>",
            "target.insert(static_cast<int>(bits % 2003));",
            lambda values: sorted(set(list_remainders(values))),
        ),
        ResultType("std::multiset<int>", "target.insert(static_cast<int>(bits % 2003));", list_remainders),
        ResultType(
            "std::unordered_set<int>",
            "target.insert(static_cast<int>(bits % 2003));",
            lambda values: lambda actual: sorted(actual) == sorted(set(list_remainders(values))),
        ),
    ],
    [
        ResultType("TopK<std::uint64_t, 5>", "target.add(bits);", lambda values: sorted(values)[::-1][:5]),
        ResultType(
            "TopK<std::uint64_t, 5, std::less<>>", "target.add(bits);", lambda values: sorted(values)[:5]
        ),
        ResultType("TopK<std::uint64_t, 3>", "target.add(bits);", lambda values: sorted(values)[::-1][:3]),
    ],
    [
        ResultType("Histogram<int>", "target.add(static_cast<int>(bits % 300));", count_keys),
        ResultType("std::map<int, std::uint64_t>", "target[static_cast<int>(bits % 300)] += 1;", count_keys),
        ResultType(
            "std::unordered_map<std::string, Sum<>>", "target[std::to_string(bits % 300)].add(1);", count_keys
        ),
    ],
    [
        ResultType(
            "Sum<double>",
            "target.add(static_cast<double>(bits % 1024) / 4);",
            lambda values: sum(bits % 1024 for bits in values) / 4,
        ),
        ResultType(
            "std::array<std::uint64_t, 4>",
            "target[bits % 4] += 1;",
            lambda values: [sum(bits % 4 == index for bits in values) for index in range(4)],
        ),
        ResultType(
            "Maximum<long double>",
            "target.add(static_cast<long double>(bits | 1));",
            lambda values: max(values) | 1,
        ),
    ],
]

HAZARDOUS_RESULT_TYPES = {
    "a sum that overflows": ResultType("Sum<>", "target.add(bits);", sum),
    "a fractional weight": ResultType(
        "Histogram<int>",
        "target.add(static_cast<int>(bits % 300), 0.75);",
        lambda values: {key: 0.75 * count for key, count in count_keys(values).items()},
    ),
    "a NaN among the values": ResultType(
        "Minimum<double>",
        'target.add(bits % 2 == 0 ? std::nan("") : static_cast<double>(bits % 1000003));',
        lambda values: min(bits % 1000003 for bits in values if bits % 2 == 1),
    ),
}
