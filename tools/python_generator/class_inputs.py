"""Inputs that are classes, enums and functions. A `body` returns an integer from `self` and `code`."""

from fragment import Fragment

CLASS_INPUTS = {
    "plain_class": Fragment(
        "return self.spring.get_energy(code % 9)",
        """
        class Spring:
            def __init__(self, stiffness):
                self.__stiffness = stiffness
            def get_energy(self, length):
                return self.__stiffness * length**2
        """,
        "self.spring = $M.Spring($K)",
    ),
    "dataclass": Fragment(
        "return sum(dataclasses.asdict(dataclasses.replace(self.settings, seed=code))['fields']) + code % 3",
        """
        @dataclass
        class Settings:
            seed: int = 0
            fields: list[int] = field(default_factory=lambda: [1, $K])
        """,
        "self.settings = $M.Settings()",
    ),
    "dataclass_default": Fragment(
        "return $M.Bath(code % 5).energy + len(dataclasses.fields($M.Bath))",
        """
        @dataclass(frozen=True)
        class Bath:
            size: int
            temperature: int = $K
            energy: int = field(init=False, compare=False, repr=False)
            def __post_init__(self):
                object.__setattr__(self, "energy", self.size * self.temperature)
        """,
    ),
    "dataclass_keys": Fragment(
        "return $M.COUPLINGS[$M.Bond(code % 3, 'xy'[code % 2])]",
        """
        @dataclass(frozen=True, slots=True)
        class Bond:
            site: int
            axis: str
        COUPLINGS = {Bond(site, axis): site * $K for site in range(3) for axis in "xy"}
        """,
    ),
    "slots": Fragment(
        "return self.ion.mass * self.ion.charge + hasattr(self.ion, 'spin')",
        """
        class Particle:
            __slots__ = ("mass", "spin")
        class Ion(Particle):
            __slots__ = ("charge",)
            def __init__(self, mass, charge):
                self.mass, self.charge = mass, charge
        """,
        "self.ion = $M.Ion($K, 2)",
    ),
    "named_tuple": Fragment(
        "return $M.ORIGIN._replace(x=code % 7).get_norm() + isinstance($M.ORIGIN, $M.Point)",
        """
        class Point(typing.NamedTuple):
            x: int
            y: int = $K
            def get_norm(self):
                return self.x**2 + self.y**2
        ORIGIN = Point(0)
        """,
    ),
    "inheritance": Fragment(
        "return self.potential.evaluate(code % 11) + self.potential.offset",
        """
        class Potential(abc.ABC):
            @abc.abstractmethod
            def evaluate(self, x):
                return $K * x
        class Shifted:
            @property
            def offset(self):
                return 2
        class Harmonic(Shifted, Potential):
            @classmethod
            def create(cls):
                return cls()
            def evaluate(self, x):
                return super().evaluate(x) * x
        """,
        "self.potential = $M.Harmonic.create()",
    ),
    "generic_class": Fragment(
        "return self.box.item * (code % 3)",
        """
        Item = typing.TypeVar("Item")
        @dataclass
        class Box(typing.Generic[Item]):
            item: Item
            label: typing.Optional[typing.Literal["a", "b"]] = None
        """,
        "self.box = $M.Box[int]($K)",
    ),
    "class_attribute": Fragment(
        "return $M.Units.scale * (code % 5)", "class Units:\n    scale = 1", statements="$M.Units.scale = $K"
    ),
    "class_constant": Fragment(
        "return $M.Vector.UNIT.x + ($M.Vector(code % 2) in $M.Vector.BASIS)",
        """
        @dataclass(frozen=True)
        class Vector:
            x: int
        Vector.UNIT = Vector($K)
        Vector.BASIS = {Vector(1), Vector(2)}
        """,
    ),
    "instance_counter": Fragment(
        "return $M.Species.count * self.species[code % 2].index",
        """
        class Species:
            count = 0
            def __init__(self):
                Species.count += 1
                self.index = Species.count
        """,
        statements="$M.Species.instances = [$M.Species() for _ in range($K)]",
        attributes="self.species = $M.Species.instances",
    ),
    "subclass_registry": Fragment(
        "return sum(rule().apply(code) for rule in $M.Rule.registry)",
        """
        class Rule:
            registry = []
            def __init_subclass__(cls, modulus=2):
                cls.modulus = modulus
                Rule.registry.append(cls)
            def apply(self, code):
                return code % self.modulus
        class FirstRule(Rule, modulus=$K):
            pass
        class SecondRule(Rule):
            pass
        """,
    ),
    "metaclass": Fragment(
        "return $M.Constants().coupling",
        """
        class Singleton(type):
            instances = {}
            def __call__(cls):
                if cls not in Singleton.instances:
                    Singleton.instances[cls] = super().__call__()
                return Singleton.instances[cls]
        class Constants(metaclass=Singleton):
            coupling = 1
        """,
        statements="$M.Constants().coupling = $K",
    ),
    "own_equality": Fragment(
        "return self.degeneracies[$M.Momentum(code)]",
        """
        class Momentum:
            def __init__(self, number):
                self.number = number
            def __eq__(self, other):
                return (self.number - other.number) % 4 == 0
            def __hash__(self):
                return hash(("momentum", self.number % 4))
        """,
        "self.degeneracies = {$M.Momentum(number): number * $K for number in range(4)}",
    ),
    "cyclic_graph": Fragment(
        """
        vertex = self.vertices[code % 5]
        return sum(other.mass for other in vertex.neighbors if vertex in other.neighbors)
        """,
        """
        class Vertex:
            def __init__(self, mass):
                self.mass, self.neighbors = mass, set()
        """,
        """
        self.vertices = [$M.Vertex(index + $K) for index in range(5)]
        for index, vertex in enumerate(self.vertices):
            vertex.neighbors |= {self.vertices[index - 1], self.vertices[(index + 1) % 5]}
        """,
    ),
    "cyclic_graph_with_hash": Fragment(
        "return sum(bond for other, bond in self.atoms[code % 3].bonds.items() if other.bonds.get(other))",
        """
        @dataclass(unsafe_hash=True)
        class Atom:
            name: str = ""
            bonds: dict = field(default_factory=dict, compare=False, repr=False)
        """,
        """
        self.atoms = [$M.Atom(name) for name in "CHO"]
        for atom in self.atoms:
            atom.bonds.update({other: $K for other in self.atoms})
        """,
        refusal="atoms|Atom",
    ),
    "sentinel": Fragment(
        "return $K * (self.cells[code % 2] is $M.EMPTY)", "EMPTY = object()", "self.cells = [$M.EMPTY, 1]"
    ),
    "module_instance": Fragment(
        "return (self.material is $M.IRON) + $M.DENSITIES[self.material]",
        """
        class Material:
            pass
        IRON = Material()
        DENSITIES = {IRON: $K, Material(): 1}
        """,
        "self.material = $M.IRON",
    ),
    "dropped_cache": Fragment(
        "return self.kernel.get_table()[code % 4]",
        """
        class Kernel:
            def __init__(self, width):
                self.width, self.table = width, None
            def __getstate__(self):
                return {**vars(self), "table": None}
            def get_table(self):
                self.table = self.table or [self.width * index for index in range(4)]
                return self.table
        """,
        "self.kernel = $M.Kernel($K)",
    ),
    "incomplete_reduction": Fragment(
        "return self.mesh.size * self.mesh.refinement",
        """
        class Mesh:
            def __init__(self, size):
                self.size, self.refinement = size, 1
            def __reduce__(self):
                return Mesh, (self.size,)
        """,
        "self.mesh = $M.Mesh(4)\nself.mesh.refinement = $K",
        refusal="mesh|Mesh",
    ),
    "cached_property": Fragment(
        "return self.basis.norms[code % 4]",
        """
        class Basis:
            @functools.cached_property
            def norms(self):
                return [index * $K for index in range(4)]
        """,
        "self.basis = $M.Basis()",
    ),
    "exception_class": Fragment(
        "try:\n    $M.check_feasibility(code)\nexcept $M.Infeasible as error:\n    return error.penalty",
        """
        class Infeasible(Exception):
            penalty = $K
        def check_feasibility(code):
            raise Infeasible(code)
        """,
    ),
    "enum": Fragment(
        "return list($M.Spin)[code % 2].value * $M.WEIGHTS[self.spin] + (self.spin is $M.Spin['UP'])",
        "class Spin(enum.Enum):\n    UP = $K\n    DOWN = -1\nWEIGHTS = {Spin.UP: 2, Spin.DOWN: 3}",
        "self.spin = $M.Spin.UP",
    ),
    "enum_with_attributes": Fragment(
        "return list($M.Element)[code % 2].get_mass()",
        """
        class Element(enum.Enum):
            HELIUM = (2, 2)
            LITHIUM = (3, $K)
            def __init__(self, proton_count, neutron_count):
                self.proton_count, self.neutron_count = proton_count, neutron_count
            def get_mass(self):
                return self.proton_count + self.neutron_count
        """,
    ),
    "enum_with_later_attribute": Fragment(
        "return $M.Phase(code % 2).cost",
        "Phase = enum.IntEnum('Phase', 'SOLID LIQUID', start=0)",
        statements="for phase in $M.Phase:\n    phase.cost = $K + phase",
    ),
    "enum_with_alias": Fragment(
        "return $M.Axis['RADIAL'].value + len($M.Axis.__members__)",
        "class Axis(enum.Enum):\n    X = $K\n    Y = 0\n    RADIAL = X",
    ),
    "flag": Fragment(
        "return $K * ($M.Symmetry(1 << code % 3) in self.symmetries) + (~self.symmetries).value",
        "class Symmetry(enum.Flag):\n    NONE = 0\n    PARITY = 1\n    TIME = 2\n    CHARGE = 4",
        "self.symmetries = $M.Symmetry.PARITY | $M.Symmetry.CHARGE",
    ),
    "closure": Fragment(
        "return self.scale(code % 7)",
        """
        def make_scaler():
            factor = 1
            def set_factor(value):
                nonlocal factor
                factor = value
            return set_factor, lambda x: factor * x
        """,
        "set_factor, self.scale = $M.make_scaler()\nset_factor($K)",
    ),
    "default_arguments": Fragment(
        "return $M.MOVES[code % 3](code % 5)",
        "MOVES = [lambda x, step=step, *, scale=$K: scale * x + step for step in range(3)]",
    ),
    "partial": Fragment(
        "return self.power(code % 5) + self.look_up(code % 2) + self.select((1, 2))",
        attributes="""
        self.power, self.select = functools.partial(pow, exp=$K), operator.itemgetter(1)
        self.look_up = {0: 4, 1: 9}.get
        """,
    ),
    "memoized_function": Fragment(
        "return $M.count_walks(code % 12)",
        """
        @functools.lru_cache(maxsize=None)
        def count_walks(length):
            return $K if length < 2 else count_walks(length - 1) + count_walks(length - 2)
        """,
        statements="$M.count_walks(4)",
    ),
    "decorator": Fragment(
        "return $M.get_residue(code) + $M.get_residue.offset",
        """
        def multiply_result(factor):
            def decorate(function):
                return functools.wraps(function)(lambda code: factor * function(code))
            return decorate
        @multiply_result(2)
        def get_residue(code):
            return code % 13
        """,
        statements="$M.get_residue.offset = $K",
    ),
    "single_dispatch": Fragment(
        "return $M.measure(code) + $M.measure('text')",
        """
        @functools.singledispatch
        def measure(value):
            return 1
        """,
        statements="$M.measure.register(int, lambda value: value % $K)",
        refusal="measure|singledispatch|weakref",
    ),
    "nested_code": Fragment(
        "return $M.count_matches(code)",
        """
        def count_matches(code):
            return sum(name in {"a", "b", "c$K"} for name in (f"c{index}" for index in range(code % 9)))
        """,
    ),
    "compiled_formula": Fragment(
        "return self.formula(code % 7)", attributes="self.formula = eval('lambda x: $K * math.comb(x, 2)')"
    ),
    "enum_in_set": Fragment(
        "return sum(charge.value for charge in self.charges)",
        "class Charge(enum.Enum):\n    IRON = $K\n    ZINC = 20",
        statements="Problem.charges = set($M.Charge)",
    ),
    "constants_of_own_class": Fragment(
        "return $M.Step(code % 2, 1).count_matches()",
        """
        class Step(typing.NamedTuple):
            x: int
            y: int
            def count_matches(self):
                return sum(self == step for step in STEPS)
        STEPS = [Step(0, 1)] * $K
        """,
    ),
    "repeated_member": Fragment(
        "return $M.Alloy.valence",
        """
        class Metal:
            valence = $K
        class Noble(Metal):
            valence = Metal.valence
        class Magnetic(Metal):
            valence = 9
        class Alloy(Noble, Magnetic):
            pass
        """,
    ),
    "interned_instances": Fragment(
        "return $K * (self.symbol is $M.Symbol('x'))",
        """
        class Symbol:
            instances = {}
            def __new__(cls, name):
                return cls.instances.setdefault(name, super().__new__(cls))
        """,
        "self.symbol = $M.Symbol('x')",
    ),
    "delegation": Fragment(
        "return self.proxy.numerator",
        """
        class Proxy:
            def __init__(self, target):
                object.__setattr__(self, "target", target)
            def __getattr__(self, name):
                return getattr(self.target, name)
            def __setattr__(self, name, value):
                raise AttributeError(name)
        """,
        "self.proxy = $M.Proxy(Fraction($K, 7))",
    ),
    "descriptor": Fragment(
        "return self.sample.volume + self.sample.Shape.side_count + self.sample.double()",
        """
        class Positive:
            def __set_name__(self, owner, name):
                self.name = "_" + name
            def __get__(self, instance, owner):
                return self if instance is None else getattr(instance, self.name)
            def __set__(self, instance, value):
                setattr(instance, self.name, abs(value))
        class Sample:
            volume = Positive()
            class Shape:
                side_count = 2
            def scale(self, factor):
                return factor * self.volume
            double = functools.partialmethod(scale, 2)
        """,
        "self.sample = $M.Sample()\nself.sample.volume = -$K",
    ),
    "total_ordering": Fragment(
        "return int($M.Version(code % 9) >= self.version)",
        """
        @functools.total_ordering
        class Version:
            def __init__(self, number):
                self.number = number
            def __lt__(self, other):
                return self.number < other.number
        """,
        "self.version = $M.Version($K)",
    ),
    "generated_classes": Fragment(
        "return self.pair.first * isinstance(self.pair, $M.PAIR) + (self.record == $M.RECORD(1))",
        """
        PAIR = collections.namedtuple("Pair", "first second")
        RECORD = dataclasses.make_dataclass("Record", ["size"])
        """,
        "self.pair, self.record = $M.PAIR($K, 0), $M.RECORD(1)",
    ),
    "context_manager": Fragment(
        "with $M.shift_code(code) as shifted:\n    return shifted % 7",
        "@contextlib.contextmanager\ndef shift_code(code):\n    yield code + $K",
    ),
    "bound_methods": Fragment(
        "return (self.handler.__self__ is self) + self.backend.isqrt(code * $K) + math.floor(1.5)",
        attributes="self.handler, self.backend = self.get_path, math",
    ),
    "weak_reference": Fragment(
        "return self.leaf.parent().height",
        "class Branch:\n    height = $K",
        "self.trunk, self.leaf = $M.Branch(), $M.Branch()\nself.leaf.parent = weakref.ref(self.trunk)",
        refusal="weakref",
    ),
}
