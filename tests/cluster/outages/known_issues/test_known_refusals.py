"""A valid program, input or file system is accepted, and an error affects only what has caused it."""

import pytest
from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue
from limit_job import read_printed_result, select_limit_search


@mark_known_issue("with a list, every disconnected Ising problem is solved in rounds", True)
def test_small_disconnected_ising_instance_lists_its_ground_states(cluster):
    (cluster.directory / "sample.txt").write_text(f"4 3\n1 2 1\n2 3 1\n1 {3 if HAS_TRIGGER else 4} 1\n")
    (cluster.directory / "instances.txt").write_text("sample.txt\n")
    command = ["lifeline-ising", "run", "--workers", 1, "--json", "--window", 0]
    expected_result = read_printed_result(cluster.run_process(*command, "sample.txt"))
    (line,) = read_printed_result(cluster.run_process(*command, "--instances", "instances.txt"))["instances"]
    assert_promise(line.get("result") == expected_result, line, "rounds" in line.get("error", ""))


@mark_known_issue("the JSON reader does not invert the escape of a byte that is not UTF-8", True)
def test_result_with_a_byte_string_witness_is_an_initial_solution(cluster):
    select_limit_search(cluster, "paths")
    command = [cluster.program, "run", "--workers", 1, "--json", 3]
    command += ["--witness-byte", 200 if HAS_TRIGGER else 65]
    first = cluster.run_process(*command)
    assert read_printed_result(first)["optimum"] == 0
    second = cluster.run_process(*command, "--initial-solution", first.stdout_path)
    exit_code, stderr = second.get_exit_code(), second.read_stderr()
    assert_promise(exit_code == 0, stderr, exit_code == 2 and "the witness is not a solution" in stderr)
    assert read_printed_result(second)["witness"] == read_printed_result(first)["witness"]


@mark_known_issue("a write of a task does not show whether its value depends on the instance", True)
@pytest.mark.parametrize(("option", "variable"), [("--scratch", "::scratch`"), ("--table", "::table`")])
def test_instances_may_use_scratch_memory_and_constant_tables(cluster, option, variable):
    (cluster.directory / "instances.txt").write_text(f"{option if HAS_TRIGGER else '--random-root'}\n" * 2)
    command = ["root-helper-search", "run", "--workers", 1, "--json", "--instances", "instances.txt"]
    process = cluster.run_process(*command)
    exit_code, stderr = process.wait_for_exit(), process.read_stderr()
    is_known = exit_code == 1 and variable in stderr and "has changed in a task" in stderr
    assert_promise(exit_code == 0, stderr, is_known)
    assert [line["result"] for line in read_printed_result(process)["instances"]] == [16, 16]


@mark_known_issue("a call of `rand` does not show whether the result depends on its value", True)
def test_validate_and_make_root_may_both_call_rand(cluster):
    arguments = ["--random-root", "--random-input"] if HAS_TRIGGER else ["--random-root"]
    process = cluster.run_process("root-helper-search", "run", "--workers", 1, *arguments)
    exit_code, stderr = process.get_exit_code(), process.read_stderr()
    assert_promise(exit_code == 0, stderr, exit_code == 2 and "`make_root` calls `rand`" in stderr)
    assert process.read_stdout() == "16\n"
