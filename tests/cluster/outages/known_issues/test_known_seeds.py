"""A seed from the clock in `validate` excludes no node that has the same arguments."""

import time

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue


@mark_known_issue("the state of the generator is part of the problem", is_deterministic=True)
def test_seed_member_with_a_seed_from_the_clock_is_admitted(cluster, monkeypatch):
    cluster.program = "round-state-search"
    monkeypatch.setenv("MAIN_FORM", "drawing_set_up")
    if not HAS_TRIGGER:
        monkeypatch.setenv("SEED", "7")
    founder = cluster.start_node("--delay-s", 0, worker_count=0)
    founder.wait_for_event("joined")
    time.sleep(1.1)  # The second command gets another seed.
    options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    member = cluster.start_node(*options, "--job-dir", "private", "--delay-s", 0)
    exit_code = member.wait_for_exit()
    assert_promise(exit_code == 0, member.read_stderr(), "the problem differs" in member.read_stderr())
