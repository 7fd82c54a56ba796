"""Data of a node that differs from the job's, and that no fingerprint covers."""

import json
import shutil
import signal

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


@mark_known_issue("--accept-build waives the comparison of derived data", is_deterministic=True)
def test_accepted_build_with_other_derived_data_is_refused(cluster):
    cluster.program = "ported-search"
    weight_path = cluster.directory / "weight"
    weight_path.write_text("1")
    founder = cluster.start_node(4, "--weight-path", weight_path, worker_count=0)
    founder.wait_for_event("joined")
    founder.send_signal(signal.SIGINT)
    founder.assert_exit_code(75)
    cluster.program = shutil.copy(BIN_DIRECTORY / "ported-search", str(cluster.directory / "rebuilt"))
    with open(cluster.program, "ab") as program:
        program.write(b"another build")
    restart = cluster.run_process("lifeline", "restart", "--accept-build", "--job-dir", cluster.job_directory)
    restart.assert_exit_code(0)
    weight_path.write_text("2" if HAS_TRIGGER else "1")
    result = wait_for_result_or_refusal(cluster, cluster.start_node())
    assert_promise(result in (None, 16), "the saved tasks have resumed with another weight", result == 32)


@mark_known_issue("the declaration for `make_search` waives the check of the tasks", is_deterministic=True)
def test_instances_with_a_declaration_share_no_table(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "declared_lazy_table" if HAS_TRIGGER else "constant_lazy_table")
    (cluster.directory / "instances").write_text("2\n3\n")
    process = cluster.run_process("ported-search", "sequential", "--json", "--instances", "instances")
    if "has changed in a task" not in process.read_stderr():
        results = [line["result"] for line in json.loads(process.read_stdout())["result"]["instances"]]
        assert_promise(results == [2, 3], results, results == [2, 2])


@mark_known_issue("writes inside the initializer of a static variable are exempt", is_deterministic=True)
def test_parser_that_writes_inside_a_static_initializer_is_refused(cluster):
    (cluster.directory / "storage").write_text("initializer" if HAS_TRIGGER else "field")
    process = cluster.run_process("ported-search", "run", "--workers", 1, 4, "--storage", "storage")
    if "has changed in a parser" not in process.read_stderr():
        assert_promise(process.read_stdout() == "16\n", process.read_stdout(), process.read_stdout() == "0\n")


@mark_known_issue("`make_root` runs on one node, and its writes are not checked", is_deterministic=False)
def test_static_variable_that_make_root_sets_reaches_all_nodes(cluster):
    """With worker processes, each has the variables of a node of its own."""
    if HAS_TRIGGER:
        cluster.command_prefix = ["env", "LIFELINE_WORKER_PROCESSES=1"]
    process = cluster.run_process("ported-search", "run", "--workers", 2, 24, "--library", "root")
    if "static variable" not in process.read_stderr():
        result = int(process.read_stdout())
        assert_promise(result == 2**24, f"the result is {result}", result < 2**24)
