"""Late, missing and foreign files, and errors of the job directory, lose no work and end no healthy run."""

import json
import shutil
import signal
import time
from pathlib import Path

import pytest
from known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import BIN_DIRECTORY, wait_until


@pytest.fixture(name="faults")
def preload_file_faults(cluster):
    """Return the directory whose files select the faults of file_faults.cpp."""
    directory = cluster.directory / "faults"
    directory.mkdir()
    library_path = BIN_DIRECTORY / "libfile-faults.so"
    cluster.command_prefix = ["env", f"LD_PRELOAD={library_path}", f"FILE_FAULT_DIRECTORY={directory}"]
    return directory


def list_runs(cluster):
    return sorted(path.name for path in cluster.job_directory.glob("run-*"))


def wait_until_stopped(node):
    wait_until(lambda: "(stopped)" in Path(f"/proc/{node.pid}/status").read_text(), f"the stop of {node}")


def test_node_that_starts_on_a_full_disk_leaves_the_run_alone(cluster, search, faults):
    old_nodes = search.start_job(3)
    contacts_path = cluster.job_directory / "run-1/contacts.json"
    wait_until(lambda: "start_age_ms" not in contacts_path.read_text(), "an established run")
    (faults / "full-disk").touch()
    time.sleep(1)
    nodes = cluster.start_busy_nodes(3)
    cluster.remove_nodes(old_nodes)
    refused_node = cluster.start_node("--join-timeout-s", 7)
    waiting_node = cluster.start_node()
    refused_node.assert_exit_code(1)
    assert "No space left on device" in refused_node.read_stderr() and list_runs(cluster) == ["run-1"]
    (faults / "full-disk").unlink()
    cluster.wait_for_progress([*nodes, waiting_node])
    search.finish_job([refused_node])


@pytest.mark.parametrize("name", ["token", "job.json"])
def test_superseded_founder_replaces_no_file_and_joins(cluster, search, faults, name):
    (faults / f"stop-{name}").touch()
    late_node = cluster.start_node(*search.get_arguments())
    wait_until_stopped(late_node)
    (node,) = cluster.start_busy_nodes(1, *search.get_arguments())
    cluster.take_snapshot()
    contents = (cluster.job_directory / name).read_text()
    late_node.send_signal(signal.SIGCONT)
    cluster.wait_for_progress([late_node, node, cluster.start_node()])
    assert (cluster.job_directory / name).read_text() == contents
    search.finish_job(run_count=2)


def test_job_resumes_although_each_rename_outlasts_the_timeouts(cluster, search, faults):
    old_nodes = search.start_job(1)
    cluster.signal_nodes(old_nodes, signal.SIGINT)
    old_nodes[0].assert_exit_code(75)
    (faults / "slow-renames").write_text("5500")
    nodes = cluster.start_nodes(3)
    cluster.wait_for_members(nodes, timeout_s=120)
    (faults / "slow-renames").unlink()
    cluster.wait_for_progress(nodes)
    search.finish_job(old_nodes, run_count=len(list_runs(cluster)))


def test_snapshots_do_not_accumulate_while_the_description_cannot_be_written(cluster, search, faults):
    (node,) = search.start_job(1, "--snapshot-interval-s", 0.05)
    listed_snapshot_count = 2
    node.wait_for_event("snapshot_saved", listed_snapshot_count)
    (faults / "fail-job.json").touch()
    node.wait_for_event("snapshot_failed", 8)
    assert len(list(cluster.job_directory.glob("run-1/snapshot-*/manifest"))) <= listed_snapshot_count + 3
    (faults / "fail-job.json").unlink()
    search.finish_job()


