"""`spawn` and `yield` take a task by value, so the result is that of the plain recursion on any workers."""

import collections
import contextlib
import copy
import dataclasses
import functools
import sys
import time
import typing

import numpy
import pytest

import lifeline
from lifeline import _native
from lifeline._tasks import dump_task, load_task
from processes import wait_until
from support import Calls, run_script
from test_module_state import write_modules

DEPTH = 8


class Board:
    def __init__(self):
        self.spins = [1] * DEPTH

    def __getitem__(self, index):
        return self.spins[index]

    def __setitem__(self, index, spin):
        self.spins[index] = spin


class SlottedBoard:
    __slots__ = ["spins"]
    __init__, __getitem__, __setitem__ = Board.__init__, Board.__getitem__, Board.__setitem__


@dataclasses.dataclass(frozen=True)
class FrozenBoard:
    spins: numpy.ndarray = dataclasses.field(default_factory=lambda: numpy.ones(DEPTH, int))
    __getitem__, __setitem__ = Board.__getitem__, Board.__setitem__


class Spins:
    """Every state has one buffer, whose initial spins are those of the first child."""

    def __init__(self, make_buffer, pass_buffer, is_attribute):
        self.make_buffer, self.pass_buffer = make_buffer, pass_buffer
        self.buffer = make_buffer() if is_attribute else None

    def make_root(self):
        return 0, self.make_buffer() if self.buffer is None else self.buffer

    def make_children(self, state):
        depth, spins = state
        for spin in (1, -1) if depth < DEPTH else ():
            spins[depth] = spin
            yield depth + 1, self.pass_buffer(spins)

    def visit(self, state):
        time.sleep(0.0002)
        depth, spins = state
        return {tuple(int(spins[index]) for index in range(DEPTH)): 1} if depth == DEPTH else None


class SpinEnumeration(Spins, lifeline.Enumeration):
    pass


class SpinSearch(Spins, lifeline.Search):
    def execute(self, state, context):
        context.add(self.visit(state))
        for child in self.make_children(state):
            context.spawn(child)


def pass_itself(buffer):
    return buffer


BUFFERS = [
    (lambda: [1] * DEPTH, pass_itself),
    (lambda: dict.fromkeys(range(DEPTH), 1), pass_itself),
    (lambda: collections.deque([1] * DEPTH), pass_itself),
    (lambda: numpy.ones(DEPTH), pass_itself),
    (lambda: numpy.ones(DEPTH), lambda spins: spins[:]),
    (lambda: numpy.ones(DEPTH, object), pass_itself),
    *((board_type, pass_itself) for board_type in (Board, SlottedBoard, FrozenBoard)),
]


@pytest.mark.parametrize("is_attribute", [False, True], ids=["new", "attribute"])
@pytest.mark.parametrize("search_type", [SpinSearch, SpinEnumeration])
def test_parent_may_change_what_it_has_passed_to_a_child(search_type, is_attribute):
    searches = [search_type(*functions, is_attribute) for functions in BUFFERS]
    for instance in lifeline.run(searches, nodes=2, workers=2).result.instances:
        assert list(instance.result.values()) == [1] * 2**DEPTH, instance


def copy_in_worker(make_task, check_copy):
    """Return `check_copy(task, copy)` for the copy of a spawn, and for that of a move."""

    def add_outcomes(_, context):
        task = make_task()
        copies = (
            _native.copy_task(task)[0],
            load_task(dump_task(task)),
        )
        context.add([int(check_copy(task, task_copy)) for task_copy in copies])

    return lifeline.run(Calls(add_outcomes), workers=1).result


class Desorption(lifeline.Enumeration):
    """`visit` relaxes its state in place, and `make_children` continues from there."""

    def __init__(self):
        self.heights, self.offsets = [3, 0, 2, 0, 4, 1], [0]

    def make_root(self):
        return self.heights, self.offsets, 0

    def visit(self, state):
        heights, offsets, depth = state
        heights[:] = [height % 2 for height in heights]
        offsets[0] += depth
        return sum(heights) + offsets[0]

    def make_children(self, state):
        heights, offsets, depth = state
        for index in range(len(heights) if depth < 4 else 0):
            yield [*heights[:index], heights[index] + 1, *heights[index + 1:]], offsets, depth + 1


