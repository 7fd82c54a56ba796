"""The state of `rand` neither excludes a node that has the same arguments, nor changes a result."""

import json
import time

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from processes import wait_until


@mark_known_issue("the state of the generator is part of the problem", is_deterministic=True)
def test_seed_member_with_a_seed_from_the_clock_is_admitted(cluster, monkeypatch):
    cluster.program = "round-state-search"
    monkeypatch.setenv("MAIN_FORM", "drawing_set_up")
    if not HAS_TRIGGER:
        monkeypatch.setenv("SEED", "7")
    founder = cluster.start_node("--delay-s", 0, worker_count=0)
    founder.wait_for_event("joined")
    time.sleep(1.1)  # The second command gets another seed.
    options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    member = cluster.start_node(*options, "--job-dir", "private", "--delay-s", 0)
    exit_code = member.wait_for_exit()
    assert_promise(exit_code == 0, member.read_stderr(), "the problem differs" in member.read_stderr())


@mark_known_issue("neither the problem nor round 0 has the state of the generator", is_deterministic=True)
def test_repeated_set_up_code_draws_the_same_number(cluster, monkeypatch):
    cluster.program = "round-state-search"
    monkeypatch.setenv("MAIN_FORM", "stored_draw")
    pid_path = cluster.directory / "set_up_pids"
    for name in ("slow", "slow_set_up", pid_path.name):
        (cluster.directory / name).touch()
    nodes = cluster.start_nodes(3, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "slow").unlink()
    pid = int(wait_until(pid_path.read_text, "the creation of the register").split()[0])
    if HAS_TRIGGER:
        cluster.kill_nodes([next(node for node in nodes if pid in node.list_session_pids())])
    (cluster.directory / "slow_set_up").unlink()
    document = cluster.wait_for_result()
    has_known_symptom = "nondeterministic_set_up" in str(document.get("error"))
    assert_promise(document.get("result") == 1, document, has_known_symptom)


@mark_known_issue("each call of `make_root` continues the sequence of the process", is_deterministic=False)
def test_each_call_of_make_root_draws_the_same_numbers(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "drawn_weights" if HAS_TRIGGER else "drawn_weights_with_moves")
    expected_sum = int(cluster.run_process("round-state-search", "sequential", 1).read_stdout())
    actual_sum = int(cluster.run_process("round-state-search", "run", "--workers", 2, 1).read_stdout())
    assert_promise(actual_sum == expected_sum, actual_sum, abs(actual_sum - expected_sum) < 64 * 100)


@mark_known_issue("tasks draw during the `make_search` of another instance", is_deterministic=False)
def test_tasks_that_draw_do_not_change_another_instance(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "drawn_weights")
    path = cluster.directory / "lines"
    path.write_text("".join(f"{seed}\n" for seed in range(1, 13)))

    def run_instances(*command):
        process = cluster.run_process("round-state-search", *command, "--json", "--instances", path)
        process.assert_exit_code(0)
        return json.loads(process.read_stdout())["result"]["instances"]

    expected_sums = [line["result"] for line in run_instances("sequential")]
    if HAS_TRIGGER:
        (cluster.directory / "task_draws").touch()
    lines = run_instances("run", "--workers", 4)
    has_known_symptom = all(
        0 <= line["result"] < 64 * 200 if "result" in line else "make_search" in line["error"]
        for line in lines
    )
    assert_promise([line.get("result") for line in lines] == expected_sums, lines, has_known_symptom)
