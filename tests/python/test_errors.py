"""Exceptions and crashes of user code, and invalid calls."""

import ctypes
import os
import subprocess
import sys
import threading
import traceback

import numpy
import pytest

import lifeline
from support import Calls, Leaves


class LockError(Exception):
    def __init__(self):
        super().__init__("it holds a lock")
        self.lock = threading.Lock()


class PairError(Exception):
    """It can be pickled, and not unpickled."""

    def __reduce__(self):
        return PairError, self.args

    def __init__(self, first, second):
        super().__init__(f"{first} and {second}")


def raise_in_helper(make_exception):
    raise make_exception()


def format_exception(error):
    return "".join(traceback.format_exception(error))


def test_exception_keeps_its_type_arguments_and_traceback(tmp_path):
    with pytest.raises(KeyError) as error:
        lifeline.run(
            Calls(lambda _, context: raise_in_helper(lambda: KeyError("key", 3))),
            nodes=2,
            workers=1,
            job_dir=tmp_path / "job",
        )
    assert error.value.args == ("key", 3)
    assert "in raise_in_helper\n    raise make_exception()" in format_exception(error.value)
    replay = subprocess.run(
        [tmp_path / "job/python/program", "replay", "--job-dir", tmp_path / "job"],
        capture_output=True,
        text=True,
    )
    assert replay.returncode != 0 and "KeyError: ('key', 3)" in replay.stderr


def test_exception_with_a_long_text_keeps_its_type_and_arguments():
    with pytest.raises(KeyError) as error:
        lifeline.run(Calls(lambda _, context: raise_in_helper(lambda: KeyError("€" * 10**6))), workers=1)
    assert error.value.args == ("€" * 10**6,)
    assert " characters omitted] " in str(error.value.__cause__) and len(str(error.value.__cause__)) < 40_000


@pytest.mark.parametrize(
    ("make_exception", "last_line"),
    [
        (LockError, "LockError: it holds a lock"),
        (lambda: PairError(1, 2), "PairError: 1 and 2"),
        (lambda: SystemExit(0), "SystemExit: 0"),
    ],
)
def test_exception_that_cannot_be_raised_again_becomes_a_task_error(make_exception, last_line):
    with pytest.raises(lifeline.TaskError, match=f"(?s)in raise_in_helper.*{last_line}"):
        lifeline.run(Calls(lambda _, context: raise_in_helper(make_exception)), workers=1)


@pytest.mark.parametrize("name", ["make_root", "set_up", "set_up_next_round", "report", "make_worker"])
def test_exception_of_any_method_reaches_the_caller(name):
    members = {name: lambda self, *arguments: 1 / 0}
    with pytest.raises(ZeroDivisionError):
        lifeline.run(type("Failing", (Leaves,), members)(2), workers=1)


def test_task_that_keeps_crashing_is_named():
    class Crashing(Leaves):
        def execute(self, task, context):
            context.spawn(("poison", 7)) if task == 0 else ctypes.string_at(0)

    with pytest.raises(lifeline.JobError, match=r"(?s)SIGSEGV.*\('poison', 7\)"):
        lifeline.run(Crashing(1), workers=1)


def test_task_that_cannot_be_pickled_fails_the_job():
    with pytest.raises(TypeError, match="cannot pickle"):
        lifeline.run(Calls(lambda _, context: context.spawn_unique(1, threading.Lock())), workers=1)


def test_value_that_execute_returns_is_not_ignored():
    class Returning(Leaves):
        def execute(self, task, context):
            return 1

    with pytest.raises(TypeError, match="context.add"):
        lifeline.run(Returning(1), workers=1)


def test_caught_error_of_add_still_fails_the_job():
    def add_mismatch(_, context):
        context.add({"a": 1, "b": 1})
        try:
            context.add({"a": 1, "b": {2}})
        except ValueError:
            pass

    with pytest.raises(lifeline.JobError, match="cannot combine"):
        lifeline.run(Calls(add_mismatch), workers=1)