@pytest.mark.parametrize("worker_count", [1, 3])
def test_method_may_change_a_state_that_holds_an_object_of_the_search(worker_count):
    def sum_subtree(search, state):
        value = search.visit(state)
        return value + sum(sum_subtree(search, copy.deepcopy(child)) for child in search.make_children(state))

    search = Desorption()
    result = lifeline.run(search, workers=worker_count, compare_with_caller=False).result
    assert result == sum_subtree(search, search.make_root())


def test_copy_keeps_cycles_shared_parts_closures_and_the_order_of_sets():
    def make_task():
        numbers, values = set(range(1000)), [1]
        numbers -= set(range(1000)) - {7, 8, 900}
        ring = [FrozenBoard([]), numbers]
        ring[0].spins.append((ring, ring[0]))
        return ring, values, values, lambda: values

    def check_copy(task, task_copy):
        ring, values, same_values, get_values = task_copy
        is_cyclic = ring[0].spins[0][0] is ring and ring[0].spins[0][1] is ring[0]
        return (
            is_cyclic
            and task[1] is not values is same_values is get_values()
            and list(ring[1]) == list(task[0][1])
        )

    assert copy_in_worker(make_task, check_copy) == [1, 1]


def test_immutable_task_is_not_copied():
    class Pair(typing.NamedTuple):
        left: int
        right: object

    array = numpy.arange(3)
    array.flags.writeable = False
    chain = functools.reduce(lambda parent, index: (index, parent), range(100), ())
    task = Pair(1, (FrozenBoard((1, "a")), frozenset("ab"), numpy.float32(1), array, len, pass_itself, chain))
    assert _native.copy_task(task)[0] is task


class Occupation(numpy.ndarray):
    def __array_finalize__(self, source):
        self.weight = getattr(source, "weight", 1)


def test_copy_keeps_the_attributes_of_a_subclass_of_an_array():
    def make_task():
        occupation = numpy.zeros(2).view(Occupation)
        occupation.weight = 7
        return occupation

    assert copy_in_worker(make_task, lambda _, occupation: occupation.weight == 7) == [1, 1]


@dataclasses.dataclass
class Link:
    parent: object
    depth: int


def test_task_may_be_a_long_chain():
    def check_copy(task, link):
        while link.parent is not None:
            link = link.parent
        return link.depth == 0

    length = 300 if (3, 12) <= sys.version_info < (3, 14) else 5000  # Those limit the depth of C calls.
    assert copy_in_worker(lambda: functools.reduce(Link, range(length), None), check_copy) == [1, 1]


def test_task_whose_reduction_loses_an_attribute_is_refused():
    class Weighted:
        weight = 1

        def __reduce__(self):
            return Weighted, ()

    def spawn_task(_, context):
        task = Weighted()
        task.weight = 7
        context.spawn_unique(0, [task])

    with pytest.raises(lifeline.InputError, match=r"differs from it in `task\[0\]"):
        lifeline.run(Calls(spawn_task), workers=1)


def test_check_accepts_equal_spawns_whose_parts_are_shared_otherwise(capsys):
    class State(typing.NamedTuple):
        species: tuple
        positions: tuple

    class Orderings(lifeline.Enumeration):
        def make_root(self):
            return State((), ())

        def make_children(self, state):
            for name in ("Li", "Fe") if len(state.species) < 10 else ():
                yield State((*state.species, name), (*state.positions, (0, 1), numpy.zeros(1)))

        def visit(self, state):
            return 1

        def get_key(self, state):
            return state.species if len(state.species) % 4 == 0 else None

    with contextlib.suppress(lifeline.InputError):  # The search is too short for the trial with crashes.
        lifeline.check(Orderings(), trials=1)
    assert "every task repeated: equal" in capsys.readouterr().out


MODEL = """
    import numpy

    class Atom:
        def __init__(self, position):
            self.position = position

    def make_move(step):
        return lambda position: position + step

    COORDINATES = numpy.arange(18.0).reshape(3, 6)
    COLUMN_ATOMS = [Atom([COORDINATES[:, index], numpy.float64(1)]) for index in range(6)]
    ARRAY_ATOMS = numpy.array([Atom(index) for index in range(6)], dtype=object)
    MOVES = [make_move(step) for step in (1, -1)]
"""


