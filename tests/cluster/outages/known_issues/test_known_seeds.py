"""The seed that `validate` gives `rand` neither changes a job's result nor prevents its resumption."""

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

PROGRAM = "round-state-search"
LEAF_COUNT = 256
# The first two values of `rand() % 100` after `srand(7)`, and the first one without a seed.
FIRST_DRAW, SECOND_DRAW, UNSEEDED_DRAW = 77, 99, 83


@pytest.fixture(autouse=True)
def select_search(cluster, monkeypatch):
    cluster.program = PROGRAM
    monkeypatch.setenv("MAIN_FORM", "drawing_set_up")
    monkeypatch.setenv("SEED", "7")


@mark_known_issue("the state of the generator is part of the problem", True)
def test_same_command_with_another_seed_prints_the_stored_result(cluster, monkeypatch):
    command = ["run", "--workers", 2, "--job-dir", cluster.job_directory, "--delay-s", 0]
    cluster.run_process(PROGRAM, *command).assert_exit_code(0)
    monkeypatch.setenv("SEED", "8" if HAS_TRIGGER else "7")
    process = cluster.run_process(PROGRAM, *command)
    stderr = process.read_stderr()
    assert_promise(process.get_exit_code() == 0, stderr, "holds a job with a different problem" in stderr)
    assert int(process.read_stdout()) == LEAF_COUNT * FIRST_DRAW


@mark_known_issue("a timeout in the trial of the first round counts as no draw", True)
def test_set_up_that_waits_draws_from_the_seed_of_validate(cluster):
    process = cluster.run_process(PROGRAM, "run", "--workers", 2, "--delay-s", 8 if HAS_TRIGGER else 0)
    process.assert_exit_code(0)
    result = int(process.read_stdout())
    assert_promise(result == LEAF_COUNT * FIRST_DRAW, result, result == LEAF_COUNT * UNSEEDED_DRAW)


@mark_known_issue("only the node that runs `set_up` has its draws before those of `make_root`", True)
def test_make_root_draws_the_same_weight_on_all_nodes(cluster):
    (cluster.directory / "slow").touch()
    cluster.start_busy_nodes(2 if HAS_TRIGGER else 1, "--random-weight", worker_count=1)
    (cluster.directory / "slow").unlink()
    result = cluster.wait_for_result()["result"]
    deficit = LEAF_COUNT * (FIRST_DRAW + SECOND_DRAW) - result
    wrong_leaf_count, remainder = divmod(deficit, SECOND_DRAW - FIRST_DRAW)
    assert_promise(deficit == 0, result, remainder == 0 and 0 < wrong_leaf_count <= LEAF_COUNT)
