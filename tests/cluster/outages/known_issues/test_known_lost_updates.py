"""Announced leaves take back no acknowledged update, however slow the storage is."""

import signal

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import BIN_DIRECTORY, wait_until
from state_search import StateSearch

INCREMENT = 2**62


@mark_known_issue("the replay skips an update whose result depends on an unsaved update of a task", True)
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
    cluster.wait_for_members(cluster.start_nodes(1, worker_count=1))
    state.wait_until_working()
    value = start_client().run_operation("read", "clock")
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


def start_second_round(cluster, bytes_per_second):
    """Start or resume `two-round-search` on one node, and return that node after the first round.

    `bytes_per_second` limits the files of snapshots, and not the journals.
    """
    cluster.command_prefix = [
        "env",
        f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-storage.so'}",
        f"SLOW_STORAGE_BYTES_PER_SECOND={bytes_per_second}",
    ]
    path = cluster.directory / "second-round"
    path.unlink(missing_ok=True)
    node = cluster.start_node("--default-problem", worker_count=1, program="two-round-search")
    wait_until(path.exists, "a task of the second round")
    return node


def replace_only_node(cluster, node):
    cluster.signal_nodes([node], signal.SIGTERM)
    node.wait_for_exit()
    cluster.run_tool("restart").assert_exit_code(0)
    start_second_round(cluster, bytes_per_second=1e9)


@mark_known_issue("the replay precedes the tasks that run again, whatever their original order", True)
def test_repeated_task_keeps_the_replayed_write_of_a_later_round(cluster, start_client):
    """A task of the first round lowers `limit` from 1000 to 3."""
    node = start_second_round(cluster, bytes_per_second=1 if HAS_TRIGGER else 1e9)
    client = start_client()
    assert client.run_operation("read", "limit") == 3
    client.run_operation("write", "limit", value=100)
    client.close()
    replace_only_node(cluster, node)
    value = start_client().run_operation("read", "limit")
    assert_promise(value == 100, f"the read gives {value} after the acknowledged write of 100")


def read_witness(client):
    client.send_request("read", "best")
    reply = client.read_reply()
    client.close()
    return reply["witness"]


# If the record of the journal is late on a loaded host, nothing is replayed and the task's witness stays.
@mark_known_issue("the replayed update of a record precedes that of the repeated task", False)
def test_replayed_update_of_an_equal_value_keeps_the_witness_of_a_record(cluster, start_client):
    node = start_second_round(cluster, bytes_per_second=1 if HAS_TRIGGER else 1e9)
    cluster.run_process("two-round-search", "update-record", cluster.job_directory).assert_exit_code(0)
    assert read_witness(start_client()) == "task"
    replace_only_node(cluster, node)
    witness = read_witness(start_client())
    assert_promise(witness == "task", f"the witness has changed from 'task' to {witness!r}")
