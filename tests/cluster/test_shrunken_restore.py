"""A job resumes on the nodes that ran it last, also if more nodes saved its snapshot."""

import signal

from processes import wait_until
from state_search import StateSearch


def test_job_that_has_shrunk_since_its_snapshot_resumes_on_its_last_node(cluster):
    """The table exceeds the three quarters of one node that a restore otherwise allows."""
    state = StateSearch(cluster, entry_count=20_000, value_size=10_000)
    state.set_limits(memory_limit_bytes=265_000_000)
    nodes = state.start_job(2, "--snapshot-interval-s", 0, "--leave-timeout-ms", 60_000)
    cluster.take_snapshot()
    nodes[1].send_signal(signal.SIGTERM)
    nodes[1].assert_exit_code(0)
    contacts_path = cluster.job_directory / "run-1/contacts.json"
    for _ in range(2):
        contacts = contacts_path.read_text()
        wait_until(lambda: contacts_path.read_text() != contacts, "a refresh of the contact file")
    cluster.kill_nodes(nodes[:1])
    assert state.finish_job(cluster.start_nodes(1, worker_count=1))["statistics"]["run_count"] == 2
