"""`lifeline propose` gives a witness to a running branch-and-bound."""

import json
import time

import pytest

from processes import wait_until

PROGRAM = "frontier-search"
DEPTH = 40
LAST_INDEX = 2**DEPTH - 1
ENDLESS_SEARCH = (DEPTH, "--prune", "--task-us", 1000)  # Only the optimum ends it.


@pytest.fixture(autouse=True)
def select_program(cluster):
    cluster.program = PROGRAM


def propose_text(cluster, text, *options):
    path = cluster.directory / "witness.json"
    path.write_text(text)
    return cluster.run_tool("propose", path, *options)


def format_witness(index):
    return json.dumps({"index": index, "padding": ""})


def wait_for_incumbent(cluster, index):
    witness = json.loads(format_witness(index))
    return cluster.wait_for_status(
        lambda status: status.get("incumbent", {}).get("witness") == witness, "the proposal"
    )


@pytest.mark.sanitizer
def test_proposals_become_the_incumbent_and_end_the_search(cluster):
    nodes = cluster.start_nodes(3, *ENDLESS_SEARCH)
    cluster.wait_for_stable_members(nodes)
    process = propose_text(cluster, format_witness(LAST_INDEX - 2))
    process.assert_exit_code(0)
    assert process.read_stdout() == f"proposed a solution with the value {DEPTH + 2}\n"
    propose_text(cluster, format_witness(LAST_INDEX - 9)).assert_exit_code(0)
    status = wait_for_incumbent(cluster, LAST_INDEX - 2)
    propose_text(cluster, json.dumps(status)).assert_exit_code(0)
    propose_text(cluster, format_witness(LAST_INDEX)).assert_exit_code(0)
    cluster.assert_finished({"optimum": DEPTH, "witness": {"index": LAST_INDEX, "padding": ""}})
    process = propose_text(cluster, format_witness(0))
    process.assert_exit_code(1)
    assert "finished" in process.read_stderr()


def test_acknowledged_proposal_survives_the_crash_of_all_nodes(cluster):
    nodes = cluster.start_nodes(2, *ENDLESS_SEARCH)
    cluster.wait_for_stable_members(nodes)
    propose_text(cluster, format_witness(LAST_INDEX - 2)).assert_exit_code(0)
    cluster.kill_nodes(nodes)
    (cluster.job_directory / "progress.json").unlink(missing_ok=True)
    cluster.start_node()
    wait_for_incumbent(cluster, LAST_INDEX - 2)
    cluster.kill_processes()


def start_gated_job(cluster, monkeypatch, gate_name, *arguments):
    """Return the path that opens the gate, once the job waits there. Its best leaf has the index 3."""
    gate_path = cluster.directory / "gate"
    monkeypatch.setenv("LAST_CALL_GATE", str(cluster.directory))
    monkeypatch.setenv(gate_name, str(gate_path))
    cluster.start_nodes(3, 3, *arguments, worker_count=1)
    wait_until(gate_path.with_suffix(".reached").exists, "the gate")
    return gate_path


@pytest.mark.parametrize("uses_processes", [False, True])
@pytest.mark.parametrize("options", [(), ("--best", 2)])
def test_proposal_during_the_last_call_is_in_the_result(cluster, monkeypatch, options, uses_processes):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", str(int(uses_processes)))
    gate_path = start_gated_job(cluster, monkeypatch, "LAST_CALL_GATE", *options)
    wait_for_incumbent(cluster, 3)
    propose_text(cluster, format_witness(6)).assert_exit_code(0)
    gate_path.touch()
    result = cluster.wait_for_result()["result"]
    assert (result["optimum"], result["witness"]["index"]) == (4, 6)
    assert [solution["value"] for solution in result.get("solutions", [])] == ([4, 7] if options else [])


def test_large_proposal_during_the_last_call_is_in_the_result(cluster, monkeypatch):
    gate_path = start_gated_job(cluster, monkeypatch, "LAST_CALL_GATE")
    wait_for_incumbent(cluster, 3)
    witness = {"index": 6, "padding": "x" * 12_000_000}
    propose_text(cluster, json.dumps(witness)).assert_exit_code(0)
    gate_path.touch()
    assert cluster.wait_for_result()["result"] == {"optimum": 4, "witness": witness}


def test_proposal_that_is_too_late_for_the_result_is_not_acknowledged(cluster, monkeypatch):
    gate_path = start_gated_job(cluster, monkeypatch, "REPORT_GATE")
    (path := cluster.directory / "witness.json").write_text(format_witness(6))
    process = cluster.start_process("lifeline", "propose", "--job-dir", cluster.job_directory, path)
    deadline = time.monotonic() + 2  # Nothing shows that the job holds the proposal.
    wait_until(lambda: not process.is_running() or time.monotonic() > deadline, "an acknowledgement")
    gate_path.touch()
    # A view, such as that of a late join, lets the job take the proposal after all.
    outcome = (process.wait_for_exit(), cluster.wait_for_result()["result"]["optimum"])
    assert outcome in [(0, 4), (1, 4), (1, 7)]


def test_invalid_proposals_exit_2_and_harm_no_node(cluster):
    nodes = cluster.start_nodes(2, *ENDLESS_SEARCH, "--objective-limit", DEPTH + 5)
    cluster.wait_for_stable_members(nodes)
    for text, expected_text in [
        ("", "JSON"),
        ('{"index": 1', "JSON"),
        ("[1, 2, 3]", "expected"),
        (format_witness(-1), "not a solution"),
        (format_witness(-2), "has crashed"),
        (format_witness(-3), "has not returned within 2 s"),
        (format_witness(LAST_INDEX - 6), "objective limit"),
    ]:
        process = propose_text(cluster, text, "--timeout-s", 2 if "within" in expected_text else 30)
        process.assert_exit_code(2)
        assert expected_text in process.read_stderr()
    cluster.run_tool("propose", cluster.directory / "missing.json").assert_exit_code(2)
    assert "incumbent" not in cluster.wait_for_members(nodes)
    cluster.kill_processes()


@pytest.mark.parametrize(
    "program, arguments, expected_text",
    [("golomb_ruler", [16], "evaluate_witness"), ("n_queens", [20], "no branch-and-bound")],
)
def test_other_searches_refuse_proposals(cluster, program, arguments, expected_text):
    cluster.program = program
    cluster.wait_for_members(cluster.start_nodes(1, *arguments, worker_count=1))
    process = propose_text(cluster, "[1]")
    process.assert_exit_code(2)
    assert expected_text in process.read_stderr()
    cluster.kill_processes()
