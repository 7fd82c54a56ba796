"""Drives two-round-search."""

import signal

from processes import BIN_DIRECTORY, wait_until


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
    return start_second_round(cluster, bytes_per_second=1e9)
