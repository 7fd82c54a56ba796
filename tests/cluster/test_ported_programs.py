"""Nodes have what the user's process had, or the job is refused."""

import json
import os
import platform
import shutil
import signal
import subprocess

import pytest

from processes import BIN_DIRECTORY, wait_until

PROGRAM = "ported-search"
RUN = ["run", "--nodes", 2, "--workers", 1]
SEEDED_WEIGHT = 77  # The first `rand() % 100` of glibc after `srand(7)`.
STORED_NOTICE = "this is its stored"


@pytest.fixture(autouse=True)
def select_search(cluster):
    cluster.program = PROGRAM


@pytest.fixture(name="program", params=["with symbols", "stripped"])
def select_executable(request, cluster):
    if request.param == "with symbols":
        return PROGRAM
    path = cluster.directory / "stripped"
    subprocess.run(["strip", "-o", path, BIN_DIRECTORY / PROGRAM], check=True)
    return str(path)


def write_file(cluster, name, text):
    (cluster.directory / name).write_text(text)
    return cluster.directory / name


def assert_output(process, expected_output):
    process.assert_exit_code(0)
    assert process.read_stdout() == expected_output


def assert_refusal(process, exit_code, cause, earlier_output=""):
    process.assert_exit_code(exit_code)
    assert cause in process.read_stderr()
    assert process.read_stdout() == earlier_output


@pytest.mark.parametrize("storage", ["scalar", "element", "appended", "singleton", "validate"])
def test_parser_that_changes_a_static_variable_is_refused(cluster, program, storage):
    process = cluster.run_process(program, *RUN, 4, "--storage", write_file(cluster, "storage", storage))
    assert_refusal(process, 2, "has changed in a parser of the arguments or in `validate`")


def test_parser_that_writes_inside_a_static_initializer_is_refused(cluster):
    path = write_file(cluster, "storage", "initializer")
    process = cluster.run_process(PROGRAM, *RUN, 4, "--storage", path)
    assert_refusal(process, 2, "global_weight` has changed in a parser")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it decodes only x86-64")
@pytest.mark.parametrize(("storage", "variable"), [("argument", "first_weight"), ("map_argument", "weights")])
def test_parser_that_initializes_a_static_variable_from_an_argument_is_refused(cluster, storage, variable):
    process = cluster.run_process(PROGRAM, *RUN, 4, "--storage", write_file(cluster, "storage", storage))
    assert_refusal(process, 2, f"{variable}` has changed in a parser")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it decodes only x86-64")
def test_instance_whose_parser_initializes_a_static_variable_from_an_argument_is_refused(cluster):
    write_file(cluster, "storage", "argument")
    instances = write_file(cluster, "instances", "4 --storage storage\n" * 2)
    process = cluster.run_process(PROGRAM, *RUN, "--instances", instances)
    assert_refusal(process, 2, "first_weight` has changed in a parser")


def test_parser_and_tasks_may_share_constants_that_no_argument_selects(cluster):
    path = write_file(cluster, "storage", "constants")
    assert_output(cluster.run_process(PROGRAM, *RUN, 4, "--storage", path, "--library", "constants"), "16\n")


@pytest.mark.parametrize("has_worker_processes", [False, True])
@pytest.mark.parametrize("library", ["drawing", "reseeding"])
def test_search_draws_from_the_seed_of_a_parser(cluster, monkeypatch, program, library, has_worker_processes):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", str(int(has_worker_processes)))
    arguments = [4, "--storage", write_file(cluster, "storage", "seed"), "--library", library]
    assert_output(cluster.run_process(program, "sequential", *arguments), f"{16 * SEEDED_WEIGHT}\n")
    for _ in range(2):  # The second command finds the result.
        process = cluster.run_process(program, *RUN, "--job-dir", "job", *arguments)
        assert_output(process, f"{16 * SEEDED_WEIGHT}\n")


def test_joiner_draws_from_the_seed_of_the_founder(cluster):
    arguments = [4, "--storage", write_file(cluster, "storage", "seed"), "--library", "drawing"]
    cluster.start_node(*arguments, worker_count=0).wait_for_event("joined")
    cluster.start_node(*arguments, worker_count=0).wait_for_event("joined")
    cluster.start_node()
    assert cluster.wait_for_result()["result"] == 16 * SEEDED_WEIGHT


