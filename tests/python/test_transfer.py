"""The nodes get the search that the caller has, and a job directory accepts exactly that search again."""

import textwrap

import pytest

from support import run_script
from test_module_state import write_modules

# Only the root evaluates the expression, and the comparison of subtrees does not reach it.
SCRIPT = """
import abc, collections, dataclasses, enum, functools, json, multiprocessing, pickle, sys, typing
import lifeline, numpy

{definitions}

def evaluate():
    return repr({expression})

class Evaluation(lifeline.Search):
    def make_root(self):
        return 0

    def execute(self, depth, context):
        if depth == 0:
            context.add({{evaluate()}})
        if depth < 1500:
            context.spawn(depth + 1)

try:
    result = lifeline.run(Evaluation(), workers=1, job_dir=sys.argv[1]).result
    print(json.dumps([evaluate(), *result]))
except lifeline.InputError as error:
    print(json.dumps(str(error)))
"""

# The definitions of a script, and an expression.
CASES = {
    "constants_of_their_own_class": (
        """
        WEIGHTS = [3, 5]
        @dataclasses.dataclass(frozen=True, slots=True)
        class Site:
            x: int
            def __hash__(self): return WEIGHTS[self.x % 2] * self.x
            def is_defect(self): return self in DEFECTS and self in Site.LABELS
        DEFECTS = {Site(1), Site(2)}
        Site.LABELS = {Site(1): "vacancy"}
        class Vector(typing.NamedTuple):
            x: int
            def list_neighbors(self): return [Vector(self.x + step.x) for step in STEPS]
        STEPS = [Vector(1), Vector(-1)]
        @dataclasses.dataclass(frozen=True, slots=True)
        class Cell:
            origin: Site = Site(2)
        """,
        "[Site(1).is_defect(), Site(3).is_defect(), Vector(0).list_neighbors(), Cell().origin in DEFECTS]",
    ),
    "enums": (
        """
        class Element(enum.Enum):
            LI = 3, 1
            FE = IRON = 26, 3
            def __init__(self, number, charge): self.charge = charge
        Element.LI.color = "red"
        class Axes(enum.Flag):
            NONE, X, Y, PLANE = 0, 1, 2, 3
        class Spin(enum.IntEnum):
            DOWN, UP = -1, 1
        class Phase(str, enum.Enum):
            SOLID = "s"
        COMBINATIONS = {Axes.X | Axes.Y: ~Axes.X}
        """,
        "[Element.FE.charge, Element.LI.color, Element.__members__, Element((26, 3)), list(Axes), Axes.NONE, "
        "COMBINATIONS[Axes.PLANE], Spin(-1) * 2, Phase('s').upper(), pickle.loads(pickle.dumps(Spin.UP))]",
    ),
    "class_members": (
        """
        REGISTRY = []
        class Meta(abc.ABCMeta):
            def __init__(cls, name, *arguments):
                super().__init__(name, *arguments)
                REGISTRY.append(name)
        class Lattice(metaclass=Meta):
            zeta, count, alpha = [1], 4, 2
            def __init_subclass__(cls): REGISTRY.append(cls.__name__.lower())
        class Square(Lattice):
            count = 4
        class Cubic(Lattice):
            count = 6
        class Layer(Square, Cubic):
            pass
        Lattice.register(int)
        Item = typing.TypeVar("Item")
        class Box(typing.Generic[Item]):
            def get_item(self, item: Item) -> Item: return item
        class Options(typing.TypedDict):
            size: int
        """,
        "[Layer.count, REGISTRY, isinstance(1, Lattice), [name for name in vars(Lattice) if name[0] != '_'], "
        "Box[int]().get_item(1), Options(size=1)]",
    ),
    "functions": (
        """
        def make_accessors(value):
            def set_value(new_value):
                nonlocal value
                value = new_value
            return (lambda: value), set_value
        get_value, set_value = make_accessors(1)
        @functools.singledispatch
        def describe(value): return "other"
        describe.register(int, lambda value: "int")
        @dataclasses.dataclass
        class Model:
            function: typing.Callable = get_value
        """,
        "[set_value(7), get_value(), describe(1), describe(''), Model().function()]",
    ),
    "subclasses_of_containers": (
        """
        class Occupation(numpy.ndarray):
            def __array_finalize__(self, source): self.weight = getattr(source, "weight", 1)
        class Composition(collections.Counter):
            pass
        class Kelvin(float):
            def __new__(cls, celsius): return super().__new__(cls, celsius + 273)
        class Pair(tuple):
            def __new__(cls, left, right): return super().__new__(cls, (left, right))
        occupation, composition = numpy.zeros(2).view(Occupation), Composition("aab")
        occupation.weight = composition.charge = 7
        VALUES = [Kelvin(1), Pair(1, 2)]
        """,
        "[occupation.weight, composition.charge, composition, VALUES]",
    ),
    "linked_keys": (
        """
        class Site:
            index = 0
            def __init__(self, index): self.neighbors, self.index = set(), index
            def __hash__(self): return self.index
            def __eq__(self, other): return self.index == other.index
        SITES = [Site(index) for index in range(2000)]
        for site in SITES:
            site.neighbors.update([SITES[site.index - 1], SITES[(site.index + 1) % 2000]])
        """,
        "[sum(Site(site.index - 1) in site.neighbors for site in SITES), list(vars(SITES[0]))]",
    ),
    "sets": (
        """
        sites = set(range(64))
        for site in set(range(64)) - {3, 9, 16}:
            sites.discard(site)
        MASKS = {1, 1 << 15000}
        class Species(typing.NamedTuple):
            name: str
        class Ion:
            def __init__(self, names): self.names = frozenset(names)
        SPECIES, IONS = set(map(Species, "abcdefgh")), {Ion(name + "z") for name in "abcdefgh"}
        """,
        "[sites.pop(), sites.pop(), len(MASKS), len(SPECIES), len(IONS)]",
    ),
    "arrays": (
        """
        import os
        SITES = numpy.frombuffer(bytearray(os.urandom(32)), numpy.dtype("i1, f8", align=True))
        SITES["f0"], SITES["f1"] = 1, 0.5
        COLUMN = numpy.arange(6, dtype=numpy.longdouble).reshape(3, 2)[:, 1]
        def mask_first(array):
            array[0] = numpy.ma.masked
            return int(array.sum())
        """,
        "[SITES.tolist(), float(COLUMN.sum()), mask_first(numpy.ma.array([1, 2], mask=False))]",
    ),
    "standard_pickle_in_a_task": (
        """
        class Board:
            size = 1
        def square(value): return value * value
        def square_in_pool():
            with multiprocessing.get_context("fork").Pool(1) as pool:
                return pool.map(square, [3])
        """,
        "[pickle.loads(pickle.dumps(Board())).size, square_in_pool()]",
    ),
    "recursion_limit": ("sys.setrecursionlimit(7777)", "sys.getrecursionlimit()"),
    "compiled_function": (
        """
        import uuid
        class Dispatcher:
            __module__ = "json"
            def __init__(self, function):
                self._uuid = uuid.uuid4().hex
                functools.update_wrapper(self, function)
            def __call__(self): return self.__wrapped__()
        get_weight = Dispatcher(lambda: 7)
        """,
        "get_weight()",
    ),
}


