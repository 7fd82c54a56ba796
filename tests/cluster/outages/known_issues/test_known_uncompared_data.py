"""Data of a node that differs from the job's, and that no fingerprint covers."""

import shutil
import subprocess

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import BIN_DIRECTORY


def copy_program(cluster, name):
    """Return a copy of the program, which the trigger strips."""
    program = shutil.copy(BIN_DIRECTORY / name, cluster.directory)
    if HAS_TRIGGER:
        subprocess.run(["strip", program], check=True)
    return program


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


@mark_known_issue("the trial runs only the first tasks", is_deterministic=False)
def test_make_root_that_appends_for_late_tasks_is_refused(cluster):
    (cluster.directory / "moves").touch()
    arguments = ["--append"] if HAS_TRIGGER else []
    process = cluster.run_process("undeclared-search", "run", "--workers", 4, "--late", *arguments)
    if "each call of `make_root` changes" not in process.read_stderr():
        result = int(process.read_stdout())
        assert_promise(result == 511, f"the result is {result}", result > 511)


@mark_known_issue("that check needs the names of the variables", is_deterministic=True)
def test_static_initializer_of_a_stripped_parser_that_sets_another_variable_is_refused(cluster):
    (cluster.directory / "storage").write_text("initializer")
    program = copy_program(cluster, "ported-search")
    process = cluster.run_process(program, "run", "--workers", 1, 4, "--storage", "storage")
    if "has changed in a parser" not in process.read_stderr():
        assert_promise(process.read_stdout() == "16\n", process.read_stdout(), process.read_stdout() == "0\n")


@mark_known_issue("the trial needs the names of the variables", is_deterministic=False)
def test_static_table_that_stripped_set_up_code_fills_reaches_all_nodes(cluster):
    program = copy_program(cluster, "round-state-search")
    process = cluster.run_process(program, "run", "--nodes", 3, "--workers", 2, "table")
    if "static variable" not in process.read_stderr():
        result = int(process.read_stdout())
        assert_promise(result == 6 * 256, f"the result is {result}", result < 6 * 256)


@mark_known_issue("the trial needs the names of the variables", is_deterministic=True)
def test_stripped_make_search_that_sets_a_thread_local_variable_is_refused(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "thread_local_problem")
    program = copy_program(cluster, "round-state-search")
    process = cluster.run_process(program, "run", "--workers", 2, 2, "--no-root-weight")
    output = process.read_stdout()
    if "thread_local variable" not in process.read_stderr():
        assert_promise(output == "512\n", output, output == "0\n")


@mark_known_issue("the threads of the node do not call `make_root`", is_deterministic=False)
def test_combine_sees_the_thread_local_variable_of_make_root(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "thread_modulus_in_processes" if HAS_TRIGGER else "modulus_in_processes")
    process = cluster.run_process("round-state-search", "run", "--nodes", 3, "--workers", 2)
    output = process.read_stdout()
    if "thread_local variable" not in process.read_stderr():
        assert_promise(output == "156\n", output, output == "-1\n")