def test_moved_task_holds_the_unchanged_objects_and_functions(tmp_path):
    write_modules(tmp_path, model=MODEL)
    source = """
        import dataclasses, functools, json, os, pathlib, time, typing
        import lifeline, model, numpy

        @dataclasses.dataclass
        class Site:
            index: int
            neighbors: list = dataclasses.field(default_factory=list, compare=False, repr=False)

            @functools.cached_property
            def cache(self):
                return {}

        class Node(typing.NamedTuple):
            neighbors: list

        def make_move(step):
            return lambda position: position + step

        class Identities(lifeline.Search):
            def __init__(self):
                self.sites, self.node = [Site(index) for index in range(400)], Node([])
                for site in self.sites:
                    site.neighbors += [self.sites[site.index - 1], self.sites[(site.index + 1) % 400]]
                self.node.neighbors.append(self.node)
                self.moves, self.matrix = [make_move(1), make_move(-1)], numpy.eye(3)

            def list_objects(self):
                module_objects = model.COLUMN_ATOMS[1], model.ARRAY_ATOMS[2], *model.MOVES
                return self.sites[7], self.sites, self.node, self.matrix, *self.moves, *module_objects

            def make_root(self):
                return 0, self.list_objects()

            def execute(self, task, context):
                depth, values = task
                values[0].cache[depth] = 1
                context.add([[int(left is not right) for left, right in zip(values, self.list_objects())]])
                if pathlib.Path("/proc/self/comm").read_text().strip() == "lifeline-worker":
                    directory = pathlib.Path(model.__file__).parent
                    (directory / f"pid-{os.getpid()}").touch()
                    time.sleep(0.1 if len(list(directory.glob("pid-*"))) < 2 else 0.002)
                for _ in range(2 if depth < 7 else 0):
                    context.spawn((depth + 1, values))

        print(json.dumps(lifeline.run(Identities(), nodes=2, workers=2).result[0]))
    """
    assert run_script(tmp_path / "script.py", source) == [0] * 10
    assert len(list(tmp_path.glob("pid-*"))) > 1


class Model:
    def __init__(self):
        self.memo, self.weights = {}, [1]


class ModelSearch(lifeline.Search):
    def __init__(self):
        self.model = Model()

    def make_root(self):
        return 0, self.model

    def execute(self, task, context):
        depth, model = task
        self.model.memo[depth] = 1
        context.add(self.get_weight(model))
        for _ in range(2 if depth < DEPTH else 0):
            context.spawn((depth + 1, self.model))


@pytest.mark.parametrize("worker_count", [1, 3])
def test_changed_object_is_an_equal_copy_on_any_number_of_workers(worker_count):
    class Comparing(ModelSearch):
        def get_weight(self, model):
            return [int(model == self.model), int(model is self.model)]

    result = lifeline.run(Comparing(), workers=worker_count, compare_with_caller=False).result
    assert result == [2 ** (DEPTH + 1) - 1, 1]


def test_search_that_needs_the_identity_of_a_changed_object_is_refused():
    class Identifying(ModelSearch):
        def get_weight(self, model):
            return int(model is self.model)

    with pytest.raises(lifeline.InputError, match="identity of an object in a task"):
        lifeline.run(Identifying(), workers=1)


def test_object_whose_deep_copy_is_itself_is_always_a_reference():
    class SharedModel(Model):
        def __deepcopy__(self, memo):
            return self

    class Identifying(ModelSearch):
        def get_weight(self, model):
            time.sleep(0.001)
            return int(model is self.model)

    search = Identifying()
    search.model = SharedModel()
    assert lifeline.run(search, nodes=2, workers=2).result == 2 ** (DEPTH + 1) - 1


def test_client_reads_a_stored_value_that_holds_objects_of_the_search(tmp_path):
    class Storing(ModelSearch):
        def execute(self, task, context):
            lifeline.Table("models").get_or_insert(context, 0, (self.model, self.model.weights))
            while not (tmp_path / "end").exists():
                time.sleep(0.01)

    job = lifeline.submit(Storing(), job_dir=tmp_path / "job", workers=1)
    try:
        client = job.connect()
        model, weights = wait_until(lambda: lifeline.Table("models").find(client, 0), "the value")
        assert model.weights is weights and weights == [1]
    finally:
        (tmp_path / "end").touch()
        job.wait(60)