def test_stale_listing_of_the_logs_takes_back_no_write(cluster, search, faults, start_client):
    nodes = search.start_job(1)
    client = start_client()
    client.run_operation("create", "x", value=1)
    cluster.take_snapshot()
    client.run_operation("write", "x", value=2)
    cluster.kill_nodes(nodes)
    (cluster.job_directory / "run-2").mkdir()  # So that only the next founder lists run-1.
    (faults / "stale-run-1").touch()
    node = cluster.start_node()
    node.assert_exit_code(1)
    assert "run-1" in node.read_stderr() and not node.read_events("founded")
    (faults / "stale-run-1").unlink()
    cluster.start_busy_nodes(1)
    assert start_client().run_operation("read", "x") == 2
    search.finish_job(cluster.nodes[:-1], run_count=len(list_runs(cluster)))


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL])
def test_job_that_is_copied_over_a_new_one_is_refused_and_stays_whole(cluster, search, stop_signal):
    (node,) = search.start_job(1)
    cluster.take_snapshot()
    cluster.signal_nodes([node], stop_signal)
    node.wait_for_exit()
    original = cluster.job_directory.rename(cluster.directory / "original")
    (node,) = search.start_job(1)
    shutil.copytree(original, cluster.job_directory, dirs_exist_ok=True)
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(1)
    node = cluster.start_node()
    node.assert_exit_code(1)
    assert "mixes the files of two jobs" in node.read_stderr()
    for path in original.glob("run-1/snapshot-*/*"):
        assert (cluster.job_directory / path.relative_to(original)).read_bytes() == path.read_bytes()
    cluster.run_tool("restart", "--from-root").assert_exit_code(0)
    cluster.start_busy_nodes(1)
    search.finish_job(cluster.nodes[:-1], run_count=3)


def test_copy_waits_for_its_latest_snapshot(cluster, search):
    (node,) = search.start_job(1)
    cluster.take_snapshot()
    cluster.signal_nodes([node], signal.SIGINT)
    node.assert_exit_code(75)
    latest_id = json.loads((cluster.job_directory / "job.json").read_text())["snapshots"][0]["snapshot"]
    original = cluster.job_directory
    cluster.job_directory = shutil.copytree(original, cluster.directory / "copy")
    late_name = f"run-1/snapshot-{latest_id}/manifest"
    (cluster.job_directory / late_name).unlink()
    node = cluster.start_node()
    node.assert_exit_code(1)
    assert "manifest" in node.read_stderr()
    shutil.copy(original / late_name, cluster.job_directory / late_name)
    (node,) = cluster.start_busy_nodes(1)
    assert f"from snapshot {latest_id} of run 1" in node.read_stderr()
    search.finish_job(cluster.nodes[:-1], run_count=3)


def test_upgrade_step_accepts_no_loss_that_was_not_reported(cluster, search, start_client):
    """Each reply of the second run depends on its first snapshot."""
    nodes = search.start_job(1)
    start_client().run_operation("create", "x", value=1)
    cluster.kill_nodes(nodes)
    nodes = cluster.start_busy_nodes(1)
    start_client().run_operation("write", "x", value=2)
    cluster.kill_nodes(nodes)
    (manifest_path,) = cluster.job_directory.glob("run-2/snapshot-*/manifest")
    manifest_path.write_text("")
    cluster.run_tool("restart", "--accept-build", "--timeout-s", 0.1).assert_exit_code(0)
    cluster.start_node().assert_exit_code(1)
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.start_busy_nodes(1)
    assert start_client().run_operation("read", "x") == 1
    search.finish_job(cluster.nodes[:-1], run_count=6)


def start_job_with_seed_member(cluster, search, node_count):
    nodes = search.start_job(node_count)
    seed_options = ["--seed", nodes[0].get_address(), "--token-file", cluster.job_directory / "token"]
    return nodes + cluster.start_busy_nodes(1, *seed_options, "--job-dir", "private")


def start_seed_client(cluster, node, start_client):
    """The client, and all later processes, have no file faults."""
    cluster.command_prefix = []
    client = start_client("--seed", node.get_address(), "--token-file", cluster.job_directory / "token")
    client.run_operation("create", "x", value=0)
    return client


