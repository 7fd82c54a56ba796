"""A task that moves to another process keeps the identity of the search's objects, and the order of sets."""

import copy
import pickle

import pytest

import lifeline
from lifeline._sets import make_set
from support import run_script, start_script

MODEL = """
class Ion:
    def __init__(self, charge):
        self.charges = [charge]
IONS = {Ion(1) for _ in range(20)}
ION_ORDER = list(IONS)
NAMES = ALIAS = set("abcdefghij")
NAME_ORDER = list(NAMES)
"""

# Each task counts the checks that fail. The tasks wait until two processes have run one.
SCRIPT = """
import copy, dataclasses, functools, json, os, pathlib, threading, time, typing
import lifeline, model, numpy

directory = pathlib.Path(__file__).parent

class Site:
    def __init__(self):
        self.neighbors, self.position, self.memo = set(), numpy.zeros(3), {{}}

    @functools.cached_property
    def weight(self):
        return [1]

class Numbered:
    def __init__(self, number):
        self.number = number

class Slotted:
    __slots__ = ["values"]

class Guarded:
    def __init__(self):
        self.values, self.lock = [1], threading.Lock()
    def __getstate__(self):
        return self.values
    def __setstate__(self, values):
        self.values, self.lock = values, threading.Lock()

@dataclasses.dataclass
class Record:
    values: list
    parent: object = None

class SpecialRecord(Record):
    @functools.cached_property
    def weight(self):
        return 1

class Pair(typing.NamedTuple):
    site: Site
    values: list

class Checks(lifeline.Search):
    def __init__(self):
        {set_up}

    def make_root(self):
        return 0, {value}

    def execute(self, task, context):
        level, value = task
        {statement}
        context.add([[int(not check) for check in [{checks}]], {{os.getpid()}}])
        if pathlib.Path("/proc/self/comm").read_text().strip() == "lifeline-worker":
            (directory / f"pid-{{os.getpid()}}").touch()
            time.sleep(0.1 if len(list(directory.glob("pid-*"))) < 2 else 0.002)
        for _ in range(2 if level < 8 else 0):
            context.spawn((level + 1, value))

failure_counts, pids = lifeline.run(Checks(), nodes=2, workers=2).result
print(json.dumps([failure_counts, len(pids) > 1]))
"""

CASES = {
    "mutable_fields": (
        "self.site, self.slotted, self.guarded = Site(), Slotted(), Guarded(); self.slotted.values = [1]; "
        "self.position = self.site.position",
        "[self.site, self.slotted, self.guarded, self]",
        "pass",
        "value[0] is self.site, value[1] is self.slotted, value[2] is self.guarded, value[3] is self, "
        "self.position is self.site.position",
    ),
    "caches": (
        "self.site = Site(); self.indices = {self.site: 1}",
        "self.site",
        "value.weight; self.site.memo[os.getpid(), level] = 1",
        "value in self.indices, value == self.site, copy.copy(value) != value",
    ),
    "cached_instances": (
        "type(self).sites = functools.cached_property(lambda self: list({Numbered(n) for n in range(9)})); "
        "type(self).sites.__set_name__(type(self), 'sites')",
        "{site: site.number for site in self.sites}",
        "pass",
        "all(value[site] == site.number for site in self.sites), all(site in self.sites for site in value)",
    ),
    "scratch_space": (
        "self.site = Site(); self.position, self.values = self.site.position, []",
        "self.site",
        "self.position[0] = level; self.site.memo[len(self.values)] = 1; self.values.append(1)",
        "self.site.position[0] == level, len(self.site.memo) == len(self.values)",
    ),
    "cycles": (
        "self.sites = {Site() for _ in range(9)}; self.order = list(self.sites); "
        "[site.neighbors.update(self.sites) for site in self.sites]",
        "list(self.sites)",
        "pass",
        "value == self.order, list(self.sites) == self.order, value[0].neighbors == self.sites",
    ),
    "equal_by_value": (
        "self.record, self.pair = SpecialRecord([1]), Pair(Site(), [1]); "
        "self.cyclic = Record([2]); self.cyclic.parent = self.cyclic",
        "(self.record, self.pair, self.cyclic)",
        "pass",
        "value[0] is self.record, value[1] is self.pair, value[2].parent.parent.values == [2]",
    ),
    "chain": (
        "self.sites = [Site() for _ in range(30)]; pairs = list(zip(self.sites, self.sites[1:])); "
        "[(left.neighbors.add(right), right.neighbors.add(left)) for left, right in pairs]",
        "self.sites[3].neighbors",
        "pass",
        "all(site is self.sites[2] or site is self.sites[4] for site in value),",
    ),
    "module": (
        "pass",
        "list(model.IONS)",
        "pass",
        "value == model.ION_ORDER, list(model.IONS) == value, list(model.NAMES) == model.NAME_ORDER, "
        "model.NAMES is model.ALIAS",
    ),
    "set_of_the_search": (
        "self.names = frozenset('abcdefghij'); self.order = list(self.names)",
        "self.names",
        "pass",
        "list(self.names) == self.order, list(value) == self.order",
    ),
    "set_of_a_task": (
        "pass",
        "(numbers := set(range(1000)), numbers.difference_update(set(range(1000)) - {7, 8, 900}), "
        "list(numbers))",
        "pass",
        "list(value[0]) == value[2],",
    ),
}


