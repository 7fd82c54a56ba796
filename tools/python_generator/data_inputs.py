"""Inputs that are constants, containers, arrays and the state of modules. See class_inputs.py."""

from fragment import Fragment

CHANGED_PROCESS_STATE = "another result|installed|library"


def make_array_input(name: str, expression: str, term: str = "int(array.ravel()[code % 4])") -> Fragment:
    return Fragment(f"array = self.{name}\nreturn {term}", attributes=f"self.{name} = {expression}")


DATA_INPUTS = {
    "constant": Fragment("return code % $M.MODULUS", "MODULUS = $K"),
    "assigned_constant": Fragment(
        "return $M.get_field(code)",
        "FIELD = 1\ndef get_field(code):\n    return FIELD * (code % 5)",
        statements="$M.FIELD = $K",
        needs_module=True,
    ),
    "global_statement": Fragment(
        "return $M.get_cutoff()",
        """
        def configure(value):
            global CUTOFF
            CUTOFF = value
        def get_cutoff():
            return CUTOFF
        """,
        statements="$M.configure($K)",
        needs_top_level=True,
    ),
    "updated_dict": Fragment(
        "return $M.CONFIG['levels'][code % 2]",
        "CONFIG = {'levels': [1]}",
        statements="$M.CONFIG['levels'].append($K)",
    ),
    "replaced_function": Fragment(
        "return $M.get_total(code)",
        "def get_part(code):\n    return 1\ndef get_total(code):\n    return 2 * get_part(code)",
        statements="$M.get_part = lambda code: code % $K",
        needs_module=True,
    ),
    "replaced_method": Fragment(
        "return $M.Chain().get_length(code)",
        "class Chain:\n    def get_length(self, code):\n        return 1",
        statements="$M.Chain.get_length = lambda self, code: code % $K",
    ),
    "import_in_method": Fragment(
        "import late_module\nreturn late_module.get_shift(code)",
        "def get_shift(code):\n    return code % $K",
        needs_module=True,
    ),
    "memo_dict": Fragment(
        "return $M.get_square(code % 9)",
        "SQUARES = {}\ndef get_square(x):\n    return SQUARES.setdefault(x, x * x * $K)",
    ),
    "scratch_list": Fragment(
        "self.scratch[:] = [code % 7, $K]\nreturn math.prod(self.scratch_alias)",
        attributes="self.scratch = self.scratch_alias = []",
    ),
    "environment_variable": Fragment(
        "return int(os.environ['MODEL_SCALE']) * $K", statements="os.environ['MODEL_SCALE'] = '3'"
    ),
    "file_read_by_import": Fragment(
        "return code % $M.PERIOD", "PERIOD = int(pathlib.Path('parameter.txt').read_text())", data_file="$K"
    ),
    "file_read_by_task": Fragment(
        "return int(self.input_path.read_text()) * $K",
        attributes="self.input_path = pathlib.Path('parameter.txt')",
        data_file="3",
    ),
    "open_file": Fragment(
        "$M.TABLE_FILE.seek(code % 4)\ntime.sleep(0.001)\nreturn $M.TABLE_FILE.read(1)[0] * $K",
        "TABLE_FILE = open('parameter.txt', 'rb', buffering=0)",
        options="process_state=[$M.__name__ + '.TABLE_FILE'],",
        data_file="0123456789",
        needs_module=True,
    ),
    "thread_pool": Fragment(
        "return $M.POOL.submit(pow, code, 2, $K).result()",
        "POOL = concurrent.futures.ThreadPoolExecutor(1)\nPOOL.submit(int).result()",
        refusal="POOL",
        needs_module=True,
    ),
    "lock_and_logger": Fragment(
        "with $M.LOCK:\n    $M.LOGGER.debug('code %d', code)\n    return code % $K",
        "LOCK = threading.Lock()\nLOGGER = logging.getLogger('model')",
        needs_module=True,
    ),
    "decimal_precision": Fragment(
        "return len(str(Decimal(code % 5 + 1) / 7))",
        statements="decimal.getcontext().prec = $K",
        refusal=CHANGED_PROCESS_STATE,
    ),
    "numpy_error_mode": Fragment(
        "try:\n    return int(np.isinf(np.float64(1) / 0))\nexcept FloatingPointError:\n    return $K",
        statements="np.seterr(divide='raise')",
    ),
    "seeded_generators": Fragment(
        "return random.Random(code).randrange($K) + int(np.random.default_rng(code).integers(9))"
    ),
    "stored_generator": Fragment(
        "return copy.deepcopy(self.generator).getrandbits(9)",
        attributes="self.generator = random.Random($K)",
    ),
    "exact_numbers": Fragment(
        "return int(self.ratio * code + int(self.price * 100) + int(self.phase.imag) + self.large % 7)",
        attributes="""
        self.ratio, self.price = Fraction(1, $K), Decimal("1.10")
        self.phase, self.large = 2j, 10**5000
        """,
    ),
    "signed_zero": Fragment(
        "return int(math.copysign(2, self.zero)) + math.isnan(self.missing)",
        attributes="self.zero, self.missing = math.copysign(0.0, $K % 2 - 0.5), math.nan",
    ),
    "number_type": Fragment("return len(str(self.unit))", attributes="self.unit = [1, 1.0, True][$K % 3]"),
    "dict_order": Fragment(
        "return list(self.ranks.values())[code % 3]",
        attributes="self.ranks = {(index + $K) % 3: (index + $K) % 3 for index in range(3)}",
    ),
    "string_set": Fragment(
        "return sum(map(len, $M.LABELS)) + ('up' in self.labels)",
        "LABELS = {'up', 'down', 'strange', 'x' * $K}",
        "self.labels = frozenset($M.LABELS)",
    ),
    "string_set_order": Fragment(
        "return $K * (list(self.flavors) == self.flavor_order)",
        attributes="self.flavors = set('abcdefgh')\nself.flavor_order = list(self.flavors)",
        is_repeatable=False,
    ),
    "integer_set_order": Fragment(
        "return list(self.free_sites)[code % 3]",
        attributes="self.free_sites = set(range(200))\nself.free_sites -= set(range(200)) - {$K, 64, 129}",
    ),
    "collections": Fragment(
        """
        window = self.window.copy()
        window.append(code % 5)
        return sum(window) + self.counts["z"] + self.degrees.copy()[code] + next(iter(self.recent))
        """,
        attributes="""
        self.window, self.counts = collections.deque([1, 2], maxlen=2), collections.Counter("abb")
        self.degrees = collections.defaultdict(lambda: $K)
        self.recent = collections.OrderedDict.fromkeys([1, 2])
        self.recent.move_to_end(1)
        """,
    ),
    "list_subclass": Fragment(
        "return self.route[code % 2] * self.route.cost",
        "class Route(list):\n    cost = 1",
        "self.route = $M.Route([1, 2])\nself.route.cost = $K",
    ),
    "set_subclass": Fragment(
        "return len(self.cluster) * self.cluster.charge",
        "class Cluster(frozenset):\n    charge = 1",
        "self.cluster = $M.Cluster('abcdefgh')\nself.cluster.charge = $K",
    ),
    "defaultdict_subclass": Fragment(
        "return self.histogram.bin_width",
        """
        class Histogram(collections.defaultdict):
            bin_width = 1
        """,
        "self.histogram = $M.Histogram(int)\nself.histogram.bin_width = $K",
        refusal="[Hh]istogram",
    ),
    "counter_subclass": Fragment(
        "return self.compound['H'] * self.compound.charge",
        "class Compound(collections.Counter):\n    charge = 1",
        "self.compound = $M.Compound('HHO')\nself.compound.charge = $K",
        refusal="[Cc]ompound",
    ),
    "float_subclass": Fragment(
        "return int(self.length * self.length.scale)",
        "class Quantity(float):\n    scale = 1",
        "self.length = $M.Quantity(2)\nself.length.scale = $K",
    ),
    "attribute_dict": Fragment(
        "return self.options.depth",
        """
        class Options(dict):
            def __init__(self, **items):
                super().__init__(items)
                self.__dict__ = self
        """,
        "self.options = $M.Options(depth=$K)",
    ),
    "namespaces": Fragment(
        "return self.arguments.model.size + $M.LIMITS['size']",
        "LIMITS = types.MappingProxyType({'size': $K})",
        "self.arguments = argparse.Namespace(model=types.SimpleNamespace(size=2))",
    ),
    "standard_values": Fragment(
        "return len(self.pattern.findall(str(code))) + sum(self.steps) + self.packed[0] + self.date.day",
        attributes="""
        self.pattern, self.steps = re.compile("[0-$K]"), range(0, 9, 2)
        self.packed, self.date = array.array("h", [3]), datetime.date(2020, 1, 2)
        """,
    ),
    "module_array": Fragment(
        "return int($M.MATRIX[code % 2] @ $M.MATRIX[1])",
        "MATRIX = np.eye(2)",
        statements="$M.MATRIX[1, 0] = $K",
    ),
    "large_array": make_array_input(
        "samples", "np.where(np.arange(50_000) == 25_001, $K, 0)", "int(array[25_001])"
    ),
    "fortran_array": make_array_input(
        "columns", "np.asfortranarray([[1, $K], [2, 9]])", "int(array.ravel('K')[code % 4])"
    ),
    "strided_array": make_array_input("strided", "(np.arange(16).reshape(4, 4) * $K)[::-2, 1::2]"),
    "array_shape": make_array_input(
        "grid", "np.arange(60).reshape($K, -1)", "int(array[1, 0])"
    ),
    "big_endian_array": make_array_input(
        "recorded", "np.array([1, $K], '>i4')", "int(array[1]) + array.tobytes()[3]"
    ),
    "long_double_array": make_array_input("precise", "np.arange(4, dtype=np.longdouble) * $K"),
    "object_array": make_array_input("fractions", "np.array([Fraction($K, 1), 10**30, 2, 3])"),
    "structured_array": Fragment(
        "return int(self.records['mass'][code % 2] + self.records['kind'][0])",
        attributes="""
        self.records = np.empty(2, np.dtype([("kind", "i1"), ("mass", "f8")], align=True))
        self.records["kind"], self.records["mass"] = 1, $K
        """,
    ),
    "masked_array": make_array_input("valid", "np.ma.masked_greater(np.arange(9), $K)", "int(array.sum())"),
    "array_subclass": Fragment(
        "return int(self.signal[code % 2]) * self.signal.rate",
        """
        class Signal(np.ndarray):
            def __array_finalize__(self, source):
                self.rate = getattr(source, "rate", 1)
        """,
        "self.signal = np.array([1, 2]).view($M.Signal)\nself.signal.rate = $K",
        refusal="[Ss]ignal",
    ),
    "numpy_functions": Fragment(
        "return int(self.polynomial(code % 5) + self.clip([code % 9])[0] + self.combine(1, 2))",
        attributes="""
        self.polynomial, self.combine = np.poly1d([$K, 1]), np.add
        self.clip = np.vectorize(lambda x: min(x, 4))
        """,
    ),
    "seeded_disorder": Fragment(
        "return int(self.disorder.fields[code % 8])",
        """
        class Disorder:
            @functools.cached_property
            def fields(self):
                return np.random.randint(1000, size=8)
        """,
        "self.disorder = $M.Disorder()",
        statements="np.random.seed($K)",
        refusal=CHANGED_PROCESS_STATE + "|random",
    ),
    "user_containers": Fragment(
        "return self.layers['size'] + self.rows[0] + sum(self.sizes)",
        "class Rows(collections.UserList):\n    pass",
        """
        self.layers, self.rows = collections.ChainMap({}, {"size": $K}), $M.Rows([2])
        self.sizes = self.layers.maps[1].values()
        """,
    ),
    "absolute_path": Fragment(
        "return len($M.DIRECTORY.joinpath('parameter.txt').read_text()) * $K",
        "DIRECTORY = pathlib.Path.cwd()",
        data_file="123",
        is_repeatable=False,
    ),
    "memory_map": Fragment(
        "return int(self.mapped[code % 3]) * $K",
        attributes="self.mapped = np.memmap('parameter.txt', np.uint8, 'r')",
        data_file="123",
    ),
    "matrix": make_array_input("hopping", "np.matrix([[1, $K], [0, 1]])", "int((array * array)[0, 1])"),
    "broadcast_array": make_array_input("repeated", "np.broadcast_to([1, $K], (2, 2))"),
    "record_array": make_array_input(
        "table", "np.rec.array([('a', $K)], names='name,size')", "int(array.size + array['size'][0])"
    ),
    "date_array": make_array_input(
        "dates", "np.array(['2020-01-0$K', 'NaT'], 'M8[D]')", "array[0].item().day"
    ),
    "polynomial": make_array_input("series", "np.polynomial.Chebyshev([1, $K])", "int(array(code % 5))"),
    "numpy_generator": make_array_input(
        "source", "np.random.default_rng($K)", "int(copy.deepcopy(array).integers(999))"
    ),
}
