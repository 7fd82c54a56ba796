"""Nodes that lose their quorum: the survivors of a crash of most voters, and a node that is cut off."""

import time

from known_issue import HAS_TRIGGER, assert_promise, assert_time_promise, mark_known_issue

from cluster import list_member_pids
from processes import DEFAULT_TIMEOUT_S, poll_condition, wait_until


def assert_survivors_have_run(cluster, survivors):
    survivor_pids = sorted(node.pid for node in survivors)

    def are_survivors_members():
        status = cluster.get_status()
        return status and "nodes" in status and list_member_pids(status) == survivor_pids

    wait_until(are_survivors_members, "a run of the survivors")


@mark_known_issue("no quorum tolerates both two crashes and the loss of all nodes but two", False)
def test_loss_of_a_rack_beside_two_single_nodes_needs_no_restart(cluster, search):
    rack_nodes = search.start_job(3 if HAS_TRIGGER else 1, "--failure-domain", "a")
    survivors = [cluster.start_node("--failure-domain", rack) for rack in ("b", "c")]
    cluster.wait_for_stable_members(rack_nodes + survivors)
    cluster.kill_nodes(rack_nodes)
    start_time = time.monotonic()
    assert_survivors_have_run(cluster, survivors)
    duration_s = time.monotonic() - start_time
    run_count = cluster.last_status["run_count"]
    assert_promise(run_count == 1, f"run_count is {run_count}", run_count == 2)
    assert_time_promise(duration_s, 20, DEFAULT_TIMEOUT_S, "the recovery of the survivors")


@mark_known_issue("after the other nodes have exited, only their directories have the result", False)
def test_seed_member_that_is_cut_off_at_the_end_learns_the_result(cluster, search, network):
    nodes = network.start_job(3)
    options = ["--seed", nodes[0].get_address(), "--token-file", cluster.job_directory / "token"]
    seed_member = network.start_node(*options, "--job-dir", "private")
    cluster.wait_for_stable_members([*nodes, seed_member])
    if HAS_TRIGGER:
        network.split_nodes(nodes, [seed_member])
        cluster.wait_for_members(nodes)
    search.accelerate()
    search.release_final_task()
    cluster.wait_for_result()
    for node in nodes:
        node.assert_exit_code(0)
    network.repair_links()
    has_result = poll_condition(lambda: seed_member.get_exit_code() == 0, 10)
    assert_promise(has_result, "no result after 10 s", seed_member.get_exit_code() in (None, 75))