@pytest.mark.parametrize("set_up, value, statement, checks", CASES.values(), ids=CASES)
def test_stolen_task_passes_the_checks(tmp_path, monkeypatch, set_up, value, statement, checks):
    monkeypatch.setenv("PYTHONHASHSEED", "1")
    (tmp_path / "model.py").write_text(MODEL)
    source = SCRIPT.format(set_up=set_up, value=value, statement=statement, checks=checks)
    failure_counts, has_moved = run_script(tmp_path / "script.py", source)
    assert has_moved and failure_counts == [0] * len(failure_counts)


def test_identity_of_an_object_that_the_first_tasks_change_is_refused(tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    source = SCRIPT.format(
        set_up="self.site = Site()",
        value="self.site",
        statement="self.site.memo[os.getpid()] = 1",
        checks="value is self.site",
    )
    process = start_script(tmp_path / "script.py", source)
    _, diagnostics = process.communicate(timeout=120)
    assert process.returncode == 1 and "InputError: the result depends on" in diagnostics, diagnostics


class Board:
    def __init__(self):
        self.moves = []


class Moves(lifeline.Search):
    """Its root is an attribute, and the last child of each task takes over that task's board."""

    def __init__(self):
        self.start = Board()

    def make_root(self):
        return self.start

    def execute(self, board, context):
        if len(board.moves) == 12:
            return context.add({tuple(board.moves): 1})
        for move, child in enumerate([copy.deepcopy(board), board]):
            child.moves.append(move)
            context.spawn(child)


def test_task_may_change_an_object_of_the_search_in_place():
    assert list(lifeline.run(Moves(), nodes=2, workers=2).result.values()) == [1] * 2**12


def test_repeated_root_has_its_initial_state():
    class Repetition(Moves):
        def execute(self, board, context):
            board.moves.append(1)
            context.add(len(lifeline._loading.get_methods(0)["make_root"]().moves))

    assert lifeline.run(Repetition(), workers=1, compare_with_caller=False).result == 0


def test_value_of_a_table_changes_no_object_of_the_search():
    class Storing(Moves):
        def execute(self, board, context):
            table = lifeline.Table("boards")
            table.get_or_insert(context, 0, [board])
            is_identical = table.find(context, 0)[0] is board
            board.moves.append(1)
            context.add([int(is_identical), len(table.find(context, 0)[0].moves), len(board.moves)])

    assert lifeline.run(Storing(), workers=1, compare_with_caller=False).result == [1, 0, 1]


@pytest.mark.parametrize("base_type", [set, frozenset])
def test_ordered_set_behaves_like_its_base_type(base_type):
    assert type(make_set(base_type, (1, 2, 3))) is base_type
    numbers = make_set(base_type, (3, 1, 2))
    for duplicate in (numbers, numbers.copy(), copy.deepcopy(numbers), pickle.loads(pickle.dumps(numbers))):
        assert isinstance(duplicate, base_type) and duplicate == {1, 2, 3} and list(duplicate) == [3, 1, 2]
    assert eval(repr(numbers)) == numbers and list(type(numbers)([5])) == [5]
    if base_type is set:
        numbers ^= {0, 1}
        assert list(numbers) == [3, 2, 0]
    else:
        assert hash(numbers) == hash(frozenset(numbers))
