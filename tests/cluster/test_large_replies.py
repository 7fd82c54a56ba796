"""Reads of a large object, however many, exhaust no replica."""

import json
import subprocess

import pytest

from object_workload import ObjectWorkload
from processes import BIN_DIRECTORY, DEFAULT_TIMEOUT_S

KEY_COUNT = 50_000
READ_COUNT = 250  # Their replies have about 135 MB.
MAX_GROWTH_MIB = 64


def run_reads(cluster, read_count):
    completed = subprocess.run(
        [BIN_DIRECTORY / "lifeline", "client", "--job-dir", cluster.job_directory],
        input='{"op": "read", "name": "histogram/0"}\n' * read_count,
        capture_output=True,
        text=True,
        timeout=4 * DEFAULT_TIMEOUT_S,
        check=True,
    )
    lines = completed.stdout.splitlines()
    assert len(lines) == read_count and len(set(lines)) == 1
    assert len(json.loads(lines[0])["value"]) == KEY_COUNT


@pytest.mark.parametrize("client_count", [1, READ_COUNT], ids=["pipelined", "one_client_each"])
def test_memory_of_the_replicas_stays_bounded(cluster, client_count):
    workload = ObjectWorkload(cluster, ["--workload", "histogram", "--keys", KEY_COUNT], worker_count=1)
    nodes = workload.start_nodes(2)
    workload.wait_for_updates()
    cluster.wait_for_stable_members(nodes)
    run_reads(cluster, 1)
    previous_peaks_mib = [node.read_peak_memory_mib() for node in nodes]
    for _ in range(client_count):
        run_reads(cluster, READ_COUNT // client_count)
    for node, previous_peak_mib in zip(nodes, previous_peaks_mib, strict=True):
        assert node.read_peak_memory_mib() - previous_peak_mib < MAX_GROWTH_MIB
    cluster.kill_processes()
