"""Lists, gaps, objective limits and initial solutions of a branch-and-bound, on real processes."""

import json

import pytest

from outages.known_issues.limit_job import read_printed_result, select_limit_search
from solver_instances import make_hamming_graph, make_partition_spin_glass, make_planted_knapsack
from test_solvers import run_job, run_with_faults


@pytest.fixture(
    name="instance",
    params=[
        (make_hamming_graph, 6, 3, 8),
        (make_planted_knapsack, 18, 1),
        (make_partition_spin_glass, 22, 1),
    ],
    ids=["clique", "knapsack", "ising"],
)
def make_instance(request):
    return request.param[0](*request.param[1:])


def run_sequential(cluster, program, *arguments):
    process = cluster.run_process(program, "sequential", "--json", *arguments)
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())


def test_gap_and_objective_limit(cluster, instance):
    def solve_instance(*options):
        return run_job(cluster, instance.program, instance.write_file(cluster.directory), *options)["result"]

    sign = -1 if instance.program == "lifeline-ising" else 1
    result = solve_instance("--gap", 0.3)
    assert sign * result["value"] <= sign * instance.optimum <= sign * result["proven_bound"]
    assert instance.evaluate_witness(result["witness"]) == result["value"]
    assert result["gap"] <= 0.3 and ("optimum" in result) == (result["gap"] == 0)
    instance.assert_optimal(solve_instance("--absolute-gap", 0))
    instance.assert_optimal(solve_instance(f"--objective-limit={instance.optimum}"))
    result = solve_instance(f"--objective-limit={instance.optimum + sign}")
    assert result == {"optimum": None, "witness": None, "is_found": False}


def test_best_solutions_are_the_first_of_a_window(cluster, instance):
    path = instance.write_file(cluster.directory)
    solutions = run_job(cluster, instance.program, path, "--best", 7)["result"]["solutions"]
    window = abs(solutions[-1]["value"] - instance.optimum)
    expected = run_sequential(cluster, instance.program, path, "--window", window)["result"]["solutions"]
    assert len(solutions) == 7 and solutions == expected[:7]


@pytest.mark.sanitizer
def test_initial_solution_is_evaluated_before_the_job_is_recorded(cluster, instance):
    path, witness_path = instance.write_file(cluster.directory), cluster.directory / "witness.json"
    document = run_sequential(cluster, instance.program, path)
    witness = document["result"]["witness"]
    options = [path, "--initial-solution", witness_path]
    job_options = [*options, "--job-dir", cluster.job_directory]
    for invalid_witness in [witness + witness[-1:], witness[:-1] + [99], list(range(1, 18)), "text"]:
        witness_path.write_text(json.dumps(invalid_witness))
        for command in [["sequential", *options], ["run", *job_options], ["node", *job_options]]:
            process = cluster.run_process(instance.program, *command)
            process.assert_exit_code(2)
            assert "--initial-solution: " in process.read_stderr()
    witness_path.write_text(json.dumps(document, indent=2))
    instance.assert_optimal(run_job(cluster, instance.program, *job_options)["result"])


@pytest.mark.parametrize(
    "options, expected_text",
    [
        (["--max-solutions", 5], "needs --window"),
        (["--max-solutions", 1000, "--best", 5], "needs --window"),
        (["--best", 5, "--gap", 0.1], "cannot be combined"),
        (["--gap", 5], "from 0 to 1"),
        (["--absolute-gap=-1"], "must not be negative"),
        (["--initial-solution", "/dev/null"], "evaluate_witness"),
    ],
)
def test_invalid_options_are_refused(cluster, options, expected_text):
    process = cluster.run_process("golomb_ruler", "run", 5, *options)
    process.assert_exit_code(2)
    assert expected_text in process.read_stderr()


def test_best_solutions_under_churn_and_crashes(cluster):
    instance = make_partition_spin_glass(30, seed=1)
    path = instance.write_file(cluster.directory)
    solutions = run_with_faults(cluster, instance.program, path, "--best", 20)["result"]["solutions"]
    window = solutions[-1]["value"] - instance.optimum
    expected = run_job(cluster, instance.program, path, "--window", window)["result"]["solutions"]
    assert len(solutions) == 20 and solutions == expected[:20]


def test_result_with_a_byte_string_witness_is_an_initial_solution(cluster):
    select_limit_search(cluster, "paths")
    command = [cluster.program, "run", "--workers", 1, "--json", 3, "--witness-byte", 200]
    first = cluster.run_process(*command)
    assert read_printed_result(first)["optimum"] == 0
    second = cluster.run_process(*command, "--initial-solution", first.stdout_path)
    assert read_printed_result(second)["witness"] == read_printed_result(first)["witness"]


@pytest.mark.parametrize("options", [["--window", 0], ["--window", 2], ["--best", 5]])
@pytest.mark.parametrize("sample", ["4 3\n1 2 1\n2 3 1\n1 3 1\n", "7 4\n2 3 1\n3 4 -2\n5 6 1\n2 4 1\n"])
def test_disconnected_ising_instance_has_the_list_of_its_own_job(cluster, sample, options):
    (cluster.directory / "sample.txt").write_text(sample)
    (cluster.directory / "instances.txt").write_text("sample.txt\n")
    command = ["lifeline-ising", "run", "--workers", 1, "--json", *options]
    expected_result = read_printed_result(cluster.run_process(*command, "sample.txt"))
    (line,) = read_printed_result(cluster.run_process(*command, "--instances", "instances.txt"))["instances"]
    assert line["result"] == expected_result
