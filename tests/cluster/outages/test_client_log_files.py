"""A missing or damaged client log is named, and a covered one is deleted."""

import shutil
import signal

import pytest


def list_logs(cluster):
    return sorted(cluster.job_directory.glob("run-*/log-*-*"), key=lambda path: path.stat().st_mtime_ns)


@pytest.fixture(name="killed_job")
def kill_job_with_logged_updates(cluster, gated_job):
    nodes = gated_job.start_job(3)
    gated_job.update_client_registers()
    cluster.kill_nodes(nodes)
    return gated_job


def assert_start_is_refused(job, expected_text):
    (node,) = job.start_nodes(1)
    node.assert_exit_code(1)
    assert expected_text in node.read_stderr() and "`lifeline restart`" in node.read_stderr()
    assert not node.read_events("founded")


def resume_and_finish(job):
    (node,) = job.start_nodes(1)
    node.wait_for_event("founded")
    job.finish_job()
    return node


@pytest.mark.parametrize("fault", ["missing log", "truncated log", "changed log", "missing index"])
def test_job_resumes_only_once_its_log_is_restored(cluster, killed_job, fault):
    path = cluster.job_directory / "run-1/log-index" if fault == "missing index" else list_logs(cluster)[-1]
    contents = path.read_bytes()
    path.unlink()
    if not fault.startswith("missing"):
        path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1] if fault == "changed log" else []))
    assert_start_is_refused(killed_job, f"run-1/{path.name}")
    path.write_bytes(contents)
    resume_and_finish(killed_job)


def test_restart_accepts_only_the_losses_that_it_names(cluster, killed_job, start_client):
    *_, second_path, first_path = list_logs(cluster)
    first_path.unlink()
    assert f"{first_path.name} is missing" in cluster.run_tool("restart", "--timeout-s", 0.1).read_stderr()
    moved_path = second_path.rename(cluster.directory / "moved-log")
    assert_start_is_refused(killed_job, f"{second_path.name} is missing")
    moved_path.rename(second_path)
    (node,) = killed_job.start_nodes(1)
    node.wait_for_event("first_task")
    assert f"{first_path.name} is missing" in node.read_stderr()
    killed_job.client.close()
    killed_job.client = start_client()
    values = killed_job.read_values(killed_job.expected_values)
    assert 0 < len(values.items() & killed_job.expected_values.items()) < len(values)
    killed_job.expected_values = values
    killed_job.finish_job()


def test_copy_of_the_directory_replays_its_logs(cluster, killed_job):
    shutil.copytree(cluster.job_directory.rename(cluster.directory / "original"), cluster.job_directory)
    resume_and_finish(killed_job)


def test_logs_are_replayed_after_the_loss_of_the_job_description(cluster, killed_job, start_client):
    (cluster.job_directory / "job.json").unlink()
    cluster.run_tool("restart", "--accept-build", "--timeout-s", 0.1).assert_exit_code(0)
    killed_job.client.close()  # The job gets a new id.
    cluster.wait_for_members(killed_job.start_nodes(1))
    killed_job.client = start_client()
    killed_job.finish_job()


def test_backup_that_is_extracted_over_the_job_takes_back_no_reply_of_a_later_run(cluster, gated_job):
    gated_job.stop_nodes(gated_job.start_job(1), signal.SIGINT)
    backup = shutil.copytree(cluster.job_directory, cluster.directory / "backup")
    nodes = gated_job.start_nodes(1)
    cluster.wait_for_members(nodes)
    gated_job.update_client_registers()
    cluster.kill_nodes(nodes)
    shutil.copytree(backup, cluster.job_directory, dirs_exist_ok=True)
    resume_and_finish(gated_job)


@pytest.mark.parametrize("restored_files", ["run-1/log-*", "run-1/log-*-*"])
def test_logs_from_a_backup_are_refused_beside_a_newer_log(cluster, gated_job, restored_files):
    nodes = gated_job.start_job(1)
    gated_job.update_client_registers()
    backup = {path: path.read_bytes() for path in cluster.job_directory.glob(restored_files)}
    for value in (1, 2):
        for name in gated_job.expected_values:
            gated_job.update_register(name, "write", {"value": value}, value)
        nodes += gated_job.start_nodes(value % 2)
        cluster.wait_for_stable_members(nodes)
        cluster.wait_for_status(
            lambda status: all(node["object_count"] for node in status["nodes"]), "objects on each node"
        )
    cluster.kill_nodes(nodes)
    for path, contents in backup.items():
        path.write_bytes(contents)
    (node,) = gated_job.start_nodes(1)
    node.assert_exit_code(1)
    assert "older copy" in node.read_stderr() and "`lifeline restart`" in node.read_stderr()


def test_restart_from_the_root_discards_the_logs(cluster, killed_job, start_client):
    cluster.run_tool("restart", "--from-root", "--timeout-s", 0.1).assert_exit_code(0)
    cluster.wait_for_members(killed_job.start_nodes(1))
    assert set(killed_job.read_values(["x/0", "x/1"]).values()) <= {"unknown_session", "not_found"}
    start_client().run_operation("create", "x/0", value=1)
    cluster.kill_processes()


@pytest.mark.parametrize("has_dependent_reply", [False, True])
def test_fallback_from_a_damaged_snapshot_takes_back_no_reply(cluster, gated_job, has_dependent_reply):
    nodes = gated_job.start_job(1)
    gated_job.update_client_registers()
    if has_dependent_reply:
        gated_job.run_steps(1)
    else:
        cluster.take_snapshot()
        gated_job.update_register("x/0", "fetch_add", {"value": 1}, 16)
    snapshot = cluster.get_status()["latest_snapshot"]
    cluster.kill_nodes(nodes)
    (cluster.job_directory / f"run-1/snapshot-{snapshot}/node-1").write_bytes(b"")
    if has_dependent_reply:
        assert_start_is_refused(gated_job, f"replies to clients depend on snapshot {snapshot} of run 1")
    else:
        assert resume_and_finish(gated_job).read_events("snapshot_damaged")


def test_replay_with_another_result_fails_the_job_until_restart_accepts_it(cluster, gated_job, monkeypatch):
    nodes = gated_job.start_job(1)
    gated_job.update_client_registers()
    cluster.run_process("gated-search", "increment", cluster.job_directory).assert_exit_code(0)
    cluster.kill_nodes(nodes)
    monkeypatch.setenv("GATED_SEARCH_DOUBLES_STEP", "1")
    cluster.run_tool("restart", "--accept-build", "--timeout-s", 0.1).assert_exit_code(0)
    gated_job.start_nodes(1)[0].assert_exit_code(1)
    assert "replay_mismatch" in cluster.read_result()["error"]
    cluster.run_tool("restart").assert_exit_code(0)
    gated_job.expected_values["counter"] = {"value": 2}
    resume_and_finish(gated_job)


def test_logs_are_deleted_once_both_snapshots_cover_them(cluster, killed_job):
    killed_job.start_nodes(1)
    killed_job.assert_values_are_kept()
    assert {path.parent.name for path in list_logs(cluster)} == {"run-1", "run-2"}
    for _ in range(3):  # The deletion follows the report of the second one.
        cluster.take_snapshot()
    assert list_logs(cluster) == []
    killed_job.finish_job()
