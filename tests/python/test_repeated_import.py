"""A node's import of a module truncates no file of the caller, and leaves no stale one."""

import os
import textwrap

import pytest

from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from support import run_script

SCRIPT = """
import json, logging, os, pathlib, sys
os.chdir(os.path.dirname(__file__))
import lifeline, model
{statements}

class OneTask(lifeline.Search):
    def make_root(self):
        return 0
    def execute(self, task, context):
        {task_statement}
        context.add(model.compute())

try:
    print(json.dumps(lifeline.run(OneTask(), nodes=2, workers=1, {options}).result))
except lifeline.InputError as error:
    print(json.dumps(str(error)))
"""
IMPORTS = "import logging, os, pathlib, subprocess, numpy\ndef compute(): return 7\n"


def run_model(directory, source, statements="", task_statement="pass", options=""):
    (directory / "model.py").write_text(IMPORTS + textwrap.dedent(source))
    script = SCRIPT.format(statements=statements, task_statement=task_statement, options=options)
    return run_script(directory / "script.py", script)


@pytest.mark.parametrize("options", ["", "compare_with_caller=False"])
@pytest.mark.parametrize("mode", ["w", "w+"])
def test_import_on_a_node_keeps_the_log_of_the_caller(tmp_path, mode, options):
    source = f"""
        logging.basicConfig(filename="log", filemode={mode!r}, format="%(message)s")
        logging.warning("import")
    """
    statements = "logging.warning('caller')", "logging.warning('task')"
    assert run_model(tmp_path, source, *statements, options) == 7
    lines = (tmp_path / "log").read_text().split()
    assert lines[:2] == ["import", "caller"] and set(lines[2:]) == {"task"}


def test_buffered_header_of_an_open_file_is_not_repeated(tmp_path):
    source = "OUTPUT = open('rows', 'w')\nOUTPUT.write('header ')"
    statements = "print('row', file=model.OUTPUT, flush=True)", "model.OUTPUT.flush()"
    assert run_model(tmp_path, source, *statements) == 7
    assert (tmp_path / "rows").read_text() == "header row\n"


@pytest.mark.parametrize(
    "source",
    [
        "with open('rows', 'w') as file: file.write('1 ')\ndel file",
        "pathlib.Path('rows').write_text(f'{os.getpid()} ')",
        "numpy.savetxt('rows', [1])",
    ],
)
def test_import_on_a_node_keeps_the_rows_of_a_closed_file(tmp_path, source):
    assert run_model(tmp_path, source, "with open('rows', 'a') as file: file.write('row')") == 7
    assert (tmp_path / "rows").read_text().split()[1:] == ["row"]


def test_import_reads_what_it_has_written_and_tasks_read_the_file_of_the_caller(tmp_path):
    source = """
        pathlib.Path("table").write_text("1")
        print("2", file=open("table", "a"))
        assert int(open("table").read()) == 12
        def compute(): return int(open("table").read())
    """
    assert run_model(tmp_path, source, "pathlib.Path('table').write_text('34')") == 34
    assert (tmp_path / "table").read_text() == "34"


def test_import_replaces_a_file_that_is_older_than_the_caller(tmp_path):
    source = """
        PATH = pathlib.Path("node" if "LIFELINE_PYTHON_LOCATIONS" in os.environ else "caller")
        PATH.write_text("7")
        def compute(): return int(PATH.read_text() or 7)  # The other node may just have truncated it.
    """
    (tmp_path / "node").write_text("1")
    os.utime(tmp_path / "node", (0, 0))
    assert run_model(tmp_path, source, options="process_state=['model.PATH']") == 7


@pytest.mark.parametrize("texts, is_refused", [(["2"], False), (["1", "2"], True)])
def test_child_process_of_an_import_never_reads_other_contents(tmp_path, texts, is_refused):
    source = f"""
        for text in {texts}:
            pathlib.Path("input").write_text(text)
            subprocess.check_output(["cat", "input"])
    """
    outcome = run_model(tmp_path, source)
    assert "input by other contents" in outcome if is_refused else outcome == 7
    assert (tmp_path / "input").read_text() == "2"


@mark_known_issue("only the calls of Python's `open` are redirected", is_deterministic=True)
def test_import_on_a_node_keeps_a_file_that_native_code_opens(tmp_path):
    source = "subprocess.check_call(': > rows', shell=True)" if HAS_TRIGGER else "open('rows', 'w').close()"
    assert run_model(tmp_path, source, "pathlib.Path('rows').write_text('row')") == 7
    text = (tmp_path / "rows").read_text()
    assert_promise(text == "row", "the caller's file is truncated", text == "")
