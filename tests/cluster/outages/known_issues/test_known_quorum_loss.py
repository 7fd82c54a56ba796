"""The survivors of a crash of most voters restart the job."""

import signal

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue, poll_condition

from cluster import list_member_pids


@mark_known_issue("without a shared directory, nothing can admit only one successor of the run", True)
def test_job_with_seed_members_restarts_after_the_loss_of_most_voters(cluster, search):
    nodes = search.start_job(1)
    options = ["--seed", nodes[0].get_address(), "--token-file", cluster.job_directory / "token"]
    nodes += [cluster.start_node(*options, "--job-dir", f"private-{index}") for index in range(4)]
    cluster.wait_for_stable_members(nodes)
    survivor_count = 2 if HAS_TRIGGER else 3
    cluster.signal_nodes(nodes[survivor_count:], signal.SIGSTOP)
    cluster.kill_nodes(nodes[survivor_count:])
    survivor_pids = sorted(node.pid for node in nodes[:survivor_count])

    def are_survivors_members():
        status = cluster.get_status()
        return status and "nodes" in status and list_member_pids(status) == survivor_pids

    assert_promise(poll_condition(are_survivors_members, 20), "the survivors have no run after 20 s")
