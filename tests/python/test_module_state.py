"""Nodes compute with what the caller sees in its imported modules, or the job is refused."""

import importlib
import sys
import textwrap

import pytest

import lifeline
from support import Calls, run_script

# Each function of `model` returns 1 until its statement has run in the script.
MODEL = """
    import abc, collections, contextlib, ctypes, dataclasses, enum, functools, logging, re, threading, types
    import sys, typing
    from os import environ
    from random import random
    import numpy

    sys.modules[__name__].__class__ = type("Module", (types.ModuleType,), {})
    LIBC = ctypes.CDLL("libc.so.6")
    absolute = LIBC.abs
    lock, logger, pattern = threading.Lock(), logging.getLogger(__name__), re.compile("a+")
    MISSING = object()
    Side = enum.Enum("Side", "left right")
    SIDES = set(Side)
    class Pair(ctypes.Structure):
        _fields_ = [("values", ctypes.c_double * 2)]
    class Point(typing.NamedTuple):
        x: int = 1

    @dataclasses.dataclass
    class Settings:
        scale: int = 1
        weights: list[int] = dataclasses.field(default_factory=lambda: [1])
    class Base(abc.ABC):
        size = 1
        def get_method(self): return 1
        @staticmethod
        def get_static(): return 1
        @property
        def value(self): return 1
        class Nested:
            size = 1
    class Derived(Base):
        size = 1
        def get_method(self): return super().get_method()
    class Slotted:
        __slots__ = ["scale"]
        def __init__(self): self.scale = 1
    class Replaced:
        size = 1
    class Site:
        charge = 1

    settings, slotted = Settings(), Slotted()
    options = types.SimpleNamespace(scale=1, side=Side.left, lock=lock)
    counter, point, _scale, _memo, OPTIONAL = collections.Counter(a=1), Point(), 1, {}, 1
    SITES = [Site()]
    INDICES = {SITES[0]: 1}

    def replaced(): return 1
    def wrapped(): return 1
    def aliased(): return 1
    def defaulted(scale=1, sentinel=MISSING): return scale if sentinel is MISSING else 0
    def attributed(): return attributed.scale
    attributed.scale = 1
    @functools.cache
    def cached(): return 1
    @functools.singledispatch
    def dispatched(value): return 1
    @contextlib.contextmanager
    def managed(): yield 1
    def make_accessors(scale=1):
        def set_scale(value):
            nonlocal scale
            scale = value
        return (lambda: scale), set_scale
    get_enclosed, set_enclosed = make_accessors()
    def set_scale(value):
        global _scale
        _scale = value
    def get_scale(): return _scale
    def call_replaced(): return replaced()
    def use_default(settings=settings): return settings.scale
    TABLE = {"function": aliased}
"""

# The statement, and the expression that it changes from 1 to 7.
CHANGES = [
    ("model.replaced = lambda: 7", "model.call_replaced()"),
    ("model.wrapped = functools.wraps(model.wrapped)(lambda f=model.wrapped: 7 * f())", "model.wrapped()"),
    ("model.aliased.__code__ = (lambda: 7).__code__", "model.TABLE['function']()"),
    ("pass", "importer.aliased()"),
    ("model.defaulted.__defaults__ = 7, model.MISSING", "model.defaulted()"),
    ("model.attributed.scale = 7", "model.attributed()"),
    ("model.cached = functools.cache(lambda: 7)", "model.cached()"),
    ("model.dispatched.register(int, lambda value: 7)", "model.dispatched(0)"),
    ("model.managed = contextlib.contextmanager(lambda: iter([7]))", "model.managed().__enter__()"),
    ("model.set_enclosed(7)", "model.get_enclosed()"),
    ("model.set_scale(7)", "model.get_scale()"),
    ("model._memo[0] = 7", "model._memo.get(0, 1)"),
    ("model.settings.scale = 7", "model.use_default()"),
    ("pass", "importer.settings.scale if importer.settings is model.settings else 0"),
    ("model.slotted.scale = 7", "model.slotted.scale"),
    ("model.options.scale = 7", "model.options.scale if model.options.side is model.Side.left else 0"),
    ("model.counter['a'] += 6", "model.counter['a']"),
    ("model.point = model.Point(7)", "model.point.x"),
    ("model.Base.get_method = lambda self: 7", "model.Derived().get_method()"),
    ("model.Base.get_static = staticmethod(lambda: 7)", "model.Base.get_static()"),
    ("model.Base.value = property(lambda self: 7)", "model.Derived().value"),
    ("model.Base.Nested.size = 7", "model.Base.Nested.size"),
    ("model.Base.size = 7; del model.Derived.size", "model.Derived.size"),
    ("model.Replaced = type('Subclass', (model.Replaced,), {'size': 7})", "model.Replaced.size"),
    ("model.SITES += [model.Site()] * 6", "len(model.SITES) * model.INDICES.get(model.SITES[0], 0)"),
    ("model.__scale__ = 7", "getattr(model, '__scale__', 1)"),
    ("del model.OPTIONAL", "getattr(model, 'OPTIONAL', 7)"),
    ("model.ADDED = 7", "getattr(model, 'ADDED', 1)"),
]

