"""Jobs of the programs `scripted-search` and `typed-searches`."""

import time

from processes import wait_until

CHAIN_LENGTH = 1_000_000
MAX_ADD_LAG_S = 10


def list_events(cluster, event_name):
    return [event for node in cluster.nodes for event in node.read_events(event_name)]


def select_typed_search(cluster, search_name):
    cluster.program = "typed-searches"
    cluster.command_prefix = ["env", f"SEARCH_NAME={search_name}"]


def start_script(cluster, node_count, *arguments, worker_count=1):
    """Start `scripted-search`, and let its script run once the job has its full crash tolerance."""
    cluster.program = "scripted-search"
    nodes = cluster.start_nodes(node_count, *arguments, worker_count=worker_count)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "start").touch()
    return nodes


def wait_for_blocked_task(cluster):
    """Return the node whose task of `scripted-search` waits for the file `release`."""
    path = cluster.directory / "blocked"
    pid = wait_until(lambda: path.exists() and path.read_text(), "a blocked task")
    return cluster.get_node({"pid": int(pid)})


def read_sum_during_long_task(cluster, start_client, script):
    """Return a client, its reply MAX_ADD_LAG_S after the long task has blocked, and that task's node."""
    start_script(cluster, 3, script, "--count", CHAIN_LENGTH)
    blocked_node = wait_for_blocked_task(cluster)
    time.sleep(MAX_ADD_LAG_S)
    client = start_client()
    client.send_request("read", "sum")
    return client, client.read_reply(), blocked_node


def start_job_with_slow_combine(cluster, combine_ms, worker_count, options=()):
    """Return its nodes after 8 s of work."""
    select_typed_search(cluster, "slow_combine")
    arguments = [40, 0, "--combine-ms", combine_ms, *options]
    nodes = cluster.start_nodes(5, *arguments, worker_count=worker_count)
    cluster.wait_for_stable_members(nodes)
    (cluster.directory / "start").touch()
    time.sleep(8)
    return nodes
