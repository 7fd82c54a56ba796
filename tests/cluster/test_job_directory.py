"""Founding, joining, refusing and resuming through the job directory or through seeds."""

import json
import signal
import stat
import time

import pytest
from processes import wait_until
from trees import SMALL_TREE, T1, T3

LONG_JOB = SMALL_TREE.get_timed_arguments(600, 8)


def list_runs(cluster):
    return sorted(path.name for path in cluster.job_directory.glob("run-*"))


def get_seed_arguments(cluster, seed_node, directory_name="private"):
    address = seed_node.wait_for_event("listening")["detail"]
    token_path = cluster.job_directory / "token"
    return ["--job-dir", cluster.directory / directory_name, "--seed", address, "--token-file", token_path]


def kill_job(cluster, nodes):
    cluster.signal_nodes(nodes, signal.SIGKILL)
    for node in nodes:
        node.wait_for_exit()


def assert_resumed_result(cluster, nodes):
    for node in nodes:
        node.assert_exit_code(0)
    assert cluster.read_result()["result"] == SMALL_TREE.get_result()
    assert cluster.read_result()["statistics"]["run_count"] == 2
    assert list_runs(cluster)[-1] == "run-2"


def test_simultaneous_nodes_found_exactly_one_job(cluster):
    nodes = cluster.start_nodes(200, *SMALL_TREE.get_timed_arguments(3, 200), worker_count=1)
    cluster.assert_finished(SMALL_TREE.get_result())
    assert list_runs(cluster) == ["run-1"]
    assert sum(len(node.read_events("founded")) for node in nodes) == 1
    assert stat.S_IMODE((cluster.job_directory / "token").stat().st_mode) == 0o600


@pytest.mark.sanitizer
def test_joiner_without_problem_waits_for_the_founder(cluster):
    joiner = cluster.start_node()
    joiner.wait_for_event("started")
    founder = cluster.start_node(*SMALL_TREE.get_timed_arguments(2, 4))
    cluster.assert_finished(SMALL_TREE.get_result())
    assert founder.read_events("founded")
    [event] = joiner.read_events("finished")
    statistics = event["statistics"]
    assert statistics["task_count"] == event["task_count"] > 0
    assert 0 < statistics["busy_worker_seconds"] <= statistics["granted_worker_seconds"]
    for name in ("peak_connection_count", "peak_resident_bytes", "network_thread_cpu_seconds"):
        assert statistics[name] > 0


def test_node_that_finds_no_job_exits_after_the_join_timeout(cluster):
    node = cluster.start_node("--join-timeout-s", 0.2)
    node.assert_exit_code(1)
    assert "holds no job" in node.read_stderr()
    assert list_runs(cluster) == []


def test_node_that_starts_after_the_end_prints_the_result_and_changes_nothing(cluster):
    cluster.start_nodes(3, *T1.get_arguments())
    document = cluster.assert_finished(T1.get_result())
    inode = (cluster.job_directory / "result.json").stat().st_ino
    for arguments in ([], T1.get_arguments()):
        late_node = cluster.start_node("--json", *arguments)
        late_node.assert_exit_code(0)
        assert json.loads(late_node.read_stdout()) == document
        assert not late_node.read_events("listening")
    assert (cluster.job_directory / "result.json").stat().st_ino == inode
    assert list_runs(cluster) == ["run-1"]


def test_finished_directory_refuses_another_problem(cluster):
    cluster.start_node(*T1.get_arguments())
    document = cluster.assert_finished(T1.get_result())
    for command in ("node", "run"):
        process = cluster.run_process(
            cluster.program, command, "--job-dir", cluster.job_directory, *T3.get_arguments()
        )
        process.assert_exit_code(1)
        assert document["fingerprints"]["problem"] in process.read_stderr()
        assert process.read_stdout() == ""
    assert cluster.read_result() == document


