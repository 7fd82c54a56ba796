"""The keys, ordered items and addends of a search. Each `body` is an expression."""

from fragment import Fragment

# A function of `number` from 0 to 127, whose `variant` selects among equal keys.
KEYS = {
    "integer": Fragment("number"),
    "mixed_numbers": Fragment("[int, float, np.int64, np.float32, np.uint8][variant % 5](number)"),
    "booleans": Fragment("(number // 2, [bool, int, np.bool_][variant % 3](number % 2))"),
    "signed_zero": Fragment("(number, [0.0, -0.0, 0][variant % 3])"),
    "large_integers": Fragment("2**64 + number // 2 if number % 2 else [int, float][variant % 2](2**number)"),
    "adjacent_floats": Fragment("1 + number * 2.0**-52"),
    "long_double": Fragment("1 + np.longdouble(number) / 2**60", refusal="longdouble|float128"),
    "fraction": Fragment("number / 4 if variant % 2 else Fraction(number, 4)", refusal="Fraction"),
    "decimal": Fragment("Decimal(str(number) + ['', '.0', '.00'][variant % 3])", refusal="Decimal"),
    "complex": Fragment("complex(number, 0) if variant % 2 else number", refusal="complex"),
    "strings": Fragment("[str, np.str_][variant % 2]('é$\\U0001f600' + str(number))"),
    "strings_and_bytes": Fragment("str(number // 2).encode() if number % 2 else str(number // 2)"),
    "array_bytes": Fragment("np.array([number, 0]).tobytes()"),
    "optional": Fragment("(number // 3, [None, (), ''][number % 3])"),
    "frozenset": Fragment("frozenset([number, number + 128, 'end', 1024][:: 1 if variant % 2 else -1])"),
    "named_tuple": Fragment(
        "$M.Cell(number, 1) if variant % 2 else (number, 1)", "Cell = collections.namedtuple('Cell', 'x y')"
    ),
    "dataclasses": Fragment(
        "[$M.Boson, $M.Fermion][number % 2](number // 2)",
        "@dataclass(frozen=True)\nclass Boson:\n    level: int\nclass Fermion(Boson):\n    pass",
    ),
    "uncompared_field": Fragment(
        "$M.Position(number, variant)",
        "@dataclass(frozen=True)\nclass Position:\n    index: int\n    origin: int = field(compare=False)",
    ),
    "dataclass_with_own_equality": Fragment(
        "$M.Edge(*[number, -1][:: 1 if variant % 2 else -1])",
        """
        @dataclass(frozen=True)
        class Edge:
            source: int
            target: int
            def __eq__(self, other):
                return {self.source, self.target} == {other.source, other.target}
            def __hash__(self):
                return self.source + self.target
        """,
        refusal="Edge",
    ),
    "tuple_with_own_equality": Fragment(
        "$M.Ring((number, variant))",
        """
        class Ring(tuple):
            def __eq__(self, other):
                return self[0] == other[0]
            def __hash__(self):
                return self[0]
        """,
        refusal="Ring",
    ),
    "string_with_own_equality": Fragment(
        "$M.Name('aA'[variant % 2] + str(number))",
        """
        class Name(str):
            def __eq__(self, other):
                return self.lower() == other.lower()
            def __hash__(self):
                return hash(self.lower())
        """,
        refusal="Name",
    ),
    "enums": Fragment(
        "(number // 3, [$M.Color.RED, $M.Shade.RED, 1][number % 3])",
        "Color = enum.Enum('Color', 'RED')\nShade = enum.Enum('Shade', 'RED')",
    ),
    "integer_enum": Fragment(
        "(number // 2, [int, $M.Parity][variant % 2](number % 2))",
        "class Parity(enum.IntEnum):\n    EVEN = 0\n    ODD = 1",
    ),
    "string_enum": Fragment(
        "(number, ['s', $M.Shell.S][variant % 2])", "class Shell(str, enum.Enum):\n    S = 's'"
    ),
    "flag": Fragment("$M.Occupation(number)", "Occupation = enum.Flag('Occupation', 'A B C D E F G')"),
    "date": Fragment("datetime.date.fromordinal(number + 1)", refusal="date"),
    "numpy_duration": Fragment(
        "np.timedelta64(number, 's') if variant % 2 else np.timedelta64(number, 's') + 0", refusal="timedelta"
    ),
    "slots_dataclass": Fragment(
        "$M.Sector(number)", "@dataclass(frozen=True, slots=True)\nclass Sector:\n    charge: int"
    ),
    "generated_named_tuple": Fragment("$M.INDEX(number)", "INDEX = collections.namedtuple('Index', 'value')"),
    "generated_dataclass": Fragment(
        "$M.LABEL(number)", "LABEL = dataclasses.make_dataclass('Label', ['value'], frozen=True)"
    ),
    "factory_dataclasses": Fragment(
        "$M.DEFECT_CLASSES[number % 2](number // 2)",
        """
        def make_defect_class():
            @dataclass(frozen=True)
            class Defect:
                site: int
            return Defect
        DEFECT_CLASSES = [make_defect_class(), make_defect_class()]
        """,
        refusal="several classes with the name",
    ),
    "nested_dataclass": Fragment(
        "$M.Model.Mode(frozenset([number]), (None,))",
        """
        class Model:
            @dataclass(frozen=True)
            class Mode:
                sites: frozenset
                tags: tuple
        """,
    ),
}