def test_instances_that_draw_from_the_seed_of_a_parser_are_refused(cluster):
    write_file(cluster, "storage", "seed")
    instances = write_file(cluster, "instances", "4 --storage storage --library drawing\n" * 2)
    assert_refusal(cluster.run_process(PROGRAM, *RUN, "--instances", instances), 2, "calls `rand`")


def test_validate_and_make_root_may_both_call_rand(cluster):
    assert_output(cluster.run_process("root-helper-search", *RUN, "--random-root", "--random-input"), "16\n")


@pytest.mark.parametrize("has_worker_processes", [False, True])
@pytest.mark.parametrize(
    ("form", "arguments", "weight"),
    [("root_tables", ["static"], 1), ("root_tables", ["thread_local"], 1), ("root_rounds", [], 6)],
)
def test_variable_that_make_root_sets_reaches_all_workers(
    cluster, monkeypatch, form, arguments, weight, has_worker_processes
):
    monkeypatch.setenv("MAIN_FORM", form)
    if has_worker_processes:
        monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")
    process = cluster.run_process(PROGRAM, "run", "--nodes", 3, "--workers", 2, 11, *arguments)
    assert_output(process, f"{weight * 2**11}\n")


def test_make_root_that_sets_a_thread_local_and_a_shared_variable_is_refused(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "root_tables")
    process = cluster.run_process(PROGRAM, *RUN, 4, "both")
    assert_refusal(process, 2, "thread_weight`")
    assert "appended_weights`" in process.read_stderr()


def test_make_root_may_use_a_constant_table_and_thread_local_scratch(cluster):
    assert_output(cluster.run_process("root-helper-search", *RUN, "--table", "--scratch"), "16\n")


def test_worker_processes_do_not_share_the_scratch_file_of_a_solver_in_make_root(cluster, monkeypatch):
    monkeypatch.setenv("NOT_THREAD_SAFE", "1")
    assert_output(cluster.run_process("root-helper-search", "run", "--workers", 2, "--solver"), "16\n")


@pytest.mark.parametrize("command", [["sequential"], ["check"], ["node", "--job-dir", "job"]])
def test_every_command_names_the_variable_of_a_parser(cluster, command):
    process = cluster.run_process(PROGRAM, *command, 4, "--storage", write_file(cluster, "storage", "scalar"))
    assert_refusal(process, 2, "global_weight` has changed")


def test_parser_of_an_instance_is_checked(cluster):
    write_file(cluster, "storage", "scalar")
    instances = write_file(cluster, "instances", "3\n4 --storage storage\n")
    process = cluster.run_process(PROGRAM, *RUN, "--instances", instances)
    assert_refusal(process, 2, "global_weight` has changed")


@pytest.mark.parametrize("option", [["--global", 1], ["--global-flag"]])
def test_static_target_of_an_argument_is_refused(cluster, program, option):
    assert_refusal(cluster.run_process(program, *RUN, 4, *option), 2, f"{option[0]}: the target")


@pytest.mark.parametrize("storage", ["field", "thread", "exception"])
def test_parser_may_use_static_constants_streams_and_mapped_files(cluster, program, storage):
    path = write_file(cluster, "storage", f"{storage}\n")
    assert_output(cluster.run_process(program, *RUN, 4, "--file", path, "--storage", path), "16\n")


def test_parser_that_changes_the_rounding_mode_is_refused(cluster):
    process = cluster.run_process(PROGRAM, *RUN, 4, "--storage", write_file(cluster, "storage", "rounding"))
    assert_refusal(process, 2, "rounding mode")


@pytest.mark.parametrize("has_worker_processes", [False, True])
def test_tasks_have_the_rounding_mode_of_make_search(cluster, monkeypatch, has_worker_processes):
    if has_worker_processes:
        monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")
    command = [PROGRAM, "run", "--workers", 3, 20]
    assert_output(cluster.run_process(*command), "0\n")
    assert_output(cluster.run_process(*command, "--library", "rounding"), f"{2**20}\n")


def test_main_with_fixed_arguments_runs_each_job_once(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "sweep")
    for count in (1, 2):  # The second sweep finds both results.
        assert_output(cluster.run_process(PROGRAM), "16\nbetween the jobs\n32\n")
        assert (cluster.directory / "preparations").read_text() == "+" * count


