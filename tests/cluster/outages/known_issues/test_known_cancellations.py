"""`lifeline cancel` ends a job whose nodes were all killed."""

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import wait_until


@mark_known_issue("the contact file need not list the members with --seed", True)
def test_killed_job_with_a_seed_member_is_cancelled(cluster, search):
    (founder,) = nodes = search.start_job(1)
    if HAS_TRIGGER:
        options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
        nodes = [founder, cluster.start_node(*options, "--job-dir", "private")]
        wait_until((cluster.job_directory / "run-1/has-seed-members").exists, "the flag")
    cluster.kill_nodes(nodes)
    tool = cluster.run_tool("cancel", "--timeout-s", 12)
    assert_promise(tool.get_exit_code() == 0, tool.read_stderr(), "`lifeline restart`" in tool.read_stderr())
    assert cluster.read_result()["state"] == "cancelled"
