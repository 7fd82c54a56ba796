"""A search that depends on state which no pickle contains is refused, and no other search is."""

import ctypes
import os
import random
import time

import numpy
import pytest

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from support import Calls, run_script
from test_module_state import evaluate_twice, write_modules

LIBC = ctypes.CDLL(None)


def get_native_weight():
    """The C library stands for a Fortran routine with a SAVE variable, which is 1 in a new process."""
    return ctypes.c_int.in_dll(LIBC, "optind").value


@pytest.fixture
def set_native_weight():
    variable = ctypes.c_int.in_dll(LIBC, "optind")
    variable.value = 7
    yield
    variable.value = 1


class Spins:
    """A tree with 2^60 leaves, whose states carry their energies."""

    def make_root(self):
        return 0, 0

    def make_children(self, state):
        level, energy = state
        return [(level + 1, energy + spin * get_native_weight()) for spin in (-1, 1)] if level < 60 else []

    def get_value(self, state):
        return state[1] if state[0] == 60 else None


class SpinSearch(Spins, lifeline.Search):
    def execute(self, state, context):
        context.add({"energies": {state[1]: 1}})
        for child in self.make_children(state):
            context.spawn(child)


class SpinRounds(SpinSearch):
    def set_up(self, context):
        return 1


class SpinClosure(Spins, lifeline.Search):
    def execute(self, state, context):
        context.add(lifeline.TopK(3, (float(get_native_weight()), state)))
        for child in self.make_children(state):
            context.spawn_unique(child, child)


class SpinEnumeration(Spins, lifeline.Enumeration):
    def visit(self, state):
        return numpy.array([1.0, state[1] ** 2])


class SpinMinimization(Spins, lifeline.BranchAndBound):
    def get_bound(self, state):
        return -1000


class SpinDecision(Spins, lifeline.Decision):
    def is_solution(self, state):
        return state[0] == 60 and state[1] % 7 != 0


class SpinFold(Spins, lifeline.Fold):
    def get_initial_value(self, state):
        return state[1] ** 2


@pytest.mark.parametrize(
    "search_type",
    [SpinSearch, SpinRounds, SpinClosure, SpinEnumeration, SpinMinimization, SpinDecision, SpinFold],
)
def test_each_kind_of_search_is_refused_if_it_reads_native_state(set_native_weight, search_type):
    with pytest.raises(lifeline.InputError, match=r"another result.*the task \(\d+, -?\d+\).*on a node"):
        lifeline.run(search_type(), workers=1, time_limit_s=1)


def test_each_entry_point_refuses_the_search_before_it_starts_a_job(set_native_weight, tmp_path):
    search = Calls(lambda _, context: context.add({"weight": get_native_weight()}))
    for start_job in (
        lambda: lifeline.submit(search, job_dir=tmp_path / "job"),
        lambda: lifeline.run([search, search]),
        lambda: lifeline.check(search),
    ):
        with pytest.raises(lifeline.InputError, match=r'`result\["weight"\]` is 7 here and 1 on a node'):
            start_job()
    assert not (tmp_path / "job/job.json").exists()
    assert lifeline.run(search, workers=1, compare_with_caller=False).result == {"weight": 1}


@pytest.mark.parametrize(
    "source, statement, expression",
    [
        ("", "SCALE = 7", "globals().get('SCALE', 1)"),
        ("class Base: pass", "class Derived(model.Base): pass", "len(model.Base.__subclasses__())"),
        ("import numpy\nA = numpy.zeros(2)\nV = A[:1]", "model.A[1] = 1", "int(model.V.base is model.A)"),
        ("", "ORDER = list(set('abcdefghij'))", "int(list(set('abcdefghij')) == ORDER)"),
    ],
)
def test_state_that_no_variable_names_is_refused(tmp_path, monkeypatch, source, statement, expression):
    monkeypatch.setenv("PYTHONHASHSEED", "1")
    write_modules(tmp_path, model=source)
    refusal = evaluate_twice(tmp_path, f"import model\n{statement}", expression)
    assert "`result` is" in refusal and "state that no pickle contains" in refusal