@pytest.mark.parametrize("uses_seed", [False, True])
@pytest.mark.parametrize("difference", ["problem", "program"])
def test_running_job_refuses_a_different_joiner(cluster, difference, uses_seed):
    [founder] = cluster.start_busy_nodes(1, *LONG_JOB)
    arguments = get_seed_arguments(cluster, founder) if uses_seed else []
    if difference == "problem":
        joiner = cluster.start_node(*arguments, *T3.get_arguments())
    else:
        other_build = cluster.directory / "other-build"
        with open(founder.command[0], "rb") as executable:
            other_build.write_bytes(executable.read() + b"\0")
        other_build.chmod(0o700)
        joiner = cluster.start_node(*arguments, program=str(other_build))
    joiner.assert_exit_code(1)
    fingerprints = json.loads((cluster.job_directory / "job.json").read_text())["fingerprints"]
    assert difference in joiner.read_stderr() and fingerprints[difference] in joiner.read_stderr()
    cluster.wait_for_members([founder])
    cluster.kill_processes()


@pytest.mark.parametrize("uses_seed", [False, True])
def test_joiner_with_another_token_is_refused(cluster, uses_seed):
    [founder] = cluster.start_busy_nodes(1, *LONG_JOB)
    token_path = cluster.directory / "other-token"
    token_path.write_text("other" * 7 + "\n")
    arguments = get_seed_arguments(cluster, founder) if uses_seed else []
    joiner = cluster.start_node(*arguments, "--token-file", token_path)
    joiner.assert_exit_code(1)
    assert "token" in joiner.read_stderr()
    cluster.wait_for_members([founder])
    assert list_runs(cluster) == ["run-1"]
    cluster.kill_processes()


def test_unreachable_joiner_exits_and_names_its_address(cluster):
    [founder] = cluster.start_busy_nodes(1, *LONG_JOB)
    epoch = cluster.wait_for_members([founder])["epoch"]
    joiner = cluster.start_node("--listen", "127.0.0.1:0", "--advertise", "127.0.0.9")
    joiner.assert_exit_code(1)
    assert joiner.wait_for_event("listening")["detail"] in joiner.read_stderr()
    assert cluster.wait_for_members([founder])["epoch"] == epoch
    cluster.kill_processes()


@pytest.mark.parametrize("damage", ["stale", "empty", "truncated", "absent"])
def test_next_start_recovers_from_the_files_of_a_killed_run(cluster, damage):
    arguments = SMALL_TREE.get_timed_arguments(3, 4)
    kill_job(cluster, cluster.start_busy_nodes(2, *arguments))
    for name in ("run-1/contacts.json", "token", "job.json"):
        path = cluster.job_directory / name
        if damage == "absent":
            path.unlink()
        elif damage != "stale":
            path.write_bytes(path.read_bytes()[: 0 if damage == "empty" else 10])
    assert_resumed_result(cluster, cluster.start_nodes(4, *([] if damage == "stale" else arguments)))


def test_restart_at_the_same_port_recovers(cluster, reserved_address):
    [node] = cluster.start_busy_nodes(1, "--listen", reserved_address, *SMALL_TREE.get_timed_arguments(3, 2))
    kill_job(cluster, [node])
    assert_resumed_result(cluster, [cluster.start_node("--listen", node.get_address())])


def test_joiner_restarts_a_run_whose_port_another_job_takes(cluster, reserved_address):
    [founder] = cluster.start_busy_nodes(1, "--listen", reserved_address, *LONG_JOB)
    cluster.signal_nodes([founder], signal.SIGSTOP)
    joiner = cluster.start_node()
    joiner.wait_for_event("listening")
    # The joiner observes refreshes, as from a founder that crashes before the admission.
    contacts_path = cluster.job_directory / "run-1/contacts.json"
    contacts = json.loads(contacts_path.read_text())
    for _ in range(10):
        contacts_path.write_text(json.dumps({**contacts, "refresh_unix_time_ns": time.time_ns()}))
        time.sleep(0.1)
    kill_job(cluster, [founder])
    cluster.start_node("--job-dir", "other-job", "--listen", founder.get_address(), *LONG_JOB)
    assert joiner.wait_for_event("founded")["detail"] == "run 2"
    cluster.kill_processes()


def test_joiner_with_a_wrong_token_is_refused_and_founds_no_run(cluster):
    cluster.start_busy_nodes(1, *LONG_JOB)
    (cluster.directory / "token").write_text("wrong token" * 3)
    joiner = cluster.start_node("--token-file", "token")
    joiner.assert_exit_code(1, timeout_s=15)
    assert "token differs" in joiner.read_stderr()
    assert list_runs(cluster) == ["run-1"]
    cluster.kill_processes()


