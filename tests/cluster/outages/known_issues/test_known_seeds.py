"""The seed that `validate` gives `rand` neither changes a result nor excludes a node."""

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


@mark_known_issue("the parsing process does not call that `make_root`", is_deterministic=True)
def test_space_with_moves_draws_from_the_seed_of_validate(cluster):
    (cluster.directory / "moves").touch()

    def compute_result(*arguments):
        return int(cluster.run_process("undeclared-search", *arguments, "--draw").read_stdout())

    options = ["--seed-of-validate", 7 if HAS_TRIGGER else 0]
    result = compute_result("run", "--workers", 1, *options)
    is_sequential_result = result == compute_result("sequential", *options)
    assert_promise(is_sequential_result, result, result == compute_result("sequential"))