def test_state_that_only_the_last_task_reads_is_refused(set_native_weight):
    def add_weight(index, context):
        time.sleep(0.01)
        context.add(get_native_weight() if index == 0 else 0)

    with pytest.raises(lifeline.InputError, match="is 7 here and 1 on a node"):
        lifeline.run(Calls(add_weight, range(50)), workers=1)


@mark_known_issue("only the first tasks are compared", is_deterministic=True)
def test_state_that_only_a_late_task_reads_is_refused(set_native_weight):
    def add_weight(index, context):
        time.sleep(0.01)
        context.add((get_native_weight() if HAS_TRIGGER else 7) if index == 50 else 0)

    try:
        result = lifeline.run(Calls(add_weight, range(100)), workers=1).result
    except lifeline.InputError:
        return
    assert_promise(result == 7, "the node has used its own weight", result == 1)


@pytest.mark.parametrize(
    "statement, expression, error_name",
    [
        ("numpy.seterr(divide='raise')", "numpy.float64(1) / 0", "FloatingPointError"),
        ("warnings.simplefilter('error', RuntimeWarning)", "numpy.float64(1) / 0", "RuntimeWarning"),
        ("warnings.filterwarnings('error', 'slow', Slow)", "warnings.warn('slow', Slow)", "Slow"),
        ("sys.set_int_max_str_digits(640)", "str(10**700)", "ValueError"),
    ],
)
def test_tasks_raise_what_the_settings_of_the_caller_make_them(tmp_path, statement, expression, error_name):
    source = f"""
        import json, sys, warnings, lifeline, numpy

        class Slow(UserWarning):
            pass

        class Failures(lifeline.Search):
            def make_root(self):
                return 0

            def execute(self, task, context):
                try:
                    {expression}
                except Exception as error:
                    context.add({{type(error).__name__: 1}})

        {statement}
        print(json.dumps(lifeline.run(Failures(), workers=1, compare_with_caller=False).result))
    """
    assert run_script(tmp_path / "script.py", source) == {error_name: 1}


def test_job_with_other_error_modes_is_refused(tmp_path):
    search = Calls(lambda _, context: context.add(1))
    assert lifeline.run(search, job_dir=tmp_path / "job", workers=1).result == 1
    with numpy.errstate(over="raise"), pytest.raises(lifeline.InputError, match=r"numpy\.geterr"):
        lifeline.run(search, job_dir=tmp_path / "job", workers=1)


def test_random_result_is_accepted_after_a_module_has_reseeded_numpy(tmp_path):
    write_modules(tmp_path, model="import numpy\nnumpy.random.seed()")
    source = """
        import lifeline, model

        class Draws(lifeline.Search):
            def make_root(self):
                return 0

            def execute(self, task, context):
                context.add(1 + model.numpy.random.random())

        print(int(lifeline.run(Draws(), workers=1).result))
    """
    assert run_script(tmp_path / "script.py", source) == 1


def test_slow_first_task_does_not_end_the_comparison(set_native_weight):
    class SlowRoot(Calls):
        def execute(self, index, context):
            time.sleep(0.3 if index is None else 0)
            super().execute(index, context)

    with pytest.raises(lifeline.InputError, match="is 7 here and 1 on a node"):
        lifeline.run(SlowRoot(lambda _, context: context.add(get_native_weight())), workers=1)


