"""The solvers and the skeletons on real node processes."""

import itertools
import json
import signal

import pytest

from solver_instances import (
    list_constant_weight_words,
    make_code_graph,
    make_hamming_graph,
    make_johnson_graph,
    make_partition_spin_glass,
    make_planted_knapsack,
)

FREQUENT_CHECKPOINTS = ("--checkpoint-interval-ms", 50)


def run_job(cluster, program, *arguments):
    process = cluster.run_process(program, "run", "--nodes", 3, "--workers", 2, "--json", *arguments)
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())


def run_with_faults(cluster, program, *arguments):
    """Crash a node, add two, remove the founder and crash the coordinator, all while the job runs."""
    cluster.program = program
    nodes = cluster.start_busy_nodes(1, *FREQUENT_CHECKPOINTS, *arguments, worker_count=1)
    nodes += cluster.start_busy_nodes(3, worker_count=1)
    cluster.signal_nodes([nodes.pop()], signal.SIGKILL)
    cluster.wait_for_members(nodes)
    nodes += cluster.start_busy_nodes(2, worker_count=1)
    cluster.signal_nodes([nodes.pop(0)], signal.SIGTERM)
    cluster.wait_for_members(nodes)
    cluster.signal_nodes([cluster.get_coordinator()], signal.SIGKILL)
    return cluster.assert_finished(cluster.wait_for_result()["result"])


def assert_golomb_ruler(marks, mark_count, length):
    distances = [second - first for first, second in itertools.combinations(marks, 2)]
    assert (len(marks), marks[0], marks[-1]) == (mark_count, 0, length)
    assert len(set(distances)) == len(distances) and min(distances) > 0


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    "make_instance, parameters",
    [
        (make_hamming_graph, (8, 2, 128)),
        (make_hamming_graph, (8, 4, 16)),
        (make_johnson_graph, (8, 4, 4, 14)),
        (make_johnson_graph, (16, 2, 4, 8)),
        (make_planted_knapsack, (30, 1)),
        (make_partition_spin_glass, (16, 1)),
    ],
)
def test_known_optimum(cluster, make_instance, parameters):
    instance = make_instance(*parameters)
    document = run_job(cluster, instance.program, instance.write_file(cluster.directory))
    instance.assert_optimal(document["result"])


@pytest.mark.parametrize(
    "make_instance, size", [(make_planted_knapsack, 48), (make_partition_spin_glass, 30)]
)
def test_optimum_under_churn_and_crashes(cluster, make_instance, size):
    instance = make_instance(size, seed=1)
    document = run_with_faults(cluster, instance.program, instance.write_file(cluster.directory))
    instance.assert_optimal(document["result"])


def test_connected_components_under_churn_and_crashes(cluster):
    parts = [make_partition_spin_glass(28, seed) for seed in (1, 2)]
    lines = []
    for index, part in enumerate(parts):
        rows = [line.split() for line in part.write_file(cluster.directory).read_text().splitlines()[1:]]
        lines += [f"{int(i) + 28 * index} {int(j) + 28 * index} {coupling}\n" for i, j, coupling in rows]
    path = cluster.directory / "components.txt"
    path.write_text(f"{2 * 28} {len(lines)}\n" + "".join(lines))
    result = run_with_faults(cluster, "lifeline-ising", path)["result"]
    assert result["optimum"] == sum(part.optimum for part in parts)
    for index, part in enumerate(parts):
        assert part.evaluate_witness(result["witness"][28 * index:][:28]) == part.optimum


@pytest.mark.parametrize(
    "name, options, expected_sign",
    [
        ("a.txt", [], ""),
        ("a.sg", [], "-"),
        ("a.GSG", [], "-"),
        ("a.sg", ["--convention", "plus"], ""),
        ("a.txt", ["--convention", "minus"], "-"),
    ],
)
def test_ising_sign_convention(cluster, name, options, expected_sign):
    """A triangle of equal positive couplings is a ferromagnet or frustrated, depending on the sign."""
    path = cluster.directory / name
    path.write_text("# triangle\n3 3\n1 2 1\n2 3 1\n3 1 1\n")
    result = run_job(cluster, "lifeline-ising", path, *options)["result"]
    assert result["optimum"] == (-3 if expected_sign else -1)
    assert result["energy_formula"] == expected_sign + "sum(J_ij * s_i * s_j)"


def test_clique_of_an_edge_list_has_the_vertex_numbers_of_the_file(cluster):
    path = cluster.directory / "edges.csv"
    path.write_text("source,target\n0,70\n70,900\n900,0\n5,70\n")
    assert run_job(cluster, "lifeline-clique", path)["result"] == {"optimum": 3, "witness": [0, 70, 900]}


def test_edge_list_with_row_numbers_needs_its_column_names(cluster):
    path = cluster.directory / "edges.csv"
    path.write_text("Nr,Von,Nach\n0,101,102\n1,101,103\n0,102,103\n")
    process = cluster.run_process("lifeline-clique", "sequential", path)
    process.assert_exit_code(2)
    assert "--columns index,source,target" in process.read_stderr()
    document = run_job(cluster, "lifeline-clique", path, "--columns", "index,source,target")
    assert document["result"] == {"optimum": 3, "witness": [101, 102, 103]}


