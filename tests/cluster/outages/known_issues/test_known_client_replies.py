"""Known issues in which a client gets an answer that it should not."""

import signal
import time

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from processes import BIN_DIRECTORY


@mark_known_issue("a restart marker permits replies while the run cannot check for a successor", False)
def test_run_without_its_directory_answers_no_client_after_a_restart(cluster, search, start_client):
    """The old nodes cannot list the job directory, and the tool cannot reach them while they are paused."""
    fault_directory = cluster.directory / "faults"
    fault_directory.mkdir()
    library_path = BIN_DIRECTORY / "libfile-faults.so"
    cluster.command_prefix = ["env", f"LD_PRELOAD={library_path}", f"FILE_FAULT_DIRECTORY={fault_directory}"]
    nodes = search.start_job(3)
    cluster.command_prefix = []
    client = start_client("--seed", nodes[0].get_address(), "--token-file", cluster.job_directory / "token")
    client.run_operation("create", "x", value=0)
    if HAS_TRIGGER:
        (fault_directory / f"stale-{cluster.job_directory.name}").touch()
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    if not HAS_TRIGGER:
        time.sleep(6)  # Each member reads the directory every 5 s.
    client.send_request("fetch_add", "x", value=1)
    reply = client.read_reply(timeout_s=3)
    assert_promise(reply is None or not reply["ok"], f"the superseded run answered {reply}")