@pytest.mark.parametrize("make_buffer", [lambda: [0], lambda: numpy.zeros(1)], ids=["list", "array"])
@pytest.mark.parametrize("base", [lifeline.Search, lifeline.Enumeration])
@pytest.mark.parametrize("is_reused", [False, True])
def test_buffer_may_be_changed_between_two_children(make_buffer, base, is_reused):
    class Signs(base):
        def make_root(self):
            return 0, [0], [float("nan")]

        def make_children(self, state):
            signs = make_buffer()
            for sign in (1, -1) if state[0] < 3 else ():
                signs[0] = sign
                yield state[0] + 1, signs if is_reused else signs.copy(), state[2]

        def visit(self, state):
            return int(state[1][0])

        def execute(self, state, context):
            context.add(self.visit(state))
            for child in self.make_children(state):
                context.spawn(child)

    assert lifeline.run(Signs(), workers=1).result == 0


def test_varying_part_of_a_result_hides_no_difference(set_native_weight):
    search = Calls(lambda _, context: context.add([time.time_ns(), {os.getpid()}, get_native_weight()]))
    with pytest.raises(lifeline.InputError, match=r"`result\[2\]` is 7"):
        lifeline.run(search, workers=1)


def test_random_and_infinite_results_are_accepted():
    def add_values(_, context):
        context.add({"random": [random.getrandbits(1), int(numpy.random.randint(2))], "pids": {os.getpid()}})
        context.add({"infinite": [float("inf"), numpy.array([numpy.nan, numpy.inf])], "huge": 10**400})

    assert lifeline.run(Calls(add_values), workers=1).result["huge"] == 10**400


def test_rounding_ties_and_branching_may_depend_on_the_order_of_a_set(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "1")
    source = """
        import json, lifeline

        WEIGHTS = {name: 0.1 * 1.7**index for index, name in enumerate("abcdefg")}

        class Subsets(lifeline.Search):
            def make_root(self):
                return "abcdefg", ""

            def execute(self, task, context):
                remaining, chosen = task
                if not remaining:
                    total = sum(WEIGHTS[name] for name in set(chosen))
                    context.add([1, total, {total: 1}, lifeline.Maximum((total, chosen))])
                    return
                pivot = next(iter(set(remaining)))
                for child in (chosen, chosen + pivot):
                    context.spawn((remaining.replace(pivot, ""), child))

        print(json.dumps(lifeline.run(Subsets(), workers=1).result[0]))
    """
    assert run_script(tmp_path / "script.py", source) == 128


def test_comparison_changes_neither_the_search_nor_the_files_of_the_caller(tmp_path, capfd):
    class Writing(Calls):
        def execute(self, task, context):
            self.elements.append(1)
            print("output")
            if os.getppid() == caller_pid:
                os.write(descriptor, b"data")

    caller_pid, search = os.getpid(), Writing(None)
    with open(tmp_path / "file", "wb") as file:
        descriptor = file.fileno()
        lifeline.run(search, workers=1)
    assert (search.elements, (tmp_path / "file").read_bytes()) == ([None], b"")
    assert capfd.readouterr().out == "output\n"


def test_task_that_blocks_only_delays_the_start():
    caller_pid = os.getpid()
    search = Calls(lambda _, context: time.sleep(1000) if os.getppid() == caller_pid else context.add(1))
    assert lifeline.run(search, workers=1).result == 1


def test_caller_with_a_thread_runs_no_native_fork_handler(tmp_path):
    """That of OpenBLAS deadlocks while another thread multiplies matrices."""
    if not hasattr(LIBC, "_Fork"):
        pytest.skip("glibc is older than 2.34")
    source = """
        import ctypes, json, threading, lifeline

        libc, calls = ctypes.CDLL(None), []
        handler = ctypes.CFUNCTYPE(None)(lambda: calls.append(1))
        libc.__register_atfork(handler, None, None, None)
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        SCALE = 7

        class Scale(lifeline.Search):
            def make_root(self):
                return 0

            def execute(self, task, context):
                context.add(globals().get("SCALE", 1))

        try:
            lifeline.run(Scale(), workers=1)
        except lifeline.InputError as error:
            print(json.dumps([calls, "is 7 here" in str(error)]))
    """
    assert run_script(tmp_path / "script.py", source) == [[], True]
