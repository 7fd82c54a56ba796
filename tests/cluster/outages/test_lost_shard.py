"""A job that has lost a shard restarts after the recovery timeout."""

import signal
import time

from processes import wait_until

RECOVERY_TIMEOUT_S = 6


def test_job_with_a_lost_shard_restarts_while_its_members_are_replaced(cluster):
    options = ["--tree", "T1WL", "--replicas", 1, "--recovery-timeout-s", RECOVERY_TIMEOUT_S]
    nodes = [cluster.start_busy_nodes(1, *options, worker_count=1)[0] for _ in range(4)]
    # A younger run restarts without waiting for the recovery timeout.
    contact_path = cluster.job_directory / "run-1/contacts.json"
    wait_until(lambda: "start_age_ms" not in contact_path.read_text(), "an established run")
    cluster.signal_nodes([nodes.pop()], signal.SIGSTOP)
    cluster.wait_for_members(nodes)

    def list_restart_messages():
        return [event["detail"] for node in cluster.nodes for event in node.read_events("restarted")]

    deadline = time.monotonic() + 2 * RECOVERY_TIMEOUT_S
    while not list_restart_messages():
        assert time.monotonic() < deadline, f"no restart after {2 * RECOVERY_TIMEOUT_S} s"
        time.sleep(0.5)
        nodes.append(cluster.start_node(worker_count=1))
        nodes[-1].wait_for_event("joined")
        nodes[0].send_signal(signal.SIGTERM)
        nodes.pop(0).wait_for_exit()
    assert "unreachable for the recovery timeout" in list_restart_messages()[0]
    cluster.kill_processes()
