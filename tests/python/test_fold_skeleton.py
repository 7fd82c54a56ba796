"""`lifeline.Fold`, against its recursion."""

import math

import numpy
import pytest

import lifeline
from support import run_with_faults, throttle_task

MODULUS = 2**89 - 1


class Expression(lifeline.Fold):
    """Levels of sums and of products alternate, and each state squares its total."""

    def make_root(self):
        return 0, 1

    def make_children(self, state):
        depth, index = state
        return [(depth + 1, 3 * index + offset) for offset in range(2 + index % 2)] if depth < 10 else None

    def get_initial_value(self, state):
        throttle_task()
        return state[1]

    def combine_values(self, state, total, value):
        return (total * value if state[0] % 2 else total + value) % MODULUS

    def finish_value(self, state, total):
        return (total * total + state[1]) % MODULUS


def fold_recursively(search, state):
    total = search.get_initial_value(state)
    for child in search.make_children(state) or []:
        total = search.combine_values(state, total, fold_recursively(search, child))
    return search.finish_value(state, total)


class LatticePaths(lifeline.Fold):
    """Without its keys, the tree would have 10^59 states."""

    def make_root(self):
        return 100, 100

    def make_children(self, point):
        if 0 not in point:
            yield from [(point[0] - 1, point[1]), (point[0], point[1] - 1)]

    def get_initial_value(self, point):
        return int(0 in point)

    def get_key(self, point):
        return point


class Polynomial(lifeline.Fold):
    """The coefficients of (1 + x)^16, as a tree of products."""

    def make_root(self):
        return 16

    def make_children(self, exponent):
        return [exponent // 2] * 2 if exponent > 1 else []

    def get_initial_value(self, exponent):
        return numpy.array([1, 1] if exponent == 1 else [1])

    def combine_values(self, _, total, value):
        return numpy.convolve(total, value)


def test_value_survives_faults(tmp_path):
    search = Expression()
    expected_value = fold_recursively(search, search.make_root())
    assert run_with_faults(search, tmp_path / "job").result == expected_value


def test_keys_memoize_sums_of_any_size():
    assert lifeline.run(LatticePaths(), nodes=2, workers=2).result == math.comb(200, 100)


def test_values_may_be_arrays():
    result = lifeline.run(Polynomial(), nodes=2, workers=2).result
    assert isinstance(result, numpy.ndarray) and list(result) == [math.comb(16, k) for k in range(17)]


@pytest.mark.parametrize("method_name", ["get_initial_value", "combine_values", "finish_value"])
def test_exception_of_a_method_is_raised(method_name):
    search = type("Failing", (Expression,), {method_name: lambda *_: 1 / 0})()
    with pytest.raises(ZeroDivisionError):
        lifeline.run(search, workers=1)