SCRIPT = """
import contextlib, functools, json, sys
import lifeline
{statements}
def evaluate():
    {local_imports}
    return {expression}

class Evaluation(lifeline.Search):
    def make_root(self):
        return 0
    def execute(self, task, context):
        context.add(evaluate())

try:
    print(json.dumps([evaluate(), lifeline.run(Evaluation(), workers=1, {options}).result]))
except lifeline.InputError as error:
    print(json.dumps(str(error)))
"""


def evaluate_twice(directory, statements, expression, options="", local_imports=""):
    """Return the values in a script and on its node, or the text of the refusal."""
    source = SCRIPT.format(
        statements=statements, expression=expression, options=options, local_imports=local_imports
    )
    return run_script(directory / "script.py", source)


def write_modules(directory, **sources):
    directory.mkdir(exist_ok=True)
    for name, source in sources.items():
        (directory / f"{name}.py").write_text(textwrap.dedent(source))


@pytest.fixture
def import_module(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    names = []

    def write_and_import(name, source):
        write_modules(tmp_path, **{name: source})
        names.append(name)
        return importlib.import_module(name)

    yield write_and_import
    for name in names:
        del sys.modules[name]


@pytest.mark.parametrize("local_imports", ["", "import model, importer"], ids=["global", "in_task"])
@pytest.mark.parametrize("value", [1, 7], ids=["unchanged", "changed"])
def test_nodes_get_each_kind_of_change(tmp_path, value, local_imports):
    write_modules(tmp_path, model=MODEL, importer="import model\nfrom model import aliased, settings")
    statements = ["import model, importer", *(statement for statement, _ in CHANGES if value == 7)]
    expressions = [expression for _, expression in CHANGES]
    for _ in range(2):  # The second process finds an equal state in the job directory.
        arguments = "\n".join(statements), f"[{', '.join(expressions)}]", f"job_dir='{tmp_path}/job'"
        values = evaluate_twice(tmp_path, *arguments, local_imports)
        assert values == [[value] * len(CHANGES)] * 2


def test_nodes_get_a_function_that_the_caller_has_replaced_in_its_module(import_module):
    scaling = import_module("scaling", "def get_scale():\n    return 1\n")
    scaling.get_scale = lambda: 7
    assert lifeline.run(Calls(lambda _, context: context.add(scaling.get_scale())), workers=1).result == 7


def test_nodes_get_the_variables_that_the_caller_has_changed_in_its_modules(tmp_path, import_module):
    parameters = import_module(
        "parameters",
        "import numpy\nSCALE = 1\nWEIGHTS = {'a': numpy.ones(2)}\n_is_ready = False\n"
        "class Model:\n    size = 1\n",
    )
    parameters.SCALE, parameters.WEIGHTS["a"][0], parameters.Model.size, parameters._is_ready = 7, 8, 9, True

    def add_parameters(_, context):
        from parameters import SCALE, WEIGHTS, Model, _is_ready

        context.add([SCALE, WEIGHTS["a"][0], Model.size, _is_ready])

    with pytest.raises(lifeline.InputError, match=r"private flag.*process_state=\['parameters._is_ready'\]"):
        lifeline.run(Calls(add_parameters), workers=1)
    options = {"workers": 1, "job_dir": tmp_path / "job", "process_state": ["parameters._is_ready"]}
    options["compare_with_caller"] = False  # The result contains that variable.
    for _ in range(2):
        assert lifeline.run(Calls(add_parameters), **options).result == [7, 8, 9, 0]
    parameters.SCALE = 6
    with pytest.raises(lifeline.InputError, match="value of parameters.SCALE"):
        lifeline.run(Calls(add_parameters), **options)


def test_changed_container_reaches_default_arguments_and_spares_its_other_names(import_module):
    settings = import_module(
        "settings",
        "import numpy\nOPTIONS = {'scale': 1, 'weights': numpy.ones(1)}\nSIZES = DEFAULT_SIZES = [1]\n"
        "def list_values(options=OPTIONS, weights=OPTIONS['weights']):\n"
        "    return [options['scale'], weights[0], SIZES, DEFAULT_SIZES]\n",
    )
    settings.OPTIONS["scale"], settings.OPTIONS["weights"][0], settings.SIZES = 7, 8, [9]
    search = Calls(lambda _, context: context.add(settings.list_values()))
    assert lifeline.run(search, workers=1).result == settings.list_values() == [7, 8, [9], [1]]


def test_nodes_run_the_imported_version_of_an_edited_file(tmp_path):
    write_modules(tmp_path, model="def get_scale():\n    return 1\n")
    statements = "import model\nopen(model.__file__, 'w').write('def get_scale(): return 70')"
    assert evaluate_twice(tmp_path, statements, "model.get_scale()") == [1, 1]


SPECIES = """
    class Species:
        __slots__ = ["partner"]
    EMPTY, OPTIONS, IRON = object(), {"scale": 1}, Species()
    IRON.partner = Species()
    ENERGIES = {IRON: 1, IRON.partner: 2, Species(): 3}
    def get_scale(): return OPTIONS["scale"]
"""


def test_search_shares_the_objects_of_its_modules(tmp_path):
    write_modules(tmp_path, model=SPECIES)
    statements = "import model\nfrom model import *\ncells, species = [EMPTY], list(ENERGIES)"
    expression = """[
        int(cells[0] is model.EMPTY), *(model.ENERGIES.get(key, 0) for key in species),
        OPTIONS.update(scale=7) or get_scale(), OPTIONS.update(scale=1) or get_scale()]"""
    assert evaluate_twice(tmp_path, statements, expression) == [[1, 1, 2, 3, 7, 1]] * 2


def test_import_in_a_task_replaces_no_object_of_the_search(tmp_path):
    write_modules(tmp_path, model=SPECIES, importer="from model import EMPTY")
    statements = "import importer\nfrom model import EMPTY"
    values = evaluate_twice(tmp_path, statements, "int(EMPTY is importer.EMPTY)", "", "import importer")
    assert values == [1, 1]


def test_stolen_tasks_keep_the_identity_of_constants(tmp_path):
    write_modules(tmp_path, model=SPECIES)
    source = """
        import json, os, time, lifeline, model

        class Site:
            def __init__(self, labels=()):
                self.labels = labels

        VACANCY = object()

        class Identities(lifeline.Search):
            def __init__(self):
                self.sites, self.root = [Site(), Site()], Site([[]])

            def make_root(self):
                self.root.labels[0].append("changed")
                return 0, model.EMPTY, model.IRON.partner, VACANCY, self.sites[1], self.root

            def execute(self, task, context):
                level, empty, species, vacancy, site, root = task
                checks = [empty is model.EMPTY, species in model.ENERGIES, vacancy is VACANCY]
                checks += [site is self.sites[1], root.labels == [["changed"]]]
                context.add([{tuple(checks)}, {os.getpid()}])
                time.sleep(0.01)
                for _ in range(2 if level < 7 else 0):
                    context.spawn((level + 1, *task[1:]))

        outcomes, pids = lifeline.run(Identities(), nodes=2, workers=2).result
        print(json.dumps([list(outcomes), len(pids) > 1]))
    """
    assert run_script(tmp_path / "script.py", source) == [[[True] * 5], True]


def test_task_gets_its_encoded_state_after_a_task_has_changed_the_object(tmp_path):
    """A repeated task is decoded in a process in which its first execution has run."""
    write_modules(tmp_path, model="class Board:\n    pass\nSTART = Board()\nSTART.depth = 1")
    statements = """
import model
def repeat_task():
    encoding = lifeline._tasks.dump_task(model.START)
    model.START.depth = 7
    depth, model.START.depth = lifeline._tasks.load_task(encoding).depth, 1
    return depth"""
    assert evaluate_twice(tmp_path, statements, "repeat_task()") == [1, 1]


def test_task_keeps_the_identity_of_an_object_with_a_list(tmp_path):
    write_modules(tmp_path, model="class Species:\n    pass\nIRON = Species()\nIRON.charges = [2]")
    copy = "lifeline._tasks.load_task(lifeline._tasks.dump_task(model.IRON))"
    assert evaluate_twice(tmp_path, "import model", f"int({copy} is model.IRON)")[1] == 1


def test_order_of_a_set_agrees_with_the_values_derived_from_it(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "1")
    write_modules(tmp_path, model="NAMES = set('abcdefghij')\nORDER = list(NAMES)")
    assert evaluate_twice(tmp_path, "import model", "int(list(model.NAMES) == model.ORDER)") == [1, 1]


def test_own_module_may_have_the_name_of_a_standard_one(tmp_path):
    write_modules(tmp_path, wave="SCALE = 1")
    assert evaluate_twice(tmp_path, "import wave\nwave.SCALE = 7", "wave.SCALE") == [7, 7]


def test_later_import_registers_nothing_twice(tmp_path):
    write_modules(tmp_path, registry="NAMES = []", plugin="import registry\nregistry.NAMES.append('plugin')")
    values = evaluate_twice(tmp_path, "import registry, plugin", "len(registry.NAMES)", "", "import plugin")
    assert values == [1, 1]


def test_value_may_refer_to_an_import_cycle(tmp_path):
    write_modules(
        tmp_path,
        registry="INSTANCES = []",
        plugin="import registry\nclass Plugin:\n    scale = 1\nregistry.INSTANCES.append(Plugin())",
    )
    statements = "import plugin\nplugin.registry.INSTANCES[0].scale = 7"
    expression = "[instance.scale for instance in plugin.registry.INSTANCES]"
    assert evaluate_twice(tmp_path, statements, expression) == [[7], [7]]


def test_later_call_with_another_function_does_not_get_the_stored_result(tmp_path):
    write_modules(tmp_path, model="def get_scale():\n    return 1\n")
    arguments = "model.get_scale()", f"job_dir='{tmp_path}/job'"
    assert evaluate_twice(tmp_path, "import model", *arguments) == [1, 1]
    refusal = evaluate_twice(tmp_path, "import model\nmodel.get_scale = lambda: 7", *arguments)
    assert "another value of model.get_scale" in refusal


@pytest.mark.parametrize(
    "source, statement, cause",
    [
        ("import sqlite3\nstate = sqlite3.connect(':memory:')", "pass", "neither compared nor sent"),
        ("state = None", "model.state = (index for index in range(3))", "neither compared nor sent"),
        ("import ctypes\nstate = [ctypes.CDLL(None), 1]", "model.state[1] = 7", "native code"),
    ],
)
def test_value_that_cannot_be_sent_is_refused_unless_it_is_process_state(tmp_path, source, statement, cause):
    write_modules(tmp_path, model=f"SCALE = 1\n{source}", unused=source)
    statements = f"import model, unused\nmodel.SCALE = 7\n{statement}"
    expression = "model.SCALE * bool([model.state, str(model.state)])"
    refusal = evaluate_twice(tmp_path, statements, expression)
    assert cause in refusal and "process_state=['model.state']" in refusal
    assert evaluate_twice(tmp_path, statements, expression, "process_state=['model.state']") == [7, 7]


LEFTOVER_VARIABLES = """
    import csv, pickle, sqlite3
    import numpy
    with open(__file__, "rb") as file:
        SCALE = len(file.read(1))
    rows = list(reader := csv.DictReader(["a", "1"]))
    numpy.savez(f"{__file__}.npz", a=[1])
    archive = numpy.load(f"{__file__}.npz")
    database = sqlite3.connect(":memory:")
    def read_version():
        try:
            return database.execute("pragma user_version").fetchone()[0]
        except Exception:
            return 0
"""


def test_variable_that_cannot_be_sent_is_accepted_if_no_task_uses_it(tmp_path):
    write_modules(tmp_path, model=LEFTOVER_VARIABLES)
    assert evaluate_twice(tmp_path, "import model\nmodel.SCALE += 6", "model.SCALE") == [7, 7]


@pytest.mark.parametrize("options", ["", "compare_with_caller=False"])
def test_use_of_a_variable_that_cannot_be_sent_is_refused_although_the_task_catches_that(tmp_path, options):
    write_modules(tmp_path, model=LEFTOVER_VARIABLES)
    statements = "import model\nmodel.database.execute('pragma user_version = 7')"
    refusal = evaluate_twice(tmp_path, statements, "model.read_version()", options)
    assert "process_state=['model.database']" in refusal or "another result than this process" in refusal


LIBRARY = """
    SCALE, _factor, OPTIONS = 1, 1, {}
    class Context:
        _precision = 1
        def set_precision(self, precision): self._precision = precision
        def get_method(self): return 1
    context = Context()
    def get_scale(): return 1
    def set_factor(factor):
        global _factor
        _factor = factor
"""


@pytest.mark.parametrize(
    "statement, name",
    [
        ("library.SCALE = 7", "library.SCALE"),
        ("library.OPTIONS['scale'] = 7", "library.OPTIONS"),
        ("library.get_scale = lambda: 7", "library.get_scale"),
        ("library.Context.get_method = lambda self: 7", "library.Context.get_method"),
        ("library.context.set_precision(7)", "library.context._precision"),
        ("library.set_factor(7)", "library._factor"),
        ("numpy.sum = numpy.prod", "numpy.sum"),
        ("math.pi = 3", "math.pi"),
        ("math.sqrt = math.cbrt", "math.sqrt"),
        ("decimal.getcontext().prec = 50", "decimal.getcontext.prec"),
    ],
)
def test_changed_library_is_refused_unless_an_own_module_changes_it(tmp_path, statement, name):
    write_modules(tmp_path / "site-packages", library=LIBRARY)
    imports = "import decimal, library, math, numpy"
    write_modules(tmp_path, configuration=f"{imports}\n{statement}")
    prologue = f"sys.path.append('{tmp_path}/site-packages')\n{imports}\n"
    expression = "len([decimal, library, math, numpy])"
    assert f"process_state=['{name}']" in evaluate_twice(tmp_path, prologue + statement, expression)
    expression += " + len([configuration])"
    assert evaluate_twice(tmp_path, prologue + "import configuration", expression) == [5, 5]


def test_library_may_compile_a_function_at_its_first_call(tmp_path):
    source = "def get_scale():\n    get_scale.__code__ = (lambda: 1).__code__\n    return 1"
    write_modules(tmp_path / "site-packages", library=source)
    statements = f"sys.path.append('{tmp_path}/site-packages')\nimport library"
    assert evaluate_twice(tmp_path, statements, "library.get_scale()") == [1, 1]


def test_changed_library_is_refused_when_a_task_imports_it(tmp_path):
    write_modules(tmp_path / "site-packages", library=LIBRARY)
    statements = f"sys.path.append('{tmp_path}/site-packages')\nimport library\nlibrary.SCALE = 7"
    refusal = evaluate_twice(tmp_path, statements, "library.SCALE", "", "import library")
    assert "the caller has 7, and the library has 1" in refusal


def test_later_call_with_a_changed_library_does_not_get_the_stored_result(tmp_path):
    write_modules(tmp_path / "site-packages", library=LIBRARY)
    statements = f"sys.path.append('{tmp_path}/site-packages')\nimport library"
    arguments = "library.SCALE", f"job_dir='{tmp_path}/job'"
    assert evaluate_twice(tmp_path, statements, *arguments) == [1, 1]
    refusal = evaluate_twice(tmp_path, f"{statements}\nlibrary.SCALE = 7", *arguments)
    assert "another value of library.SCALE" in refusal