def test_running_job_repairs_its_contact_file(cluster):
    nodes = cluster.start_busy_nodes(2, *LONG_JOB)
    (cluster.job_directory / "run-1/contacts.json").write_text("")
    cluster.wait_for_members([*nodes, cluster.start_node()])
    assert list_runs(cluster) == ["run-1"]
    cluster.kill_processes()


def test_paused_run_joins_its_successor(cluster):
    old_nodes = cluster.start_busy_nodes(2, *LONG_JOB)
    cluster.signal_nodes(old_nodes, signal.SIGSTOP)
    new_node = cluster.start_node("--recovery-timeout-s", 1)
    new_node.wait_for_event("founded")
    cluster.signal_nodes(old_nodes, signal.SIGCONT)
    assert cluster.wait_for_members([*old_nodes, new_node])["run_count"] == 2
    cluster.kill_processes()


def test_node_that_was_paused_during_the_end_exits_with_success(cluster):
    nodes = cluster.start_busy_nodes(4, *SMALL_TREE.get_timed_arguments(3, 8))
    cluster.signal_nodes(nodes[:1], signal.SIGSTOP)
    for node in nodes[1:]:
        node.assert_exit_code(0)
    nodes[0].send_signal(signal.SIGCONT)
    nodes[0].assert_exit_code(0, timeout_s=10)
    assert cluster.read_result()["result"] == SMALL_TREE.get_result()


@pytest.mark.sanitizer
def test_nodes_with_seeds_finish_the_job_without_the_founder(cluster):
    [founder] = cluster.start_busy_nodes(1, *SMALL_TREE.get_timed_arguments(5, 4))
    nodes = [cluster.start_node(*get_seed_arguments(cluster, founder, name)) for name in ("first", "second")]
    cluster.wait_for_tasks(nodes)
    cluster.signal_nodes([founder], signal.SIGTERM)
    for node in [founder, *nodes]:
        node.assert_exit_code(0)
    for name in ("first", "second"):
        document = json.loads((cluster.directory / name / "result.json").read_text())
        assert document["result"] == SMALL_TREE.get_result()
        assert not list((cluster.directory / name).glob("run-*"))


def test_node_with_a_seed_does_not_report_the_result_of_an_earlier_job(cluster):
    cluster.start_node("--job-dir", cluster.directory / "private", *T1.get_arguments()).assert_exit_code(0)
    [founder] = cluster.start_busy_nodes(1, *LONG_JOB)
    arguments = get_seed_arguments(cluster, founder)
    node = cluster.start_node(*arguments)
    cluster.wait_for_tasks([node])
    kill_job(cluster, [founder, node])
    late_node = cluster.start_node(*arguments, "--join-timeout-s", 0.5)
    late_node.assert_exit_code(1)
    assert node.read_stdout() == late_node.read_stdout() == ""
    assert json.loads((cluster.directory / "private/result.json").read_text())["result"] == T1.get_result()


def test_node_with_a_dead_seed_never_founds_a_job(cluster):
    [founder] = cluster.start_busy_nodes(1, *LONG_JOB)
    arguments = get_seed_arguments(cluster, founder)
    kill_job(cluster, [founder])
    node = cluster.start_node(*arguments, "--join-timeout-s", 0.5, *T1.get_arguments())
    node.assert_exit_code(1)
    assert f"{arguments[3]}: connection refused" in node.read_stderr()


def test_contact_file_follows_the_membership(cluster):
    old_nodes = cluster.start_busy_nodes(3, *LONG_JOB)
    new_nodes = cluster.start_busy_nodes(2)
    cluster.signal_nodes(old_nodes, signal.SIGTERM)
    expected_addresses = {node.wait_for_event("listening")["detail"] for node in new_nodes}
    contacts_path = cluster.job_directory / "run-1/contacts.json"
    wait_until(
        lambda: set(json.loads(contacts_path.read_text())["addresses"]) == expected_addresses,
        "the new contacts",
    )
    cluster.kill_processes()
