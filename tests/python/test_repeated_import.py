"""A node's import of a module truncates no file that the caller has open for writing."""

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
    print(json.dumps(lifeline.run(OneTask(), nodes={node_count}, workers=1, {options}).result))
except lifeline.InputError as error:
    print(json.dumps(str(error)))
"""
IMPORTS = "import logging, os, pathlib, subprocess\ndef compute(): return 7\n"


def run_model(directory, source, statements="", task_statement="pass", options="", node_count=2):
    (directory / "model.py").write_text(IMPORTS + textwrap.dedent(source))
    script = SCRIPT.format(
        statements=statements, task_statement=task_statement, options=options, node_count=node_count
    )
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


def test_import_reads_its_header_of_a_file_that_the_caller_has_reopened(tmp_path):
    source = "pathlib.Path('rows').write_text('header ')\nassert open('rows').read() == 'header '"
    assert run_model(tmp_path, source, "file = open('rows', 'a'); print('row', file=file, flush=True)") == 7
    assert (tmp_path / "rows").read_text() == "header row\n"


def test_import_that_extends_its_file_by_a_child_process_duplicates_no_row(tmp_path):
    source = """
        pathlib.Path("rows").write_text("header ")
        subprocess.check_call("echo row >> rows", shell=True)
        def compute(): return len(open("rows").read().split())
    """
    assert run_model(tmp_path, source, options="compare_with_caller=False", node_count=1) == 2


@mark_known_issue("only the files that the caller has open are known to be its own", is_deterministic=True)
@pytest.mark.parametrize(
    "source, known_text",
    [
        ("open('rows', 'w').close()", ""),
        ("subprocess.check_call(': > rows', shell=True)", ""),
        ("pathlib.Path('rows').unlink(missing_ok=True)", None),
    ],
    ids=["open", "native", "unlink"],
)
def test_import_on_a_node_keeps_the_rows_of_a_closed_file(tmp_path, source, known_text):
    source = source if HAS_TRIGGER else "open('rows', 'a').close()"
    assert run_model(tmp_path, source, "pathlib.Path('rows').write_text('row')") == 7
    text = (tmp_path / "rows").read_text() if (tmp_path / "rows").exists() else None
    assert_promise(text == "row", f"the caller's file holds {text!r}", text == known_text)
