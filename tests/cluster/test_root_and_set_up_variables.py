"""What `make_root` or set-up code writes to a static variable reaches its readers, or the job is refused."""

import json
import platform
import subprocess

import pytest

from processes import BIN_DIRECTORY
from test_ported_programs import SEEDED_WEIGHT, assert_output, run_instances, write_file

RUN = ["run", "--nodes", 3, "--workers", 2]
needs_known_instructions = pytest.mark.skipif(platform.machine() != "x86_64", reason="it decodes only x86-64")


def strip_program(cluster, program):
    path = cluster.directory / "stripped"
    subprocess.run(["strip", "-o", path, BIN_DIRECTORY / program], check=True)
    return str(path)


def assert_set_up_is_refused(process, variable):
    process.assert_exit_code(1)
    assert f"{variable}` has changed in set-up code" in process.read_stderr()


@needs_known_instructions
@pytest.mark.parametrize("command", [["sequential"], RUN])
@pytest.mark.parametrize("storage", ["task", "root"])
def test_set_up_code_that_sets_an_input_of_its_round_is_refused(cluster, command, storage):
    process = cluster.run_process("round-state-search", *command, storage)
    assert_set_up_is_refused(process, f"{storage}_weight")


@pytest.mark.parametrize("command", [["sequential"], RUN])
@pytest.mark.parametrize(
    ("storage", "variable"),
    [
        ("table", "weight_table"),
        ("vector", "weight_vector"),
        ("map", "weight_map"),
        ("indirect", "indirect_weight"),
    ],
)
def test_set_up_code_that_fills_a_table_of_its_round_is_refused(cluster, command, storage, variable):
    assert_set_up_is_refused(cluster.run_process("round-state-search", *command, storage), variable)


@needs_known_instructions
def test_set_up_code_is_refused_if_make_root_sets_the_variable_only_in_the_first_round(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "root_rounds")
    assert_set_up_is_refused(cluster.run_process("ported-search", *RUN, 11, "--set-up"), "global_weight")


@pytest.mark.parametrize("has_worker_processes", [False, True])
@pytest.mark.parametrize("storage", ["copy", "round"])
def test_set_up_code_may_use_timers_counters_caches_and_variables_of_make_root(
    cluster, monkeypatch, storage, has_worker_processes
):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", str(int(has_worker_processes)))
    assert_output(cluster.run_process("round-state-search", *RUN, storage), f"{6 * 256}\n")


@pytest.mark.parametrize(("form", "setting"), [("modulus", 0), ("modulus", 1), ("modulus_in_processes", 0)])
def test_combine_and_report_see_the_variable_that_make_root_sets(cluster, monkeypatch, form, setting):
    monkeypatch.setenv("MAIN_FORM", form)
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", str(setting))
    assert_output(cluster.run_process("round-state-search", *RUN), "156\n")


def test_forced_worker_processes_do_not_share_the_scratch_file_of_a_solver(cluster, monkeypatch):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")
    assert_output(cluster.run_process("root-helper-search", "run", "--workers", 2, "--solver"), "16\n")


@pytest.mark.parametrize("is_stripped", [False, True])
@pytest.mark.parametrize("option", ["--refill", "--slot", "--register", "--random-moves"])
def test_each_worker_of_a_space_with_moves_calls_make_root_between_the_tasks_of_the_others(
    cluster, option, is_stripped
):
    (cluster.directory / "moves").touch()
    program = strip_program(cluster, "undeclared-search") if is_stripped else "undeclared-search"
    assert_output(cluster.run_process(program, "run", "--workers", 4, option), "511\n")


@pytest.mark.parametrize("is_stripped", [False, True])
@pytest.mark.parametrize("form", ["moves", "pointer_moves"])
def test_make_root_of_a_space_with_moves_is_refused_if_a_further_call_changes_the_result(
    cluster, form, is_stripped
):
    (cluster.directory / form).touch()
    program = strip_program(cluster, "undeclared-search") if is_stripped else "undeclared-search"
    assert_output(cluster.run_process(program, "sequential", "--append"), "511\n")
    process = cluster.run_process(program, "run", "--workers", 4, "--append", "--endless")
    process.assert_exit_code(1)
    effect = "a static variable" if is_stripped else "the static variable `"
    assert f"each call of `make_root` changes {effect}" in process.read_stderr()


