"""Data of a node that differs from the job's, and that no fingerprint covers."""

import shutil
import subprocess

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import BIN_DIRECTORY


def wait_for_result_or_refusal(cluster, node):
    """Return the job's result, or None if `node` has been refused."""
    if node.wait_for_exit() == 1 and "refused" in node.read_stderr():
        return None
    node.assert_exit_code(0)
    return cluster.wait_for_result()["result"]


@mark_known_issue("what `main` reads is not compared", is_deterministic=True)
def test_node_whose_main_reads_another_value_is_refused(cluster, monkeypatch):
    cluster.program = "ported-search"
    monkeypatch.setenv("MAIN_FORM", "environment")
    monkeypatch.setenv("WEIGHT", "1")
    cluster.start_node(4, worker_count=0).wait_for_event("joined")
    monkeypatch.setenv("WEIGHT", "2" if HAS_TRIGGER else "1")
    result = wait_for_result_or_refusal(cluster, cluster.start_node())
    assert_promise(result in (None, 16), "the joiner has computed with its own weight", result == 32)


@mark_known_issue("a function's static variable may depend on an argument", is_deterministic=True)
def test_parser_that_initializes_a_static_variable_from_an_argument_is_refused(cluster):
    (cluster.directory / "storage").write_text("argument" if HAS_TRIGGER else "field")
    process = cluster.run_process("ported-search", "run", "--workers", 1, 4, "--storage", "storage")
    if "has changed in a parser" not in process.read_stderr():
        assert_promise(process.read_stdout() == "16\n", process.read_stdout(), process.read_stdout() == "0\n")


@mark_known_issue("set-up code runs on one node, and its writes are not checked", is_deterministic=False)
def test_static_variable_that_set_up_code_sets_reaches_all_nodes(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "root_rounds")
    arguments = [11, "--set-up"] if HAS_TRIGGER else [11]
    process = cluster.run_process("ported-search", "run", "--nodes", 3, "--workers", 2, *arguments)
    if "static variable" not in process.read_stderr():
        result = int(process.read_stdout())
        assert_promise(result == 6 * 2**11, f"the result is {result}", result < 6 * 2**11)


@mark_known_issue("each worker of a space with moves calls `make_root`", is_deterministic=False)
def test_make_root_of_a_space_with_moves_fills_its_table_once(cluster):
    (cluster.directory / "moves").touch()
    arguments = ["--append"] if HAS_TRIGGER else []
    process = cluster.run_process("undeclared-search", "run", "--workers", 4, *arguments)
    if "static variable" not in process.read_stderr():
        result = int(process.read_stdout())
        assert_promise(result == 511, f"the result is {result}", result > 511)


@mark_known_issue("these checks need the names of the variables", is_deterministic=True)
@pytest.mark.parametrize(
    ("form", "arguments"), [("root_tables", ["thread_local"]), ("", ["--storage", "storage"])]
)
def test_stripped_program_gets_its_variables_or_is_refused(cluster, monkeypatch, form, arguments):
    monkeypatch.setenv("MAIN_FORM", form)
    (cluster.directory / "storage").write_text("initializer")
    program = shutil.copy(BIN_DIRECTORY / "ported-search", cluster.directory)
    if HAS_TRIGGER:
        subprocess.run(["strip", program], check=True)
    process = cluster.run_process(program, "run", "--workers", 1, 4, *arguments)
    if "has changed in a parser" not in process.read_stderr():
        assert_promise(process.read_stdout() == "16\n", process.read_stdout(), process.read_stdout() == "0\n")


@mark_known_issue("only `is_thread_safe = false` defers `make_root` to the workers", is_deterministic=True)
def test_forced_worker_processes_do_not_share_the_scratch_file_of_a_solver(cluster, monkeypatch):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES" if HAS_TRIGGER else "NOT_THREAD_SAFE", "1")
    output = cluster.run_process("root-helper-search", "run", "--workers", 2, "--solver").read_stdout()
    assert_promise(output == "16\n", output, output == "0\n")
