"""Set-up code and `make_root` draw the numbers of one process, and the clock prevents no resumption."""

import ctypes
import time

import pytest

from test_ported_programs import assert_output, run_instances

PROGRAM = "round-state-search"
LEAF_COUNT = 256


@pytest.fixture(autouse=True)
def select_search(cluster, monkeypatch):
    cluster.program = PROGRAM
    monkeypatch.setenv("MAIN_FORM", "drawing_set_up")
    monkeypatch.setenv("SEED", "7")


def draw_numbers(seed, draw_count):
    library = ctypes.CDLL(None)
    library.srand(seed)
    return [library.rand() for _ in range(draw_count)]


def compute_expected_sum(draw_count):
    return LEAF_COUNT * sum(number % 100 for number in draw_numbers(7, draw_count))


def test_same_command_with_a_seed_from_the_clock_prints_the_stored_result(cluster, monkeypatch):
    monkeypatch.delenv("SEED")
    command = [PROGRAM, "run", "--workers", 2, "--job-dir", cluster.job_directory, "--delay-s", 0]
    first = cluster.run_process(*command)
    first.assert_exit_code(0)
    time.sleep(1.1)  # The second command gets another seed.
    assert_output(cluster.run_process(*command), first.read_stdout())


def test_command_with_another_constant_seed_does_not_get_the_stored_result(cluster, monkeypatch):
    command = [PROGRAM, "run", "--workers", 2, "--job-dir", cluster.job_directory, "--delay-s", 0]
    assert_output(cluster.run_process(*command), f"{compute_expected_sum(1)}\n")
    monkeypatch.setenv("SEED", "8")
    second = cluster.run_process(*command)
    assert second.get_exit_code() != 0
    assert "holds a job with a different problem" in second.read_stderr()


def test_set_up_that_waits_draws_from_the_seed_of_validate(cluster):
    process = cluster.run_process(PROGRAM, "run", "--workers", 2, "--delay-s", 8)
    assert_output(process, f"{compute_expected_sum(1)}\n")


def test_make_root_draws_the_same_weight_on_all_nodes(cluster):
    (cluster.directory / "slow").touch()
    cluster.start_busy_nodes(2, "--random-weight", worker_count=1)
    (cluster.directory / "slow").unlink()
    assert cluster.wait_for_result()["result"] == compute_expected_sum(2)


@pytest.mark.parametrize("has_random_weight", [False, True])
@pytest.mark.parametrize("mode", ["sequential", "threads", "processes"])
def test_later_rounds_continue_the_sequence(cluster, monkeypatch, mode, has_random_weight):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", str(int(mode == "processes")))
    command = ["sequential"] if mode == "sequential" else ["run", "--nodes", 3, "--workers", 2]
    options = ["--last-round", 3, *(["--random-weight"] if has_random_weight else [])]
    process = cluster.run_process(PROGRAM, *command, *options)
    assert_output(process, f"{compute_expected_sum(8 if has_random_weight else 4)}\n")


def test_resumed_set_up_code_draws_after_the_first_make_root(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "late_set_up")
    (cluster.directory / "slow").touch()
    command = [PROGRAM, "run", "--workers", 1, "--job-dir", "job", "--leave-timeout-ms", 2000]
    cluster.run_process(*command, "--time-limit-s", 2).assert_exit_code(75)
    (cluster.directory / "slow").unlink()
    assert_output(cluster.run_process(*command), f"{draw_numbers(1, 2)[1]}\n")


def test_resumed_job_continues_the_sequence(cluster):
    (cluster.directory / "slow").touch()
    command = [PROGRAM, "run", "--workers", 2, "--job-dir", "job", "--last-round", 1, "--random-weight"]
    cluster.run_process(*command, "--time-limit-s", 2).assert_exit_code(75)
    (cluster.directory / "slow").unlink()
    assert_output(cluster.run_process(*command), f"{compute_expected_sum(4)}\n")


@pytest.mark.parametrize("form", ["drawn_weights", "drawn_weights_with_moves"])
def test_each_worker_and_instance_draws_the_numbers_of_its_seed(cluster, monkeypatch, form):
    monkeypatch.setenv("MAIN_FORM", form)
    seeds = range(1, 13)
    expected_sums = [64 * sum(number % 100 for number in draw_numbers(seed, 4)[1::2]) for seed in seeds]
    command = ["run", "--nodes", 2, "--workers", 4]
    assert_output(cluster.run_process(PROGRAM, *command, seeds[0]), f"{expected_sums[0]}\n")
    assert run_instances(cluster, PROGRAM, command, "".join(f"{seed}\n" for seed in seeds)) == expected_sums


def test_space_with_moves_draws_from_the_seed_of_validate(cluster):
    (cluster.directory / "moves").touch()
    options = ["--draw", "--seed-of-validate", 7]
    process = cluster.run_process("undeclared-search", "run", "--workers", 4, *options)
    assert_output(process, f"{511 * (1 + draw_numbers(7, 1)[0])}\n")
