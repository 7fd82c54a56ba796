"""A program gets the arguments and the file contents that the user gave, or exits 2."""

import json

import pytest


def test_empty_option_value_does_not_take_the_next_word(cluster):
    process = cluster.run_process("lifeline-leaf-search", "sequential", "--defect=", "--json", 5)
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["result"]["leaf_count"] == 5
    process = cluster.run_process("lifeline", "status", "--job-dir=", "--json")
    process.assert_exit_code(2)
    assert "--json" not in process.read_stderr()


@pytest.mark.parametrize("graph", ["hypercube", "hashed-rings", "none"])
def test_lifeline_graph_can_be_selected(cluster, graph):
    cluster.program = "lifeline-leaf-search"
    cluster.start_launcher("--nodes", 3, "--workers", 1, "--lifeline-graph", graph, 1000).assert_exit_code(0)
    assert cluster.read_result()["result"]["leaf_count"] == 1000


def test_memory_limit_never_cuts_an_input_file(cluster):
    path = cluster.directory / "graph.txt"
    path.write_bytes((b"#" * 1023 + b"\n") * 70_000 + b"1 2\n")
    path.write_bytes(b"0 1\n0 2\n" + path.read_bytes())
    outcomes = set()
    for limit_mib in range(60, 320, 20):
        cluster.command_prefix = ["prlimit", f"--as={limit_mib << 20}"]
        process = cluster.run_process("lifeline-clique", "sequential", "--json", path)
        if process.get_exit_code() == 0:
            outcomes.add(json.loads(process.read_stdout())["result"]["optimum"])
        elif "does not fit in the memory" in process.read_stderr():
            outcomes.add("refused")
    assert outcomes == {3, "refused"}
