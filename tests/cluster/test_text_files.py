"""Each text file that a user saves is read like a clean one, or its refusal names the cause."""

import gzip
import json

import pytest

GRAPH = "p edge 3 3\ne 1 2\ne 1 3\ne 2 3\n"
TOKEN = "0123456789abcdef" * 2
TEXTS = {
    "--initial-solution": "[1,\n 2]\n",
    "--schedule": "seed 7  # A comment\n1h join 1\n",
    "--token-file": f"{TOKEN}\n",
    "--instances": "# A comment\n{graph_path}\n",
}


def run_with_file(cluster, option, encode_text):
    graph_path = cluster.directory / "graph.clq"
    graph_path.write_text(GRAPH)
    path = cluster.directory / "input"
    path.write_bytes(encode_text(TEXTS[option].format(graph_path=graph_path)))
    cluster.program = "lifeline-clique"
    problem = [] if option == "--instances" else [graph_path]
    return cluster.start_launcher("--workers", 1, option, path, *problem)


@pytest.mark.parametrize("option", TEXTS)
@pytest.mark.parametrize("line_end", ["\r", "\r\n"])
def test_byte_order_mark_and_line_ends_change_nothing(cluster, option, line_end):
    process = run_with_file(cluster, option, lambda text: text.replace("\n", line_end).encode("utf-8-sig"))
    process.assert_exit_code(0)
    assert '"optimum": 3' in json.dumps(cluster.read_result())
    if option == "--token-file":
        assert (cluster.job_directory / "token").read_bytes() == f"{TOKEN}\n".encode()


@pytest.mark.parametrize("option", TEXTS)
@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-be", "utf-32", "gzip"])
def test_other_encodings_are_named(cluster, option, encoding):
    def encode_text(text):
        return gzip.compress(text.encode()) if encoding == "gzip" else text.encode(encoding)

    process = run_with_file(cluster, option, encode_text)
    process.assert_exit_code(2)
    assert ("gzip" if encoding == "gzip" else "save it as UTF-8") in process.read_stderr()


@pytest.mark.parametrize(
    "solver, text, witness, rule",
    [
        ("clique", GRAPH, [3, 1], "ascending order"),
        ("knapsack", "3 50\n60 10\n100 20\n120 30\n", [2, 0], "ascending order"),
        ("ising", "2 1\n1 2 1\n", [-1, 1], "first spin"),
    ],
)
def test_witness_in_another_form_is_refused_with_the_rule(cluster, solver, text, witness, rule):
    (input_path := cluster.directory / "input").write_text(text)
    (witness_path := cluster.directory / "witness.json").write_text(json.dumps(witness))
    options = ["--initial-solution", witness_path]
    process = cluster.run_process(f"lifeline-{solver}", "sequential", *options, input_path)
    process.assert_exit_code(2)
    assert rule in process.read_stderr()