# A function of the integer `rank`. Items with different ranks differ.
ITEMS = {
    "integer": Fragment("rank"),
    "tuple": Fragment("(rank % 7 / 4, [rank % 3, str(rank)], None)"),
    "mixed_numbers": Fragment("2**53 + rank if rank % 2 else float(2**53 + rank)"),
    "large_integer": Fragment("(-3) ** (rank % 90) * 2**40 + rank"),
    "numpy_scalars": Fragment("(np.float32(rank % 50 / 10), np.uint64(2**63 + rank))"),
    "long_double": Fragment("1 + np.longdouble(rank) / 2**62", refusal="longdouble|float128"),
    "string": Fragment("'aé\\uffff\\U0001f600'[rank % 4] + str(rank)"),
    "bytes": Fragment("bytes([rank % 256]) + str(rank).encode()"),
    "array_witness": Fragment("(rank, np.array([[rank % 5, 1], [2, 3]], np.int8).T)"),
    "container_witness": Fragment("(rank, {'sites': {1, rank % 5}, 2: [(), b'\\xff'], '$tuple': True})"),
    "named_tuple": Fragment(
        "$M.Level(rank % 5, rank)", "class Level(typing.NamedTuple):\n    energy: int\n    index: int"
    ),
    "ordered_dataclass": Fragment(
        "$M.Candidate(-rank, rank)",
        """
        @dataclass(order=True, slots=True)
        class Candidate:
            label: int = field(compare=False)
            energy: int
        """,
    ),
    "derived_field": Fragment(
        "(rank, $M.Tour(rank % 9))",
        """
        @dataclass
        class Tour:
            length: int
            def __post_init__(self):
                self.length += 1
        """,
    ),
    "dataclass_with_own_order": Fragment(
        "$M.Score(rank)",
        """
        @dataclass
        class Score:
            points: int
            def __lt__(self, other):
                return self.points > other.points
        """,
        refusal="Score",
    ),
    "named_tuple_with_own_order": Fragment(
        "$M.Entry(-rank, rank)",
        """
        class Entry(typing.NamedTuple):
            label: int
            cost: int
            def __lt__(self, other):
                return self.cost < other.cost
            def __gt__(self, other):
                return self.cost > other.cost
        """,
        refusal="Entry",
    ),
    "integer_enum": Fragment(
        "($M.Grade(rank % 3), rank)", "class Grade(enum.IntEnum):\n    C = 0\n    B = 1\n    A = 2"
    ),
    "enum_witness": Fragment("(rank, $M.Move(rank % 2 + 1))", "Move = enum.Enum('Move', 'PUSH PULL')"),
    "fraction": Fragment("Fraction(rank, rank % 7 + 1)", refusal="Fraction"),
    "tuple_enum_witness": Fragment(
        "(rank, list($M.Heading)[rank % 2])", "class Heading(enum.Enum):\n    UP = (0, 1)\n    DOWN = (0, -1)"
    ),
    "special_floats": Fragment("(5e-324 if rank % 2 else -0.0, rank, 1e308, 1j)"),
}

