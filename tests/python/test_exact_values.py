"""Nodes compare and convert values as Python does, or refuse them."""

import collections
import ctypes
import dataclasses
import decimal
import enum
import math
import typing
from fractions import Fraction

import numpy
import pytest

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from support import Calls, add_all


@dataclasses.dataclass(frozen=True, order=True)
class Ring:
    beads: tuple
    note: str = dataclasses.field(default="default", compare=False)


@dataclasses.dataclass(frozen=True)
class Necklace:
    beads: tuple

    def __eq__(self, other):
        return sorted(self.beads) == sorted(other.beads)

    def __hash__(self):
        return sum(self.beads)


@dataclasses.dataclass(eq=False)
class Site:
    element: str


@dataclasses.dataclass(frozen=True, eq=False)
class LabeledRing(Ring):
    """It inherits an `__eq__` that ignores the label."""

    label: int = 0


class Spin(float, enum.Enum):
    down = -0.5
    up = 0.5


class Marker(bytes, enum.Enum):
    start = b"s"


class Element(enum.Enum):
    iron = 26
    cobalt = 27

    def __eq__(self, other):
        return isinstance(other, Element) and self.value == other.value

    def __hash__(self):
        return self.value


class Parity(enum.Enum):
    one = 1
    three = 3

    def __eq__(self, other):
        return self.value % 2 == other.value % 2

    def __hash__(self):
        return self.value % 2


def derive_class(base, *method_names):
    members = {name: lambda self, other: True for name in method_names}
    return type(f"Derived{base.__name__}", (base,), {**members, "__hash__": lambda self: 0})


def list_subclass_instances(*method_names):
    values = [(1,), [1], "a", b"a", 1, 1.5, 1j, frozenset({1}), {1}, {1: 2}]
    return [
        *(derive_class(type(value), *method_names)(value) for value in values),
        derive_class(Ring, *method_names)((1,)),
        numpy.zeros(2).view(derive_class(numpy.ndarray, *method_names)),
    ]


def list_accepted(make_values, use_value, message):
    """Return the class names of the values for which `use_value` raises no TypeError with `message`."""

    def use_values(_, context):
        context.add(set())
        for value in make_values():
            try:
                use_value(value, context)
            except TypeError as error:
                assert message in str(error)
            else:
                context.add({type(value).__name__})

    return lifeline.run(Calls(use_values), workers=1).result


@pytest.mark.parametrize(
    "use_key",
    [
        lambda key, context: lifeline.Table("table").find(context, ("outer", key)),
        lambda key, context: lifeline.Accumulator("histogram").add(context, {key: 1}),
        lambda key, context: lifeline.Accumulator("union").add(context, {(frozenset({key}),)}),
    ],
    ids=["key", "dict", "set"],
)
def test_key_with_another_equality_is_refused(use_key):
    def make_keys():
        keys = [Necklace((0, 1)), Site("O"), LabeledRing((1,)), Parity.one, Ring((1,))]
        return [*keys, *list_subclass_instances("__eq__")]

    assert list_accepted(make_keys, use_key, "use a canonical key") == {"Ring"}


@pytest.mark.parametrize("method_name", ["__lt__", "__gt__"])
def test_item_with_another_order_is_refused(method_name):
    def add_item(item, context):
        lifeline.Accumulator("least").add(context, lifeline.Minimum((0, item)))

    def make_items():
        return [Ring((1,)), *list_subclass_instances(method_name)]

    assert list_accepted(make_items, add_item, "cannot call `__lt__`") == {"Ring"}


def test_time_with_a_unit_is_refused():
    def make_keys():
        return [numpy.timedelta64(1, "ns"), numpy.timedelta64(1, "Y"), numpy.datetime64(1, "ns")]

    assert not list_accepted(make_keys, lambda key, context: context.spawn_unique(key, 0), "cannot contain")


def test_keys_with_a_known_equality_are_merged_as_in_python():
    def claim_keys(_, context):
        keys = [
            *(collections.Counter(a=1, b=0), collections.Counter(a=1), collections.Counter(a=2)),
            *(Spin.up, 0.5, Fraction(1, 2), Fraction(1, 3), Marker.start, b"s"),
            *(Element.iron, Element.cobalt, Element.iron, Ring((1,), "a"), Ring((1,), "b")),
            *((1,), [1], "a", b"a", 1, 1.5, 1j, {1}, {1: 2}),
            *list_subclass_instances()[:-1],
        ]
        claims = [lifeline.Table("keys").claim(context, key, index) for index, key in enumerate(keys)]
        assert claims == [key not in keys[:index] for index, key in enumerate(keys)]
        context.add(sum(claims))

    assert lifeline.run(Calls(claim_keys), workers=1).result == 18


