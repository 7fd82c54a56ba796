"""A run with --seed members answers clients without the log, so only `lifeline restart` replaces it."""

import signal
import time

import pytest

from processes import wait_until


@pytest.fixture(name="nodes")
def start_job_with_seed_members(cluster, search, start_client):
    """Return the founder and two members with --seed. A client has then written 2 to `x`, which was 1."""
    (founder,) = search.start_job(1, "--recovery-timeout-s", 6)
    client = start_client()
    client.run_operation("create", "x", value=1)
    seed_options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    nodes = [founder, *(cluster.start_node(*seed_options, "--job-dir", name) for name in "ab")]
    cluster.wait_for_stable_members(nodes)
    client.run_operation("write", "x", value=2)
    client.close()
    cluster.wait_for_stable_members(nodes)
    return nodes


def test_unlogged_reply_blocks_every_start_until_restart(cluster, search, nodes, start_client):
    cluster.kill_nodes(nodes)
    for _ in range(2):
        for node in cluster.start_nodes(3):
            node.assert_exit_code(75)
            assert "`lifeline restart`" in node.read_stderr()
    assert sorted(path.name for path in cluster.job_directory.glob("run-*")) == ["run-1", "run-2"]
    assert "external clients" in cluster.get_status()["cause"]
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.start_busy_nodes(1)
    assert start_client().run_operation("read", "x") in (1, 2)
    search.finish_job(cluster.nodes[:-1], run_count=3)


def test_new_node_waits_for_paused_seed_members(cluster, search, nodes, start_client):
    """They continue after the contact file has become stale for the new node's second attempt."""
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    cluster.kill_nodes(nodes[:1])
    new_node = cluster.start_node()
    wait_until(lambda: "waiting for run 1" in new_node.read_stderr(), "the notice of the new node")
    time.sleep(5.7)
    cluster.signal_nodes(nodes[1:], signal.SIGCONT)
    cluster.wait_for_progress([*nodes[1:], new_node])
    assert start_client().run_operation("read", "x") == 2
    search.finish_job()


def test_logging_resumes_after_the_last_seed_member_has_left(cluster, search, nodes, start_client):
    cluster.remove_nodes(nodes[1:])
    assert start_client().run_operation("fetch_add", "x", value=1) == 2
    cluster.kill_nodes(nodes[:1])
    cluster.start_busy_nodes(1)
    assert start_client().run_operation("read", "x") == 3
    search.finish_job(run_count=2)