def test_main_that_starts_a_launcher_in_a_node_is_refused(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "naive_sweep")
    assert_refusal(cluster.run_process(PROGRAM), 2, "`main` runs again in each node", "between the jobs\n")


def test_main_of_a_node_sees_the_arguments_of_the_launcher(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "last_argument")
    assert_output(cluster.run_process(PROGRAM, *RUN, 4), "64\n")


def test_main_that_reads_standard_input_is_refused(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "standard_input")
    assert_refusal(cluster.run_process(PROGRAM, *RUN, 4), 2, "has read from standard input")


@pytest.mark.parametrize(
    ("form", "cause"),
    [
        ("global_sweep", "global_weight` has changed"),
        ("rounding_sweep", "the rounding mode has changed"),
    ],
)
def test_later_job_is_refused_if_main_has_changed_its_state(cluster, monkeypatch, form, cause):
    monkeypatch.setenv("MAIN_FORM", form)
    assert_refusal(cluster.run_process(PROGRAM), 2, cause, "16\nbetween the jobs\n")


def test_later_job_draws_from_the_seed_of_main(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "seed_sweep")
    assert_output(cluster.run_process(PROGRAM), f"16\nbetween the jobs\n{32 * (SEEDED_WEIGHT + 1)}\n")


@pytest.mark.parametrize("has_worker_processes", [False, True])
def test_nodes_get_the_option_that_main_takes_for_itself(cluster, monkeypatch, has_worker_processes):
    if has_worker_processes:
        monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")
    monkeypatch.setenv("MAIN_FORM", "own_option")
    assert_output(cluster.run_process(PROGRAM, *RUN, 4, "--own", 3), "48\n")


@pytest.mark.parametrize(
    ("command", "exit_code", "cause"),
    [(RUN, 2, "another problem type"), (["node", "--job-dir", "job"], 1, "different program")],
)
def test_second_problem_type_does_not_get_the_first_result(cluster, monkeypatch, command, exit_code, cause):
    monkeypatch.setenv("MAIN_FORM", "two_types")
    arguments = [4, "--weight-path", write_file(cluster, "weight", "1")]
    assert_output(cluster.run_process(PROGRAM, "sequential", *arguments), "16\n81\n")
    assert_refusal(cluster.run_process(PROGRAM, *command, *arguments), exit_code, cause, "16\n")


@pytest.mark.parametrize("subcommand", ["run", "node"])
def test_finished_job_answers_only_for_its_derived_data(cluster, subcommand):
    command = [PROGRAM, subcommand, "--workers", 1, "--job-dir", "job", 4, "--weight-path", "weight"]
    write_file(cluster, "weight", "2")
    first = cluster.run_process(*command)
    assert_output(first, "32\n")
    assert STORED_NOTICE not in first.read_stderr()
    write_file(cluster, "weight", "3")
    assert_refusal(cluster.run_process(*command), 1, "other derived data")
    write_file(cluster, "weight", "2")
    repeated = cluster.run_process(*command)
    assert_output(repeated, "32\n")
    assert STORED_NOTICE in repeated.read_stderr()


@pytest.mark.parametrize("weight", [1, 2])
def test_accepted_build_resumes_only_with_equal_or_accepted_derived_data(cluster, weight):
    path = write_file(cluster, "weight", "1")
    founder = cluster.start_node(4, "--weight-path", path, worker_count=0)
    founder.wait_for_event("joined")
    founder.send_signal(signal.SIGINT)
    founder.assert_exit_code(75)
    cluster.program = shutil.copy(BIN_DIRECTORY / PROGRAM, str(cluster.directory / "rebuilt"))
    with open(cluster.program, "ab") as program:
        program.write(b"another build")
    cluster.run_tool("restart", "--accept-build").assert_exit_code(0)
    path.write_text(str(weight))
    if weight != 1:
        assert_refusal(cluster.start_node(), 1, "this build derives other data")
        cluster.run_tool("restart", "--accept-derived-data").assert_exit_code(0)
    cluster.start_node().assert_exit_code(0)
    assert cluster.read_result()["result"] == 16 * weight


