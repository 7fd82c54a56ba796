"""A branch-and-bound with `get_key` and `get_cost` on real processes, against dynamic programming."""

import functools
import json
import math

import pytest


def get_distance(origin, target):
    """The same as in examples/shortest_tour.hpp."""
    return 1 + (origin + 7) * (target + 7) * (origin + target + 13) * 31 % 997


@functools.cache
def compute_remaining_length(city, free_cities):
    lengths = (
        get_distance(city, other) + compute_remaining_length(other, free_cities - {other})
        for other in free_cities
    )
    return min(lengths, default=get_distance(city, 0))


def assert_optimal(document, city_count):
    tour = document["result"]["witness"]
    assert sorted(tour) == list(range(city_count))
    length = sum(map(get_distance, tour, tour[1:] + tour[:1]))
    assert document["result"]["optimum"] == length
    assert length == compute_remaining_length(0, frozenset(range(1, city_count)))
    assert document["statistics"]["task_count"] < math.factorial(city_count - 1) / 10


@pytest.mark.parametrize("command", [["sequential"], ["run", "--nodes", 3, "--workers", 2]])
def test_example_finds_the_optimum(cluster, command):
    process = cluster.run_process("shortest_tour", *command, 13, "--json")
    process.assert_exit_code(0)
    assert_optimal(json.loads(process.read_stdout()), 13)


@pytest.mark.parametrize("option", ["--window=0", "--deterministic"])
def test_option_that_dominance_rules_out_is_refused(cluster, option):
    process = cluster.run_process("shortest_tour", "run", 8, option)
    process.assert_exit_code(2)
    assert f"{option.partition('=')[0]} cannot be used in a search with `get_cost`" in process.read_stderr()


@pytest.mark.parametrize("options", [[], ["--moves"]], ids=["children", "moves"])
def test_optimum_survives_crashes(cluster, options):
    cluster.program = "lifeline-dominance-search"
    nodes = cluster.start_busy_nodes(5, 12, "--sleep-us", 4000, *options)
    for _ in range(2):
        cluster.wait_for_progress(nodes)
        cluster.kill_nodes([nodes.pop(0)])
    cluster.start_nodes(2, worker_count=48)
    document = cluster.wait_for_result()
    assert_optimal(cluster.assert_finished(document["result"]), 12)
