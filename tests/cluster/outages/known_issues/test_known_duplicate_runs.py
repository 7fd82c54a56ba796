"""A job has one answer."""

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import wait_until


@mark_known_issue("a job without clients may finish without its directory, whose next run may get one", True)
def test_replaced_run_prints_no_answer_after_the_first_client_of_a_job(cluster, search, start_client):
    (node,) = search.start_job(1)
    if not HAS_TRIGGER:
        start_client().run_operation("create", "earlier", value=1)
    for index in range(2):  # The contact file then names no member.
        options = ["--seed", node.get_address(), "--job-dir", f"private-{index}", "--join-timeout-s", 10]
        successor = cluster.start_node(*options, "--token-file", cluster.job_directory / "token")
        successor.wait_for_event("joined")
        wait_until((cluster.job_directory / "run-1/has-seed-members").exists, "the flag")
        cluster.remove_nodes([node])
        node = successor
    cluster.start_node().wait_for_event("founded")
    start_client().run_operation("create", "x", value=1)
    search.accelerate()
    search.release_final_task()
    assert cluster.wait_for_result()["result"] == search.get_result()
    exit_code = node.wait_for_exit()
    assert_promise(exit_code == 75, "the member prints the answer of the replaced run", exit_code == 0)