def test_deterministic_clique_under_churn_and_crashes(cluster):
    """A maximum clique is one of the 2,027,025 perfect matchings of 16 bits, and one of 4 further words."""
    words = list_constant_weight_words(16, 2) + [(0b111100 + index) << 16 for index in range(4)]
    instance = make_code_graph(words, 4, 9)
    path = instance.write_file(cluster.directory)
    result = run_with_faults(cluster, instance.program, path, "--deterministic")["result"]
    instance.assert_optimal(result)
    assert result["witness"] == [words.index(0b11 << bit) + 1 for bit in range(0, 16, 2)] + [121]


def test_witness_survives_the_crash_of_its_finder(cluster):
    """R11: the only worker dies after the status shows the optimum, and before its next checkpoint."""
    cluster.program = "golomb_ruler"
    observers = cluster.start_nodes(3, "--checkpoint-interval-ms", 60_000, 12, worker_count=0)
    cluster.wait_for_members(observers)
    finder = cluster.start_node(worker_count=1)
    cluster.wait_for_status(lambda status: status.get("incumbent", {}).get("value") == 85, "the optimum")
    cluster.signal_nodes([finder], signal.SIGKILL)
    assert cluster.wait_for_members(observers)["task_count"] == 0
    cluster.start_nodes(2)
    cluster.assert_finished({"optimum": 85, "witness": [0, 2, 6, 24, 29, 40, 43, 55, 68, 75, 76, 85]})


def test_enumeration_under_churn_and_crashes(cluster):
    """There is no Langford sequence of 14 pairs, so the check is the task count of a sequential run."""
    sequential = cluster.start_process("langford", "sequential", "--json", 14)
    document = run_with_faults(cluster, "langford", 14)
    sequential.assert_exit_code(0, timeout_s=120)
    assert document["result"] == {"sequence_count": 0}
    expected_task_count = json.loads(sequential.read_stdout())["statistics"]["task_count"]
    assert document["statistics"]["task_count"] == expected_task_count


@pytest.mark.sanitizer
def test_enumeration_count(cluster):
    assert run_job(cluster, "langford", 11)["result"] == {"sequence_count": 2 * 17792}


@pytest.mark.sanitizer
def test_window_lists_every_optimum(cluster):
    instance = make_johnson_graph(10, 2, 4, 5)
    path = instance.write_file(cluster.directory)
    result = run_job(cluster, instance.program, path, "--window", 0)["result"]
    assert len({tuple(solution["witness"]) for solution in result["solutions"]}) == 9 * 7 * 5 * 3
    assert {instance.evaluate_witness(solution["witness"]) for solution in result["solutions"]} == {5}
    assert not result["is_truncated"]


@pytest.mark.sanitizer
def test_minimization_without_an_initial_solution(cluster):
    result = run_job(cluster, "golomb_ruler", 10)["result"]
    assert result["optimum"] == 55
    assert_golomb_ruler(result["witness"], 10, 55)


def test_decision_stops_every_node(cluster):
    """The tree has 2^61 states and one solution, so a node that is not stopped never finishes."""
    cluster.program = "leaf_search"
    cluster.start_busy_nodes(4, *FREQUENT_CHECKPOINTS, 400_000_000, worker_count=1)
    cluster.assert_finished({"is_found": True, "witness": 400_000_000})


@pytest.mark.sanitizer
def test_decision_witness(cluster):
    result = run_job(cluster, "queens_placement", 20)["result"]
    columns = result["witness"]
    assert result["is_found"] and sorted(columns) == list(range(20))
    for sign in (1, -1):
        assert len({row + sign * column for row, column in enumerate(columns)}) == 20


def test_witness_checks_reject_wrong_results():
    for instance, witness in [
        (make_hamming_graph(2, 2, 2), [1, 2]),
        (make_planted_knapsack(8, 1), [0]),
        (make_partition_spin_glass(4, 1), [1, 1, 1, 1]),
    ]:
        with pytest.raises(AssertionError):
            instance.assert_optimal({"optimum": instance.optimum, "witness": witness})


@pytest.mark.parametrize("subcommand", ["sequential", "run"])
@pytest.mark.parametrize(
    "program, text, message",
    [
        ("lifeline-clique", "p edge 3 2\ne 1 2\ne 1 4\n", "line 3: vertex must be an integer from 1 to 3"),
        ("lifeline-knapsack", "3 10\n1 2\n", "line 2: the file ends after 1 of the 3"),
        ("lifeline-ising", "2000000 1\n", "line 1: spin_count must be an integer from 0 to 100000,"),
    ],
)
def test_bad_input_names_the_line(cluster, subcommand, program, text, message):
    path = cluster.directory / "input.txt"
    path.write_text(text)
    process = cluster.run_process(program, subcommand, path)
    process.assert_exit_code(2)
    assert f"{path}: {message}" in process.read_stderr()


def test_knapsack_packs_more_than_4194304_items(cluster):
    item_count = 4_300_000
    capacity = 4_200_000
    (cluster.directory / "items").write_text(f"{item_count} {capacity}\n" + "2 1\n1 1\n" * (item_count // 2))
    process = cluster.run_process("lifeline-knapsack", "sequential", "--json", "items", timeout_s=180)
    assert "too_large" not in process.read_stderr(), process.read_stderr()
    assert json.loads(process.read_stdout())["result"]["optimum"] == capacity + item_count // 2