def test_items_and_witnesses_keep_their_types():
    ordered = collections.OrderedDict([("b", 1), ((2, frozenset({3})), [4]), ("a", 5)])
    values = [ordered, Spin.down, Marker.start, Necklace((1, 0)), Site("O"), 2.0**70]

    def add_values(_, context):
        lifeline.MinimumRecord("record").update(context, 0, values)
        assert repr(lifeline.MinimumRecord("record").read_uncommitted(context)[1]) == repr(values)
        context.add({"item": lifeline.Minimum((0, values)), "spins": {Spin.up: 1}, "sum": Spin.up})

    result = lifeline.run(Calls(add_values), workers=1).result
    assert repr(result["item"]) == repr((0, values))
    assert [type(key) for key in result["spins"]] == [Spin] and result["sum"] == 0.5


@dataclasses.dataclass
class Configuration:
    spins: tuple
    energy = _energy = 0.0

    def __post_init__(self):
        self.moments, self.model = numpy.array(self.spins), object()


def add_configuration(energy, context):
    configuration = Configuration((1, -1))
    configuration.energy, configuration._energy = energy, -1.0
    context.add(lifeline.Minimum((0, configuration)))


def test_dataclass_keeps_the_attributes_that_are_no_fields():
    _, witness = lifeline.run(Calls(add_configuration, [-6.0]), workers=1).result
    assert (witness.energy, witness.moments.tolist(), hasattr(witness, "model")) == (-6.0, [1, -1], False)
    assert witness._energy == -1.0


@mark_known_issue("a private attribute that is no plain data may be more than a cache", True)
def test_dataclass_may_have_a_private_cache_with_a_class_default():
    @dataclasses.dataclass
    class Cell:
        _cache = {}

        def __post_init__(self):
            self._cache = {0: Fraction(1, 3) if HAS_TRIGGER else 1}

    search = Calls(lambda _, context: context.add(lifeline.Minimum((0, Cell()))))
    try:
        assert lifeline.run(search, workers=1).result[0] == 0
    except TypeError as error:
        assert_promise(False, str(error), "a result cannot contain `Cell._cache`" in str(error))


def test_attribute_may_hold_any_value_of_its_class():
    @dataclasses.dataclass
    class Cell:
        _gap = math.nan

        def __post_init__(self):
            self._gap = Cell._gap

    search = Calls(lambda _, context: context.add(lifeline.Minimum((0, Cell()))))
    assert math.isnan(lifeline.run(search, workers=1).result[1]._gap)


@dataclasses.dataclass(frozen=True)
class Composition:
    formula: str
    _hash = None

    def __hash__(self):
        if self._hash is None:
            object.__setattr__(self, "_hash", hash(self.formula))
        return self._hash


def test_hash_that_a_worker_has_cached_stays_there():
    def add_key(_, context):
        key = Composition("FeO")
        context.add(({key: 1}, lifeline.Minimum(key)))

    counts, item = lifeline.run(Calls(add_key), workers=1, compare_with_caller=False).result
    assert (counts[Composition("FeO")], hash(item)) == (1, hash("FeO"))


def test_attribute_that_would_return_with_the_value_of_its_class_is_refused():
    with pytest.raises(TypeError, match="`Configuration.energy`"):
        lifeline.run(Calls(add_configuration, [decimal.Decimal(6)]), workers=1)


def test_table_returns_the_owner_of_a_claim():
    class Point(typing.NamedTuple):
        x: int

    def claim_keys(_, context):
        table = lifeline.Table("owners")
        for key, owner in enumerate([Ring((1, 2), "note"), (Ring(()), 1), Point(1), Element.iron]):
            assert table.claim(context, key, owner) and table.find(context, key) == owner
            context.add(1)

    assert lifeline.run(Calls(claim_keys), workers=1).result == 4


def test_array_is_summed_in_any_layout():
    def add_arrays(_, context):
        for values in (numpy.array([1.5, 2.5]), numpy.array([3, 4])):
            swapped = values.astype(values.dtype.newbyteorder())
            element_type = numpy.ctypeslib.as_ctypes_type(values.dtype)
            arrays = [
                numpy.ctypeslib.as_array((element_type * 2)(*values)),
                numpy.ctypeslib.as_array((ctypes.c_float * 2)(*values)).astype(values.dtype),
                numpy.frombuffer(bytes(4) + values.tobytes(), values.dtype, offset=4),
                swapped,
                swapped.byteswap().view(swapped.dtype.newbyteorder()),
                values.repeat(2)[::2],
            ]
            for array in arrays:
                context.add({values.dtype.kind: array, "empty": array[:0]})

    result = lifeline.run(Calls(add_arrays), workers=1).result
    assert {name: array.tolist() for name, array in result.items()} == {
        "f": [9, 15],
        "i": [18, 24],
        "empty": [],
    }


