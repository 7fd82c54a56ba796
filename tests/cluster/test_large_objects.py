"""Large states and slow user code in shared objects: the network thread's pauses, splits and placement."""

import pytest

from object_workload import ObjectWorkload
from processes import wait_until

# CPU time, so waits for a CPU do not count. The goal is 50 ms, but page faults take longer on a loaded host.
MAX_PAUSE_S = 0.2
WORKLOADS = {
    "large_accumulator": ["--workload", "histogram", "--keys", 900_000],
    "many_accumulators": ["--workload", "accumulators", "--keys", 1_000_000],
    "large_table": ["--workload", "table", "--keys", 1_000_000],
    "large_values": ["--workload", "values", "--keys", 24_000, "--value-size", 4_000_000],
    "slow_combine": ["--workload", "slow-combine", "--keys", 1000, "--combine-ms", 400],
}


@pytest.mark.parametrize("name", WORKLOADS)
def test_network_thread_never_pauses_for_long(cluster, name, record_property):
    workload = ObjectWorkload(cluster, WORKLOADS[name])
    workload.run_all_stages()
    record_property("longest_pause_ms", workload.read_longest_pause_s() * 1000)
    assert workload.read_longest_pause_s() < MAX_PAUSE_S


def test_shards_split_and_spread_when_the_job_grows(cluster):
    arguments = ["--workload", "values", "--keys", 4_000_000, "--value-size", 50_000]
    workload = ObjectWorkload(cluster, arguments, worker_count=1)
    workload.start_nodes(2)
    workload.wait_for_updates()
    assert len(workload.list_shards()) == 64
    workload.start_nodes(16)
    wait_until(lambda: len(workload.list_shards()) > 100, "the splits")
    wait_until(lambda: workload.measure_imbalance() <= 1.25, "an even placement")
    workload.suspend_job()
    workload.resume_and_finish_job(2)


@pytest.mark.sanitizer
@pytest.mark.parametrize("name", ["histogram", "accumulators"])
def test_objects_on_the_executor_are_exact_through_a_copy_and_a_restore(cluster, name):
    """The executor applies every deferred update, and captures a shard that has a large accumulator."""
    ObjectWorkload(cluster, ["--workload", name, "--keys", 40_000]).run_all_stages()
