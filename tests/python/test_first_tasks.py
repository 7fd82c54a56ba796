"""The comparison with the caller also covers the root, and the other end of the tree."""

import ctypes

import pytest

import lifeline
from support import run_script
from test_caller_comparison import get_native_weight


class Tree(lifeline.Search):
    """A tree with 2^40 leaves or more. One part of it reads the native weight."""

    def __init__(self, reader):
        self.reader = reader

    def make_root(self):
        return 0, 0, get_native_weight() if self.reader == "make_root" else 1

    def execute(self, task, context):
        depth, index, weight = task
        is_reader = (self.reader, depth, index) in (("root", 0, 0), ("last_leaf", 40, 0))
        weight = get_native_weight() if is_reader else weight
        context.add(weight if depth == 40 and self.reader != "root" else 0)
        for child_index in range(0 if depth == 40 else 1 + weight if self.reader == "root" else 2):
            context.spawn((depth + 1, index + child_index, weight if self.reader == "make_root" else 1))


@pytest.mark.parametrize("reader", ["make_root", "root", "last_leaf"])
def test_native_state_that_no_sample_reads_is_refused(monkeypatch, reader):
    monkeypatch.setattr(ctypes.c_int.in_dll(ctypes.CDLL(None), "optind"), "value", 7)
    with pytest.raises(lifeline.InputError, match="another result.*for the first"):
        lifeline.run(Tree(reader), workers=1, time_limit_s=1)


@pytest.mark.parametrize("element", ["str(index)", "Site()"], ids=["strings", "instances"])
def test_first_tasks_may_depend_on_the_order_of_a_set(tmp_path, monkeypatch, element):
    monkeypatch.setenv("PYTHONHASHSEED", "77")
    source = f"""
        import json, lifeline

        class Site:
            pass

        class Subsets(lifeline.Search):
            def __init__(self):
                self.weights = {{{element}: 3**index for index in range(14)}}

            def make_root(self):
                return tuple(self.weights), 0

            def execute(self, task, context):
                remaining, total = task
                if not remaining:
                    return context.add(total)
                pivot = next(iter(set(remaining)))
                rest = tuple(part for part in remaining if part != pivot)
                for weight in (0, self.weights[pivot]):
                    context.spawn((rest, total + weight))

        print(json.dumps(lifeline.run(Subsets(), workers=1).result))
    """
    assert run_script(tmp_path / "script.py", source) == 2**13 * (3**14 - 1) // 2


def test_imported_functions_of_unseeded_generators_use_those_of_the_node(tmp_path):
    source = """
        import json, sys, lifeline, numpy.random
        from random import random
        from numpy.random import rand

        class Owners(lifeline.Search):
            def make_root(self):
                return 0

            def execute(self, task, context):
                context.add([int(random.__self__ is sys.modules["random"].random.__self__)])
                context.add([int(rand.__self__ is numpy.random.rand.__self__)])

        print(json.dumps(lifeline.run(Owners(), workers=1, job_dir=sys.argv[1]).result))
    """
    assert [run_script(tmp_path / "script.py", source, tmp_path / "job") for _ in range(2)] == [[2]] * 2
