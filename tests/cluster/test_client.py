"""`lifeline client`."""

import json
import signal
import subprocess

import pytest

from object_job import ObjectJob


@pytest.fixture(name="job")
def create_job(cluster):
    job = ObjectJob(cluster)
    job.start_nodes(3)
    yield job
    cluster.kill_processes()


def remove_ids(replies):
    return [{key: value for key, value in reply.items() if key != "id"} for reply in replies]


@pytest.mark.sanitizer
@pytest.mark.parametrize("home", [None, 2])
def test_pipelined_operations_apply_in_order(job, home):
    exchanges = [
        ({"op": "read"}, {"ok": False, "error": "not_found"}),
        ({"op": "fetch_add", "value": 1}, {"ok": False, "error": "not_found"}),
        ({"op": "create", "value": 0, "home": home}, {"ok": True}),
        ({"op": "fetch_add", "value": 5}, {"ok": True, "value": 0}),
        ({"op": "create", "value": 9, "home": 3}, {"ok": False, "error": "already_exists"}),
        ({"op": "compare_exchange", "expected": 4, "value": 7}, {"ok": True, "value": 5, "exchanged": False}),
        ({"op": "compare_exchange", "expected": 5, "value": 7}, {"ok": True, "value": 5, "exchanged": True}),
        ({"op": "update_min", "value": -3}, {"ok": True, "value": 7}),
        ({"op": "update_max", "value": -4}, {"ok": True, "value": -3}),
        ({"op": "write", "value": 2**63 - 1}, {"ok": True}),
        ({"op": "fetch_add", "value": 1}, {"ok": True, "value": 2**63 - 1}),
        ({"op": "read"}, {"ok": True, "value": -(2**63)}),
    ]
    replies = job.run_client({**request, "name": "x"} for request, _ in exchanges)
    assert remove_ids(replies) == [reply for _, reply in exchanges]
    # Another client does not know the home, and its first operations overtake nothing.
    replies = job.run_client({"op": "fetch_add", "name": "x", "value": 1} for _ in range(30_000))
    assert [reply["value"] + 2**63 for reply in replies] == list(range(30_000))


def test_status_counts_the_objects_of_each_home(job):
    job.run_client({"op": "create", "name": f"a{index}", "value": 0, "home": 2} for index in range(1000))
    job.run_client({"op": "create", "name": f"b{index}", "value": 0} for index in range(3000))
    status = job.cluster.wait_for_status(
        lambda status: sum(node["object_count"] for node in status["nodes"]) == 4001
        and all(node["object_count"] > (1500 if node["id"] == 2 else 500) for node in status["nodes"]),
        "a share of the objects on each node",
    )
    assert status["incumbent"]["value"] == 7


def test_objects_of_the_search_can_be_read_only(job):
    job.cluster.wait_for_status(lambda status: "incumbent" in status, "the incumbent")
    requests = [{"op": "read", "name": "incumbent"}, {"op": "write", "name": "incumbent", "value": 1}]
    record = {"ok": True, "value": 7, "witness": [1, 2]}
    assert remove_ids(job.run_client(requests)) == [record, {"ok": False, "error": "type_mismatch"}]
    assert remove_ids(job.run_client(requests, "--monitor")) == [record, {"ok": False, "error": "read_only"}]


def test_bad_requests_name_their_cause(job):
    causes = {
        "{": "parse error",
        "[1]": "JSON object",
        '{"op": "read"}': "`name`",
        '{"op": "pop", "name": "x"}': "`op` must be one of",
        '{"op": "write", "name": "x", "value": 1.5}': "`value`",
        '{"op": "write", "name": "x", "value": 9223372036854775808}': "`value`",
        '{"op": "compare_exchange", "name": "x", "value": 1}': "`expected`",
        '{"op": "create", "name": "x", "value": 1, "home": 0}': "`home`",
        "x" * (3 << 20): "longer than 1 MiB",
    }
    replies = job.run_client([*causes, "", " \r", '{"id": "7", "op": "create", "name": "x", "value": 1}\r'])
    assert replies.pop() == {"id": "7", "ok": True}
    for cause, reply in zip(causes.values(), replies, strict=True):
        assert reply["error"] == "bad_request" and cause in reply["message"]
    (reply,) = job.run_client([{"op": "create", "name": "y", "value": 0, "home": 99}])
    assert reply["error"] == "unknown_node"


def test_idle_client_outlives_every_node_that_it_knew(job):
    cluster = job.cluster
    nodes = list(cluster.nodes)
    seed_options = ["--seed", nodes[0].get_address(), "--token-file", cluster.job_directory / "token"]
    command = job.get_client_command(*seed_options)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:

        def call(request):
            print(json.dumps({"id": 1, "name": "x", **request}), file=client.stdin, flush=True)
            return json.loads(client.stdout.readline())

        assert call({"op": "create", "value": 41, "home": 1})["ok"]
        for _ in range(2):
            old_nodes, nodes = nodes, job.start_nodes(3)
            cluster.remove_nodes(old_nodes)
        assert call({"op": "fetch_add", "value": 1})["value"] == 41
    assert client.returncode == 0


def test_end_of_the_job_is_an_error(job):
    job.finish_job()
    (reply,) = job.run_client([{"op": "read", "name": "x"}], expected_exit_code=1)
    assert reply["error"] == "job_ended"


def test_client_follows_the_restart_of_a_cancelled_job(job):
    cluster = job.cluster
    command = job.get_client_command("--job-dir", cluster.job_directory)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:

        def read_error():
            print(json.dumps({"op": "read", "name": "x"}), file=client.stdin, flush=True)
            return json.loads(client.stdout.readline())["error"]

        assert read_error() == "not_found"
        cluster.run_tool("cancel").assert_exit_code(0)
        for node in cluster.nodes:
            node.wait_for_exit()
        assert read_error() == "job_ended"
        cluster.run_tool("restart").assert_exit_code(0)
        job.start_nodes(1)
        assert read_error() == "not_found"


def test_restart_never_takes_back_an_acknowledged_write(job):
    cluster = job.cluster
    job.run_client([{"op": "create", "name": "x", "value": 1, "home": 2}])
    cluster.run_tool("snapshot").assert_exit_code(0)
    job.run_client([{"op": "write", "name": "x", "value": 2}])
    cluster.signal_nodes(cluster.nodes, signal.SIGKILL)
    (reply,) = job.run_client([{"op": "read", "name": "x"}], "--timeout-s", 0.3, expected_exit_code=1)
    assert reply["error"] == "unreachable"
    job.start_nodes(2)
    assert job.run_client([{"op": "read", "name": "x"}])[0]["value"] == 2


def test_wrong_token_fails_before_the_timeout(job):
    token_path = job.cluster.directory / "other-token"
    token_path.write_text("0" * 64)
    options = ["--seed", job.cluster.nodes[0].get_address(), "--token-file", token_path, "--timeout-s", 600]
    (reply,) = job.run_client([{"op": "read", "name": "x"}], *options, expected_exit_code=1)
    assert "token differs" in reply["message"]
