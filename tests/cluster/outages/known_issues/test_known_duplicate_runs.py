"""A job has one run at a time."""

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import poll_condition, wait_until


@mark_known_issue("neither the directory nor the members with --seed know an address of the other", True)
def test_members_that_have_left_their_directory_join_its_next_run(cluster, search, reserved_address):
    (node,) = search.start_job(1, "--listen", reserved_address)
    for index in range(2):  # The contact file then names no member.
        options = ["--seed", node.get_address(), "--seed", reserved_address, "--job-dir", f"private-{index}"]
        successor = cluster.start_node(*options, "--token-file", cluster.job_directory / "token")
        successor.wait_for_event("joined")
        wait_until((cluster.job_directory / "run-1/has-seed-members").exists, "the flag")
        cluster.remove_nodes([node])
        node = successor
    cluster.start_node(*([] if HAS_TRIGGER else ["--listen", reserved_address])).wait_for_event("joined")
    is_one_run = poll_condition(lambda: len((cluster.get_status() or {}).get("nodes", [])) == 2, 3)
    has_two_runs = node.is_running() and len(cluster.get_status()["nodes"]) == 1
    cluster.kill_processes()
    assert_promise(is_one_run, "the member continues the replaced run", has_two_runs)