@pytest.mark.parametrize("has_seed_member", [False, True])
def test_run_without_its_directory_answers_no_client_after_a_restart(
    cluster, search, faults, start_client, has_seed_member
):
    """The old nodes cannot list the job directory, and the tool cannot reach them while they are paused."""
    nodes = start_job_with_seed_member(cluster, search, 3) if has_seed_member else search.start_job(3)
    client = start_seed_client(cluster, nodes[0], start_client)
    (faults / f"stale-{cluster.job_directory.name}").touch()
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    client.send_request("fetch_add", "x", value=1)
    reply = client.read_reply(timeout_s=3)
    assert reply is None or not reply["ok"]
    cluster.kill_processes()


def test_snapshot_age_continues_after_all_members_are_replaced(cluster, search, faults):
    nodes = search.start_job(1)
    cluster.run_tool("snapshot").assert_exit_code(0)
    (faults / "fail-manifest").touch()
    start_time = time.monotonic()
    time.sleep(1)
    for _ in range(2):
        leavers, nodes = nodes, cluster.start_busy_nodes(1)
        cluster.remove_nodes(leavers)
    min_age_s = time.monotonic() - start_time - 0.9  # The time of a summary in transit is not counted.
    status = cluster.get_status()
    assert status["latest_snapshot"] == 1 and status["snapshot_age_seconds"] > min_age_s
    cluster.kill_processes()


@mark_known_issue("a full file system with copy-on-write refuses each refresh of the contact file", True)
def test_node_joins_on_a_full_copy_on_write_disk_after_all_contacts_have_left(cluster, search, faults):
    (old_node,) = search.start_job(1)
    (faults / ("full-disk" if HAS_TRIGGER else "fail-contacts.json")).touch()
    wait_until(lambda: "No space left on device" in old_node.read_stderr(), "a failed refresh")
    cluster.start_busy_nodes(1)
    cluster.remove_nodes([old_node])
    node = cluster.start_node("--join-timeout-s", 3)
    wait_until(lambda: node.read_events("joined") or not node.is_running(), f"the join or the exit of {node}")
    cluster.kill_processes()
    stderr = node.read_stderr()
    assert_promise(node.read_events("joined"), stderr, "the contact file may be out of date" in stderr)


@pytest.mark.parametrize("command", ["node", "run"])
def test_io_error_of_the_job_directory_is_no_bad_argument(cluster, search, faults, command):
    def run_command(job_directory):
        arguments = ["--job-dir", job_directory, *search.get_arguments()]
        return cluster.run_process(cluster.program, command, *arguments)

    (faults / "fail-job").touch()
    process = run_command(cluster.job_directory)
    process.assert_exit_code(1)
    assert f"cannot create {cluster.job_directory}: Input/output error" in process.read_stderr()
    run_command(faults / "fail-job" / "below-a-file").assert_exit_code(2)


@pytest.mark.parametrize("step", ["probe", "claim"])
def test_restart_takes_back_a_cancellation_that_is_stored_before_its_claim(cluster, search, faults, step):
    (node,) = search.start_job(1)
    cluster.run_tool("cancel").assert_exit_code(0)
    node.assert_exit_code(1)
    result_path = cluster.job_directory / "result.json"
    pending_path = result_path.rename(cluster.directory / "pending-result.json")
    (faults / "stop-run-2").touch()
    options = ["--job-dir", cluster.job_directory, "--timeout-s", 20 if step == "probe" else 0.1]
    tool = cluster.start_process("lifeline", "restart", *options)
    if step == "probe":
        time.sleep(1)  # The probe takes at least 5 s.
    else:
        wait_until_stopped(tool)
    pending_path.rename(result_path)
    wait_until_stopped(tool)
    tool.send_signal(signal.SIGCONT)
    tool.assert_exit_code(0)
    cluster.start_busy_nodes(1)
    search.finish_job([node], run_count=3)