# A function of the integer `rank`. Every sum is exact in any order.
ADDENDS = {
    "integer": Fragment("rank"),
    "large_integer": Fragment("(-1) ** rank * 2 ** (rank % 130)"),
    "float": Fragment("rank / 8"),
    "integer_and_float": Fragment("rank if rank % 2 else rank / 4"),
    "booleans": Fragment("(rank % 2 == 0, np.bool_(rank % 3))"),
    "numpy_scalars": Fragment("(np.int8(rank % 128), np.uint64(2**63 + rank), np.float32(rank % 4096))"),
    "fraction": Fragment("Fraction(rank, 3)", refusal="Fraction"),
    "decimal": Fragment("Decimal(rank) / 10", refusal="Decimal"),
    "complex": Fragment("np.complex128(rank + 1j)", refusal="complex"),
    "counter": Fragment("collections.Counter(str(rank))"),
    "nested_dict": Fragment("{rank % 3: {'count': 1, 'by_parity': {rank % 2: rank}, 'seen': {rank % 11}}}"),
    "zero_entries": Fragment("{rank % 5: 0, 'empty': {}}"),
    "narrow_array": Fragment("np.array([rank % 256, 255], np.uint8)"),
    "boolean_array": Fragment("np.arange(4) == rank % 4"),
    "transposed_array": Fragment("(np.arange(6.0).reshape(2, 3) * rank).T"),
    "mixed_arrays": Fragment("np.array([rank, 1]) if rank % 2 else np.array([0.5, rank % 64], np.float16)"),
    "big_endian_array": Fragment("np.array([rank, 1], '>i8')"),
    "big_endian_floats": Fragment("np.array([rank, 0.5], '>f8')"),
    "explicit_byte_order": Fragment("np.array([rank, 0.5], np.dtype('>f8').newbyteorder())"),
    "unaligned_array": Fragment("np.frombuffer(bytes(4) + np.array([rank, 0.5]).tobytes(), offset=4)"),
    "scalar_array": Fragment("np.array(rank)"),
    "overflowing_array": Fragment("np.array([2**62 + rank])", refusal="(?i)overflow|int64"),
    "object_array": Fragment("np.array([2**70 + rank, 1])", refusal="object|ndarray"),
    "complex_array": Fragment("np.array([rank + 1j])", refusal="complex|ndarray"),
    "reused_array": Fragment(
        "self.buffer.fill(rank) or self.buffer", attributes="self.buffer = np.zeros(3, int)"
    ),
    "reused_dict": Fragment("self.totals.update(rank=rank) or self.totals", attributes="self.totals = {}"),
}

# Unseeded generators. No two draws are equal.
DRAWS = {
    "none": Fragment("rank"),
    "random": Fragment("random.random()"),
    "numpy": Fragment("np.random.random()"),
    "module_generator": Fragment(
        "$M.GENERATOR.random()",
        "GENERATOR = np.random.default_rng()",
        refusal="GENERATOR|which tasks a worker has run before",
        is_repeatable=False,
        needs_module=True,
    ),
}

# The value of a solution of a branch-and-bound, from `rank`, with the `value_type`.
OBJECTIVES = {
    "float": (Fragment("rank / 8"), "float"),
    "numpy_float": (Fragment("np.float32(rank / 8)"), "float"),
    "integer_as_float": (Fragment("rank"), "float"),
    "large_integer": (Fragment("2**60 + rank"), "int"),
    "numpy_integer": (Fragment("np.int64(-(2**60) + rank)"), "int"),
    "rounded_integer": (Fragment("2**60 + rank", refusal="value_type|round|exact"), "float"),
    "rounded_numpy_integer": (Fragment("np.int64(2**60 + rank)", refusal="value_type|round|exact"), "float"),
    "fraction": (Fragment("Fraction(rank, 8)"), "float"),
    "float_as_integer": (Fragment("np.float32(rank / 8)", refusal="value_type|integer|float"), "int"),
}
