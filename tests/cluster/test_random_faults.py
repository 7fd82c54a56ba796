"""Faults without pause, from start to end, on trees whose frequent steals keep transfers in flight."""

import os
import random
import signal

import pytest

from processes import wait_until
from trees import T3, T3L

MEMBER_COUNT = 8
SEED_COUNT = int(os.environ.get("LIFELINE_FAULT_SEED_COUNT", 1))


def wait_for_recovery(cluster, nodes):
    """Return True once `nodes` are the members and tolerate two crashes, or False if the job ends first."""

    def is_recovered():
        status = cluster.get_status() or {"nodes": []}
        has_expected_members = {member["pid"] for member in status["nodes"]} == {node.pid for node in nodes}
        return has_expected_members and status["tolerated_crash_count"] == 2

    wait_until(lambda: cluster.has_ended() or is_recovered(), "the recovery from the last faults")
    return not cluster.has_ended()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("interface", ["simple", "batched"])
def test_uts_is_exact_under_continuous_random_faults(cluster, interface, seed):
    generator = random.Random(seed)
    tree = T3 if interface == "simple" else T3L
    get_arguments = tree.get_timed_arguments if interface == "simple" else tree.get_batched_arguments
    nodes = cluster.start_nodes(MEMBER_COUNT, *get_arguments(duration_s=3, worker_count=2 * MEMBER_COUNT))
    round_count = 0
    while wait_for_recovery(cluster, nodes):
        round_count += 1
        generator.shuffle(nodes)
        leave_count, crash_count = generator.randint(0, 3), generator.randint(0, 2)
        signal_numbers = [signal.SIGTERM] * leave_count + [signal.SIGKILL] * crash_count
        generator.shuffle(signal_numbers)
        nodes += cluster.start_nodes(len(signal_numbers))
        for signal_number in signal_numbers:
            victim = nodes.pop(0)
            victim.send_signal(signal_number)
            if signal_number == signal.SIGKILL:
                cluster.killed_nodes.append(victim)
    cluster.assert_finished(tree.get_result())
    assert round_count >= 3
    assert cluster.list_evicted_nodes() == []