@pytest.mark.parametrize(
    "addends", [[0, numpy.arange(3), 2, numpy.arange(3)], [numpy.arange(3), 0.5], [0, numpy.ones((2, 2)), 0]]
)
def test_number_is_added_to_each_element_of_an_array(addends):
    result, expected = add_all(addends), sum(addends)
    assert (result.tolist(), result.dtype) == (expected.tolist(), expected.dtype)


def test_sum_of_an_array_and_a_larger_integer_is_refused():
    with pytest.raises(Exception, match="an int beyond int64"):
        add_all([2**63, numpy.arange(3)])


def test_sum_of_a_float_and_a_larger_integer_is_refused():
    with pytest.raises(Exception, match="an int beyond"):
        add_all([10**400, 0.5])


def test_register_refuses_a_number_that_is_no_integer():
    class Updates(Calls):
        def set_up(self, context):
            register = lifeline.Register("register")
            register.create(context, numpy.int8(7))
            methods = [register.create, register.write, register.fetch_add]
            methods += [register.update_min, register.update_max]
            methods += [lambda context, value: register.compare_exchange(context, value, 0)]
            methods += [lambda context, value: register.compare_exchange(context, 7, value)]
            for value in (2.75, numpy.float32(2.75), Fraction(11, 4), decimal.Decimal("2.75")):
                for method in methods:
                    with pytest.raises(TypeError):
                        method(context, value)

    search = Updates(lambda _, context: context.add(lifeline.Register("register").read(context)))
    assert lifeline.run(search, workers=1).result == 7


class DigitSum(lifeline.BranchAndBound):
    """The best of the sums of four digits from 0 to 2, beside an offset that no float holds."""

    value_type = int

    def __init__(self, goal, offset, make_bound):
        self.goal, self.offset, self.make_bound = goal, offset, make_bound
        self.sign = 1 if goal == "maximize" else -1

    def make_root(self):
        return ()

    def make_children(self, state):
        return [(*state, digit) for digit in range(3)] if len(state) < 4 else []

    def get_bound(self, state):
        return self.make_bound(2 * self.offset + self.sign * (2 * sum(state) + 5 * (4 - len(state)))) / 2

    def get_value(self, state):
        return self.offset + self.sign * sum(state) if len(state) == 4 else None


@pytest.mark.parametrize(
    ("goal", "offset", "make_bound"),
    [
        ("maximize", 2**60, Fraction),
        ("maximize", -(2**60), decimal.Decimal),
        ("minimize", 2**60, numpy.longdouble),
        ("minimize", 2**63 - 2, Fraction),
    ],
)
def test_bound_beyond_the_precision_of_a_float_is_exact(goal, offset, make_bound):
    search = DigitSum(goal, offset, make_bound)
    assert lifeline.run(search, workers=1).result.optimum == offset + 8 * search.sign


@pytest.mark.parametrize("bit_count", [70, 2000])
def test_initial_solution_may_hold_a_large_integer(tmp_path, bit_count):
    witness = [2**bit_count - 1, -(2**bit_count) + 1, 2.0**70, math.pi]

    class Fixed(lifeline.BranchAndBound):
        def make_root(self):
            return witness

        def make_children(self, state):
            return None

        def get_bound(self, state):
            return 0

        def get_value(self, state):
            assert repr(state) == repr(witness)
            return 0

        evaluate_witness = get_value

    lifeline.run(Fixed(), workers=1, job_dir=tmp_path / "job")
    for solution in (witness, tmp_path / "job/result.json"):
        assert lifeline.run(Fixed(), workers=1, initial_solution=solution).result.witness == witness


@pytest.mark.parametrize("convert_matrix", [lambda matrix: matrix, list], ids=["array", "rows"])
def test_solvers_omit_masked_entries(convert_matrix):
    distances = numpy.array([[0, 1, 9, 9], [1, 0, 1, 9], [9, 1, 0, 1], [9, 9, 1, 0]])
    path_graph = convert_matrix(numpy.ma.masked_greater(distances, 5))
    assert lifeline.run(lifeline.Clique(path_graph), workers=1).result.optimum == 2
    assert lifeline.run(lifeline.Ising(path_graph), workers=1).result.optimum == -6
