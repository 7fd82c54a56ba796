"""Tasks read the right entries of a Table from any replica, and from the pages that their node keeps."""

import signal

import pytest

PROGRAM = "lifeline-table-search"
ROUNDS_PER_TABLE = 3


def start_holders(cluster, key_count, *arguments):
    """Start three nodes without workers, for a job whose reading tasks repeat until finish_job()."""
    cluster.program = PROGRAM
    arguments = ["--key-count", key_count, "--control", cluster.directory / "end", *arguments]
    holders = cluster.start_nodes(3, *arguments, worker_count=0)
    cluster.wait_for_stable_members(holders)


def wait_for_table(cluster, key_count):
    cluster.wait_for_status(
        lambda status: sum(node["object_count"] for node in status["nodes"]) >= key_count, "the table", 120
    )


def wait_for_reads(cluster, read_count):
    """Each task reads at least 32 entries."""
    task_count = cluster.wait_for_status(bool, "a status")["task_count"] + read_count // 32
    cluster.wait_for_status(lambda status: status["task_count"] >= task_count, f"{read_count} reads", 120)


def finish_job(cluster, key_count):
    (cluster.directory / "end").touch()
    assert cluster.wait_for_result()["result"] == key_count * ROUNDS_PER_TABLE


@pytest.mark.sanitizer
def test_no_entry_outlives_destroy_through_a_pause_a_crash_and_a_leave(cluster):
    key_count, table_count = 5000, 12
    cluster.program = PROGRAM
    arguments = ["--key-count", key_count, "--table-count", table_count, "--sleep-us", 30_000]
    nodes = cluster.start_busy_nodes(5, *arguments, "--lease-ms", 1000)
    cluster.wait_for_stable_members(nodes)
    cluster.signal_nodes(nodes[:1], signal.SIGSTOP)
    cluster.wait_for_members(nodes[1:])
    cluster.signal_nodes(nodes[:1], signal.SIGCONT)
    cluster.wait_for_stable_members(nodes)
    cluster.kill_nodes(nodes[1:2])
    cluster.start_node()
    cluster.remove_nodes(nodes[2:3])
    assert cluster.wait_for_result()["result"] == key_count * table_count * ROUNDS_PER_TABLE


def test_worker_processes_see_no_destroyed_entry(cluster):
    key_count, table_count = 5000, 4
    cluster.program = PROGRAM
    cluster.command_prefix = ["env", "LIFELINE_TEST_WORKER_PROCESSES=1"]
    cluster.start_nodes(3, "--key-count", key_count, "--table-count", table_count, "--sleep-us", 10_000)
    assert cluster.wait_for_result()["result"] == key_count * table_count * ROUNDS_PER_TABLE


def test_table_that_exceeds_the_memory_of_its_reader_is_read_within_that_memory(cluster):
    key_count, limit_mib = 50_000, 160
    start_holders(cluster, key_count, "--value-size", 4000)
    filler = cluster.start_node()
    wait_for_table(cluster, key_count)
    cluster.command_prefix = ["prlimit", f"--rss={limit_mib << 20}"]
    reader = cluster.start_node(worker_count=1)
    cluster.wait_for_members(cluster.nodes)
    cluster.remove_nodes([filler])
    wait_for_reads(cluster, 20_000)
    assert reader.read_peak_memory_mib() < limit_mib
    cluster.command_prefix = []
    cluster.start_node()
    finish_job(cluster, key_count)


def test_sequential_search_sees_no_destroyed_entry(cluster):
    process = cluster.run_process(PROGRAM, "sequential", "--key-count", 2000, "--table-count", 3)
    process.assert_exit_code(0)
    assert process.read_stdout().strip() == str(2000 * 3 * ROUNDS_PER_TABLE)