def evaluate_twice(directory, definitions, expression):
    """Return the values in a script and on its node, or the text of the refusal."""
    source = SCRIPT.format(definitions=textwrap.dedent(definitions), expression=expression)
    return run_script(directory / "script.py", source, directory / "job")


@pytest.mark.parametrize("definitions, expression", CASES.values(), ids=CASES)
def test_node_has_the_definitions_and_a_second_run_has_the_same_job(
    tmp_path, monkeypatch, definitions, expression
):
    for hash_seed in "12":
        monkeypatch.setenv("PYTHONHASHSEED", hash_seed)
        outcome = evaluate_twice(tmp_path, "\n" * int(hash_seed) + textwrap.dedent(definitions), expression)
        assert isinstance(outcome, list) and outcome[0] == outcome[1], outcome


def test_tree_of_scipy_has_a_stable_digest(tmp_path):
    pytest.importorskip("scipy.spatial")
    definitions = "import scipy.spatial\nTREE = scipy.spatial.cKDTree(numpy.arange(200.0).reshape(100, 2))"
    assert [evaluate_twice(tmp_path, definitions, "int(TREE.query([9, 9])[1])") for _ in "12"] == [
        ["4", "4"]
    ] * 2


@pytest.mark.parametrize(
    "definitions, path",
    [
        ("class Charge(enum.Enum):\n    IRON = NUMBER\nVALUE = set(Charge)", "._value_"),
        ("VALUE = {frozenset([1, NUMBER]): 1}", "list(VALUE)[0]"),
        (
            "class Site:\n    pass\nVALUE = [Site()]\nVALUE[0].charge = numpy.full(2, NUMBER)",
            "VALUE[0].charge",
        ),
        ("VALUE = [[0]] * 2 if NUMBER == 2 else [[0], [0]]", "VALUE[1]"),
        ("VALUE = [lambda: NUMBER]", "VALUE[0].__code__"),
    ],
)
def test_job_directory_names_the_edited_part(tmp_path, definitions, path):
    outcomes = [
        evaluate_twice(tmp_path, definitions.replace("NUMBER", number), "len(VALUE)") for number in "23"
    ]
    assert (
        isinstance(outcomes[0], list)
        and "other data or source code" in outcomes[1]
        and f"{path}`" in outcomes[1]
    )


@pytest.mark.parametrize(
    "definitions, path",
    [
        (
            """
            class Site:
                def __init__(self): self.charge = 1
                def __reduce__(self): return Site, ()
            VALUE = [Site()]
            VALUE[0].charge = 7
            """,
            "`VALUE[0].charge`",
        ),
        (
            """
            @dataclasses.dataclass(unsafe_hash=True)
            class Site:
                index: int
            VALUE = {Site(1): 1}
            next(iter(VALUE)).index = 2
            """,
            "`VALUE`",
        ),
    ],
    ids=["omitted_attribute", "changed_key"],
)
def test_object_that_a_pickle_changes_is_refused_by_name(tmp_path, definitions, path):
    assert f"{path} would differ on the nodes" in evaluate_twice(tmp_path, definitions, "len(VALUE)")


def test_nodes_get_the_changed_members_of_a_module(tmp_path):
    source = """
        import abc, enum, numpy
        class Element(enum.Enum):
            IRON = 26
        class Shells(enum.Enum):
            IRON = [2]
        Element.IRON.charge = Element.IRON.spin = 2
        class Crystal(abc.ABC):
            pass
        class Field(numpy.ndarray):
            pass
        FIELD = numpy.zeros(1).view(Field)
        FIELD.unit = "T"
    """
    write_modules(tmp_path, model=source)
    definitions = """
        import model
        model.Element.IRON.charge, model.FIELD.unit = 3, "G"
        del model.Element.IRON.spin
        model.Shells.IRON.value.append(8)
        model.Crystal.register(int)
    """
    expression = (
        "[model.Element.IRON.charge, hasattr(model.Element.IRON, 'spin'), model.Shells.IRON.value, "
        "model.FIELD.unit, isinstance(1, model.Crystal)]"
    )
    assert evaluate_twice(tmp_path, definitions, expression) == ["[3, False, [2, 8], 'G', True]"] * 2