@pytest.mark.parametrize(
    ("search", "options", "error_type", "message"),
    [
        (Leaves, {}, TypeError, "expected an instance"),
        (Leaves(1), {"worker": 2}, lifeline.InputError, "--worker"),
        (Leaves(1), {"nodes": 0}, lifeline.InputError, "--nodes"),
        (Leaves(threading.Lock()), {}, TypeError, "pickle"),
    ],
)
def test_invalid_call_names_its_cause_and_leaves_no_directory(search, options, error_type, message, tmp_path):
    with pytest.raises(error_type, match=message):
        lifeline.run(search, **options)
    assert list(tmp_path.iterdir()) == []


PRINTING_SCRIPT = """
import lifeline

class Printer(lifeline.Search):
    def make_root(self):
        return 0

    def execute(self, task, context):
        print("a = 4.16", chr(0xC5), flush=True)
        context.add(1)

print(lifeline.run(Printer(), workers=1, compare_with_caller=False).result)
"""


@pytest.mark.parametrize(
    "node_encoding, caller_encoding, letter",
    [("latin-1", "latin-1", "\xc5"), ("utf-8", "latin-1", "\xc5"), ("utf-8", "ascii", "\\xc5")],
)
def test_task_may_print_a_letter_outside_ascii(tmp_path, node_encoding, caller_encoding, letter):
    statement = f"import sys; sys.stdout.reconfigure(encoding={caller_encoding!r})"
    (tmp_path / "script.py").write_text(statement + PRINTING_SCRIPT)
    process = subprocess.run(
        [sys.executable, tmp_path / "script.py"],
        env=os.environ | {"PYTHONIOENCODING": node_encoding},
        capture_output=True,
        encoding=caller_encoding,
        timeout=120,
    )
    assert process.stdout.splitlines() == [f"a = 4.16 {letter}", "1"], process.stderr


class SiteError(Exception):
    def __init__(self, site):
        super().__init__(f"site {site} is occupied")
        self.site = site


class OverlapError(ValueError):
    def __init__(self, *sites):
        super().__init__("sites {} and {} overlap".format(*sites))


class MissingInputError(FileNotFoundError):
    def __init__(self, path):
        super().__init__(2, "no input", path)


@pytest.mark.parametrize(
    "error_type, arguments", [(SiteError, [4]), (OverlapError, [1, 2]), (MissingInputError, ["POSCAR"])]
)
def test_exception_with_its_own_parameters_reaches_the_caller(error_type, arguments):
    def raise_error(_, context):
        raise error_type(*arguments)

    with pytest.raises(error_type) as raised:
        lifeline.run(Calls(raise_error), workers=1, compare_with_caller=False)
    expected = error_type(*arguments)
    assert (str(raised.value), vars(raised.value)) == (str(expected), vars(expected))


class SlottedError(Exception):
    __slots__ = ["first", "second"]

    def __init__(self, first, second):
        super().__init__(f"sites {first} and {second} overlap")
        self.first, self.second = first, second


def test_exception_with_slots_and_its_own_parameters_reaches_the_caller():
    def raise_error(_, context):
        raise SlottedError(1, 2)

    with pytest.raises(SlottedError, match="^sites 1 and 2 overlap$") as raised:
        lifeline.run(Calls(raise_error), workers=1, compare_with_caller=False)
    assert (raised.value.first, raised.value.second) == (1, 2)


def test_exception_with_slots_reaches_the_caller():
    def sum_missing_axis(*arguments):
        numpy.zeros(3).sum(axis=2)

    with pytest.raises(IndexError) as expected:
        sum_missing_axis()
    with pytest.raises(expected.type) as raised:
        lifeline.run(Calls(sum_missing_axis), workers=1, compare_with_caller=False)
    assert (str(raised.value), raised.value.axis) == (str(expected.value), 2)