@pytest.mark.sanitizer
@pytest.mark.parametrize("library", ["restoring", "resetting"])
@pytest.mark.parametrize("stop", ["time limit", "Ctrl-C", "notice"])
def test_solver_that_catches_signals_neither_ends_early_nor_prevents_a_suspension(cluster, library, stop):
    command = [PROGRAM, "run", "--workers", 1, "--job-dir", "job", "--leave-timeout-ms", 2000, 1]
    command += ["--library", library]
    launcher = cluster.start_process(*command, *(["--time-limit-s", 2] if stop == "time limit" else []))
    if stop != "time limit":
        wait_until((cluster.directory / "solving").exists, "the start of the solver")
        os.killpg(launcher.pid, signal.SIGINT if stop == "Ctrl-C" else signal.SIGTERM)
    launcher.assert_exit_code(75)
    assert "was ended by signal" not in launcher.read_stderr()
    (cluster.directory / "finish").touch()
    assert_output(cluster.run_process(*command), "2\n")


def test_solver_gets_the_signal_that_it_raises(cluster):
    assert_output(cluster.run_process(PROGRAM, "run", "--workers", 1, 2, "--library", "raising"), "4\n")


def test_declared_thread_local_variable_is_refused(cluster, monkeypatch):
    monkeypatch.setenv("MAIN_FORM", "thread_local")
    assert_refusal(cluster.run_process(PROGRAM, *RUN), 2, "lists a thread_local variable")


@pytest.mark.parametrize("command", [["sequential"], RUN])
@pytest.mark.parametrize("form", ["lazy_table", "declared_lazy_table"])
@pytest.mark.parametrize("lines", ["2\n3\n5\n", "2\n" * 50 + "3\n" + "2\n" * 50], ids=["all", "one"])
def test_instances_do_not_share_a_table_that_a_task_builds(
    cluster, monkeypatch, program, command, form, lines
):
    monkeypatch.setenv("MAIN_FORM", form)
    instances = write_file(cluster, "instances", lines)
    refused = cluster.run_process(program, *command, "--instances", instances)
    assert refused.get_exit_code() in (1, 2)
    for cause in ["::table`", "has changed in a task"] if program == PROGRAM else ["is stripped"]:
        assert cause in refused.read_stderr()


def run_instances(cluster, program, command, lines):
    path = write_file(cluster, "lines", lines)
    process = cluster.run_process(program, *command, "--json", "--instances", path)
    process.assert_exit_code(0)
    return [line["result"] for line in json.loads(process.read_stdout())["result"]["instances"]]


@pytest.mark.parametrize("has_worker_processes", [False, True])
@pytest.mark.parametrize("command", [["sequential"], RUN])
def test_each_instance_has_its_own_thread_local_variables(
    cluster, monkeypatch, command, has_worker_processes
):
    monkeypatch.setenv("MAIN_FORM", "thread_table")
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", str(int(has_worker_processes)))
    weights = list(range(1, 200))
    assert run_instances(cluster, PROGRAM, command, "".join(f"{weight}\n" for weight in weights)) == weights


@pytest.mark.parametrize("command", [["sequential"], RUN])
@pytest.mark.parametrize(
    "lines", ["--scratch\n" * 3, "--table\n" * 3, "--scratch\n--table --scratch\n--table\n"]
)
def test_instances_may_use_scratch_memory_and_constant_tables(cluster, command, lines):
    assert run_instances(cluster, "root-helper-search", command, lines) == [16] * 3


@pytest.mark.parametrize("command", [["sequential"], RUN])
def test_instances_may_declare_that_their_tables_are_constant(cluster, monkeypatch, program, command):
    monkeypatch.setenv("MAIN_FORM", "constant_lazy_table")
    assert run_instances(cluster, program, command, "2\n3\n5\n") == [2, 3, 5]


@pytest.mark.parametrize("library", ["reading", "mapping"])
def test_node_with_another_file_of_any_instance_is_refused(cluster, library):
    for index in range(5):
        write_file(cluster, f"weight-{index}", "1")
    lines = "".join(f"2 --library {library} --weight-path weight-{index}\n" for index in range(5))
    founder = cluster.start_node("--instances", write_file(cluster, "instances", lines), worker_count=0)
    founder.wait_for_event("joined")
    write_file(cluster, "weight-2", "7")
    joiner = cluster.start_node()
    joiner.assert_exit_code(1)
    assert "computes differently" in joiner.read_stderr()
    write_file(cluster, "weight-2", "1")
    cluster.start_node()
    assert [line["result"] for line in cluster.wait_for_result()["result"]["instances"]] == [4] * 5