def test_thread_local_variable_of_make_root_reaches_the_workers_of_a_stripped_program(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "root_tables")
    program = strip_program(cluster, "ported-search")
    for tables in ("thread_local", "static"):
        assert_output(cluster.run_process(program, *RUN, 10, tables), "1024\n")
    refused = cluster.run_process(program, *RUN, 10, "both")
    refused.assert_exit_code(2)
    assert "a thread_local variable of this stripped executable and a static" in refused.read_stderr()


@pytest.mark.parametrize("is_stripped", [False, True])
@pytest.mark.parametrize(("form", "expected_sum"), [("thread_heights", 255), ("finished_rounds", 4)])
def test_tasks_see_the_variables_of_their_own_round(cluster, monkeypatch, form, expected_sum, is_stripped):
    monkeypatch.setenv("MAIN_FORM", form)
    program = strip_program(cluster, "round-state-search") if is_stripped else "round-state-search"
    process = cluster.run_process(program, "run", "--workers", 4)
    assert_output(process, f"{expected_sum}\n")
    assert "crashed" not in process.read_stderr()


def test_make_root_of_the_first_round_draws_from_the_seed_of_validate(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "seeded_round")
    assert_output(cluster.run_process("round-state-search", *RUN, 7), f"{SEEDED_WEIGHT}\n")


def test_stolen_tasks_of_an_instance_see_the_thread_local_variable_of_make_root(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "thread_weight")
    assert run_instances(cluster, "round-state-search", RUN, "2\n3\n") == [512, 768]


def test_instance_with_moves_calls_make_root_once_on_each_thread(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "appended_table")
    assert run_instances(cluster, "round-state-search", RUN, "11\n10\n") == [2048, 1024]


def test_instance_whose_make_search_sets_a_thread_local_variable_fails(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "thread_local_problem")
    path = write_file(cluster, "lines", "2\n3\n")
    process = cluster.run_process("round-state-search", *RUN, "--json", "--instances", path)
    process.assert_exit_code(0)
    lines = json.loads(process.read_stdout())["result"]["instances"]
    assert [line["state"] for line in lines] == ["failed", "failed"]
    for line in lines:
        assert "thread_height`" in line["error"] and "has changed during `make_search`" in line["error"]


def test_job_is_refused_if_its_tasks_need_a_thread_local_variable_of_make_search(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "thread_local_problem")
    process = cluster.run_process("round-state-search", *RUN, 2, "--no-root-weight")
    process.assert_exit_code(2)
    assert "thread_height`" in process.read_stderr() and "the tasks depend on that" in process.read_stderr()
    assert_output(cluster.run_process("round-state-search", *RUN, 2), "512\n")


def test_report_of_an_instance_sees_the_thread_local_variable_of_make_root(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "reported_thread_weight")
    assert run_instances(cluster, "round-state-search", RUN, "2\n3\n") == [512 + 2, 768 + 3]


def test_forced_worker_processes_compare_the_declared_variable_of_make_root(cluster, monkeypatch):
    cluster.program = "round-state-search"
    monkeypatch.setenv("MAIN_FORM", "declared_weight")
    monkeypatch.setenv("WEIGHT", "1")
    cluster.start_node(1, worker_count=0).wait_for_event("joined")
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")
    monkeypatch.setenv("WEIGHT", "2")
    cluster.start_node().assert_exit_code(1)
    monkeypatch.setenv("WEIGHT", "1")
    cluster.start_node().assert_exit_code(0)
    assert cluster.wait_for_result()["result"] == 512


def test_make_root_of_a_stripped_program_may_map_a_file(cluster):
    program = strip_program(cluster, "root-helper-search")
    assert_output(cluster.run_process(program, *RUN, "--mapping"), "16\n")


def test_trial_of_unused_tables_ends_among_tasks_that_wait(cluster):
    assert run_instances(cluster, "root-helper-search", ["sequential"], "--log\n" * 2) == [16, 16]
    trial_leaf_count = (cluster.directory / "leaves").stat().st_size - 2 * 16
    assert trial_leaf_count < 16
