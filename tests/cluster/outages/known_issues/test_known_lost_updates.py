"""Announced leaves take back no acknowledged update, however slow the storage is."""

import signal

from known_issue import HAS_TRIGGER, assert_promise, list_events, mark_known_issue

from processes import wait_until
from state_search import StateSearch
from two_round_search import replace_only_node, start_second_round

INCREMENT = 2**62


@mark_known_issue("the replay skips an update whose result depends on a task of an unsaved round", True)
def test_leave_on_slow_storage_keeps_an_update_of_a_value_that_tasks_have_stored(cluster, start_client):
    """The snapshot of 8 MB takes 27 s. Tasks raise `clock` to the current time, which is below INCREMENT."""
    state = StateSearch(cluster, entry_count=800, value_size=10_000)
    state.set_limits(bytes_per_second=1e5 if HAS_TRIGGER else 1e9)
    nodes = state.start_job(3, "--update-clock")
    state.set_limits()
    start_client().run_operation("fetch_add", "clock", value=INCREMENT)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    for node in nodes:
        node.wait_for_exit()
    cluster.run_tool("restart")  # Without it, the job waits for the permission to lose the update.
    (node,) = cluster.start_nodes(1, worker_count=1)
    cluster.wait_for_members([node])
    state.wait_until_working()
    value = start_client().run_operation("read", "clock")
    assert value >= INCREMENT or "could not be restored" in node.read_stderr()
    assert_promise(value >= INCREMENT, f"the read gives {value}, which is below the acknowledged increment")
    cluster.kill_processes()


@mark_known_issue("repeated tasks would see the later updates of clients, so no replay is automatic", True)
def test_job_resumes_by_itself_after_a_leave_on_slow_storage(cluster, start_client):
    state = StateSearch(cluster, entry_count=800, value_size=10_000)
    state.set_limits(bytes_per_second=1e5 if HAS_TRIGGER else 1e9)
    nodes = state.start_job(3)
    state.set_limits()
    start_client().run_operation("create", "x", value=1)
    cluster.signal_nodes(nodes, signal.SIGTERM)
    for node in nodes:
        node.wait_for_exit()
    (node,) = cluster.start_nodes(1, worker_count=1)
    wait_until(lambda: node.read_events("first_task") or not node.is_running(), "a task or an exit")
    assert_promise(node.is_running(), node.read_stderr())
    assert start_client().run_operation("read", "x") == 1
    cluster.kill_processes()


@mark_known_issue("the replay precedes the tasks that run again, whatever their original order", True)
def test_repeated_task_keeps_the_replayed_write_of_a_later_round(cluster, start_client):
    """A task of the first round lowers `limit` from 1000 to 3."""
    node = start_second_round(cluster, bytes_per_second=1 if HAS_TRIGGER else 1e9)
    client = start_client()
    assert client.run_operation("read", "limit") == 3
    client.run_operation("write", "limit", value=100)
    client.close()
    node = replace_only_node(cluster, node)
    value = start_client().run_operation("read", "limit")
    assert value == 100 or "may read or overwrite them" in node.read_stderr()
    assert_promise(value == 100, f"the read gives {value} after the acknowledged write of 100")


def wait_for_further_tasks(cluster):
    """Return after a task of the second round has started and returned."""
    path = cluster.directory / "second-round"
    for _ in range(3):
        path.unlink()
        wait_until(path.exists, "a further task of the second round")


@mark_known_issue("the replay precedes the tasks that run again, and warns only of earlier rounds", True)
def test_repeated_task_keeps_the_replayed_write_of_its_own_round(cluster, start_client, monkeypatch):
    """The snapshot is from the second round, in which a later task lowers `limit` from 3 to 2."""
    full_disk_path = cluster.directory / "full-disk"
    monkeypatch.setenv("SLOW_STORAGE_FULL_PATH", str(full_disk_path))
    node = start_second_round(cluster, bytes_per_second=1e9)
    cluster.take_snapshot()
    if HAS_TRIGGER:
        full_disk_path.touch()
    (cluster.directory / "lower-limit").touch()
    wait_for_further_tasks(cluster)
    client = start_client()
    assert client.run_operation("read", "limit") == 2
    client.run_operation("write", "limit", value=100)
    client.close()
    replace_only_node(cluster, node)
    wait_for_further_tasks(cluster)
    value = start_client().run_operation("read", "limit")
    assert value in (2, 100)
    assert_promise(value == 100, f"the read gives {value} after the acknowledged write of 100")
    cluster.kill_processes()


@mark_known_issue("a founder cannot tell paused members from lost ones, and does not wait for them", True)
def test_node_that_starts_beside_paused_members_restores_their_journals(cluster, start_client):
    nodes = StateSearch(cluster, entry_count=10, value_size=100).start_job(1, "--snapshot-interval-s", 3600)
    client = start_client()
    client.run_operation("create", "x", value=1)
    cluster.take_snapshot()
    client.run_operation("write", "x", value=2)
    client.close()
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    cluster.run_tool("restart").assert_exit_code(0)
    if HAS_TRIGGER:
        founder = cluster.start_node(worker_count=1)
        founder.wait_for_event("founded")
        assert "some client journals are missing" in founder.read_stderr()
        nodes = [*nodes, founder]
    cluster.signal_nodes(nodes[:1], signal.SIGCONT)
    wait_until(lambda: len(list_events(cluster, "founded")) == 2, "the start of the next run")
    cluster.wait_for_members(nodes)
    value = start_client().run_operation("read", "x")
    assert_promise(value == 2, f"the read gives {value} after the acknowledged write of 2")
    cluster.kill_processes()
