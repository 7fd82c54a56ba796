"""Members with --seed save their shards and their client log through a member with the job directory."""

import signal
import time

import pytest

from processes import wait_until
from state_search import StateSearch


@pytest.fixture(name="seed_address")
def get_seed_address(reserved_address):
    """Return the address of each node with the job directory."""
    return reserved_address


def start_seed_members(cluster, seed_address, node_count, *arguments):
    options = ["--seed", seed_address, "--token-file", cluster.job_directory / "token", *arguments]
    return [
        cluster.start_node(*options, "--job-dir", f"private-{len(cluster.nodes)}", worker_count=1)
        for _ in range(node_count)
    ]


def start_gated_job(cluster, gated_job, seed_address):
    """Return the only node with the directory, and then four members with --seed."""
    gated_job.faulty_path_text = ""  # A preloaded library would make another build.
    nodes = gated_job.start_job(1, "--listen", seed_address)
    nodes += start_seed_members(cluster, seed_address, 4, "--leave-timeout-ms", 3000)
    cluster.wait_for_stable_members(nodes)
    gated_job.update_job_objects()
    gated_job.update_client_registers()
    return nodes


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
def test_end_of_all_nodes_takes_back_no_reply(cluster, gated_job, seed_address, signal_number):
    nodes = start_gated_job(cluster, gated_job, seed_address)
    if signal_number == signal.SIGKILL:
        cluster.kill_nodes(nodes)
    else:
        gated_job.stop_nodes(nodes[::-1], signal_number)
        assert [node.get_exit_code() for node in nodes] == [75] * len(nodes)
    start_seed_members(cluster, seed_address, 3)
    (founder,) = gated_job.start_nodes(1, "--listen", seed_address)
    founder.wait_for_event("founded")
    gated_job.finish_job()
    assert "warning" not in founder.read_stderr()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_clients_wait_for_the_next_writer(cluster, gated_job, seed_address, start_client, signal_number):
    writer, *members = start_gated_job(cluster, gated_job, seed_address)
    options = ["--seed", members[0].get_address(), "--token-file", cluster.job_directory / "token"]
    monitor = start_client(*options, "--monitor")
    writer.send_signal(signal_number)
    wait_until(
        lambda: "no member has the job directory"
        in cluster.run_process("lifeline", "status", *options).read_stdout(),
        "the removal of the writer",
    )
    gated_job.client.send_request("fetch_add", "x/0", value=1)
    attempt_count = monitor.run_operation("read", "attempts")
    wait_until(lambda: monitor.run_operation("read", "attempts") > attempt_count, "further tasks")
    assert gated_job.client.read_reply(timeout_s=1) is None
    if signal_number == signal.SIGSTOP:
        writer.send_signal(signal.SIGCONT)
    else:
        (writer,) = gated_job.start_nodes(1)
    assert gated_job.client.read_reply().get("value") == 15
    assert cluster.wait_for_members([writer, *members])["run_count"] == 1
    cluster.kill_nodes([writer, *members])
    gated_job.expected_values["x/0"] = 16
    gated_job.start_nodes(1)
    gated_job.finish_job()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_second_writer_takes_over(cluster, gated_job, seed_address, signal_number):
    writer, *members = start_gated_job(cluster, gated_job, seed_address)
    members += gated_job.start_nodes(1)
    cluster.wait_for_stable_members([writer, *members])
    writer.send_signal(signal_number)
    for name in ("x/0", "x/5", "x/10", "x/15", "x/20", "x/25"):
        gated_job.update_register(name, "fetch_add", {"value": 1}, 16)
    cluster.kill_nodes(members)
    writer.send_signal(signal.SIGKILL)
    gated_job.start_nodes(1)
    gated_job.finish_job()


def test_members_of_a_replaced_run_answer_no_client_and_join_its_successor(
    cluster, gated_job, seed_address, start_client
):
    """The old run has a majority and all shards when it continues, and none of its members the directory."""
    writer, *members = start_gated_job(cluster, gated_job, seed_address)
    options = ["--seed", members[0].get_address(), "--token-file", cluster.job_directory / "token"]
    old_client = start_client(*options, "--timeout-s", 120)
    old_client.run_operation("write", "x/0", value=15)
    cluster.signal_nodes(members, signal.SIGSTOP)
    cluster.kill_nodes([writer])
    old_client.send_request("fetch_add", "x/0", value=1)
    (founder,) = gated_job.start_nodes(1)
    gated_job.assert_values_are_kept()
    gated_job.update_register("x/0", "write", {"value": 1000}, expected_value=1001)
    cluster.signal_nodes(members, signal.SIGCONT)
    assert old_client.read_reply().get("value") == 1000
    cluster.wait_for_members([founder, *members])
    gated_job.finish_job()


def test_members_save_and_load_a_large_table_through_a_slow_writer(cluster, seed_address):
    """A member takes only 8 MiB of shards to load at a time, so the others load most of the 60 MB."""
    state = StateSearch(cluster, 6000, 10_000)
    state.set_limits(bytes_per_second=30e6)
    options = [*state.get_arguments(), "--listen", seed_address]
    nodes = [cluster.start_node(*options, worker_count=0)]
    nodes[0].wait_for_event("founded")
    nodes += start_seed_members(cluster, seed_address, 6)
    state.wait_until_working()
    cluster.wait_for_stable_members(nodes)
    cluster.take_snapshot()
    assert {path.name for path in state.list_snapshots()[-1].iterdir()} == {"manifest", "node-1"}
    cluster.kill_nodes(nodes)
    nodes = [*start_seed_members(cluster, seed_address, 4), cluster.start_node(*options, worker_count=0)]
    assert "from snapshot" in nodes[-1].wait_for_event("restarted")["detail"]
    cluster.wait_for_members(nodes)
    state.finish_job(nodes)


@pytest.mark.parametrize("is_same_address", [True, False])
def test_job_that_has_left_its_directory_is_found_at_the_address_of_its_writer(
    cluster, search, seed_address, is_same_address
):
    """No contact in the directory remains. At another address, a new run starts from the last snapshot."""
    (node,) = search.start_job(1, "--listen", seed_address)
    for _ in range(2):
        (successor,) = start_seed_members(cluster, node.get_address(), 1, "--seed", seed_address)
        successor.wait_for_event("joined")
        wait_until(lambda: (cluster.job_directory / "run-1/has-seed-members").exists(), "the flag")
        cluster.remove_nodes([node])
        node = successor
    if not is_same_address:
        cluster.start_node().wait_for_event("founded")
        time.sleep(0.5)
        assert len(node.read_events("joined")) == 1
    cluster.start_node("--listen", seed_address)
    cluster.wait_for_members(cluster.nodes[2:])
    search.finish_job(run_count=1 if is_same_address else 2)


def test_job_restarts_after_the_loss_of_most_voters(cluster, search, seed_address):
    nodes = search.start_job(1, "--listen", seed_address)
    nodes += start_seed_members(cluster, seed_address, 4)
    cluster.wait_for_stable_members(nodes)
    cluster.kill_nodes(nodes[2:])
    cluster.wait_for_members(nodes[:2])
    search.finish_job(nodes[2:], run_count=2)


def test_new_writer_resumes_the_job_beside_a_survivor_without_a_quorum(cluster, gated_job, seed_address):
    *victims, survivor = start_gated_job(cluster, gated_job, seed_address)
    cluster.kill_nodes(victims)
    (writer,) = gated_job.start_nodes(1, "--listen", seed_address)
    writer.wait_for_event("founded")
    cluster.wait_for_members([writer, survivor])
    gated_job.finish_job()


@pytest.mark.parametrize("keeps_writer", [True, False])
def test_work_survives_the_replacement_of_all_members_during_make_search(cluster, seed_address, keeps_writer):
    cluster.program = "saturating-search"
    options = ["--default-problem", "--listen", seed_address, "--leave-timeout-ms", 2000]
    writer = cluster.start_node(*options, worker_count=0)
    writer.wait_for_event("founded")
    seed_options = ["--seed", seed_address, "--token-file", cluster.job_directory / "token"]
    member = cluster.start_node(*seed_options, "--job-dir", "a", "--leave-timeout-ms", 2000, worker_count=0)
    cluster.wait_for_stable_members([writer, member])
    (cluster.directory / "block").touch()
    joiner = cluster.start_node(*seed_options, "--job-dir", "b", worker_count=0)
    wait_until((cluster.directory / f"constructing-{joiner.pid}").exists, "the start of make_search")
    leavers = [member] if keeps_writer else [writer, member]
    cluster.signal_nodes(leavers, signal.SIGTERM)
    # The member exits 0 if its leave is decided before the writer has noticed its own signal.
    assert [node.wait_for_exit() for node in leavers] in ([[0]] if keeps_writer else [[75, 75], [75, 0]])
    (cluster.directory / "block").unlink()
    if not keeps_writer:
        writer = cluster.start_node(*options, worker_count=0)
        assert "from snapshot" in writer.wait_for_event("restarted")["detail"]
    cluster.wait_for_members([writer, joiner])
    cluster.kill_processes()


def test_joiner_returns_to_its_seeds_when_all_members_that_it_knows_crash(cluster, seed_address):
    cluster.program = "saturating-search"
    founder = cluster.start_node("--default-problem", worker_count=0)
    founder.wait_for_event("founded")
    (cluster.directory / "block").touch()
    (joiner,) = start_seed_members(cluster, founder.get_address(), 1, "--seed", seed_address)
    wait_until((cluster.directory / f"constructing-{joiner.pid}").exists, "the start of make_search")
    cluster.kill_nodes([founder])
    (cluster.directory / "block").unlink()
    cluster.start_node("--listen", seed_address, worker_count=0)
    joiner.wait_for_event("joined", timeout_s=30)
    assert cluster.wait_for_result()["result"] == 64  # Only the joiner has a worker.
    cluster.kill_processes()


def test_client_of_an_abandoned_run_moves_to_the_run_of_the_directory(cluster, search, start_client):
    """The two runs do not find each other, and the members of the first keep answering the client's pings."""
    (node,) = search.start_job(1)
    client = start_client("--job-dir", cluster.job_directory, "--timeout-s", 120)
    client.run_operation("create", "x", value=1)
    for _ in range(2):
        (successor,) = start_seed_members(cluster, node.get_address(), 1)
        successor.wait_for_event("joined")
        if node is cluster.nodes[0]:
            wait_until(lambda: (cluster.job_directory / "run-1/has-seed-members").exists(), "the flag")
            client.run_operation("read", "x")
            cluster.remove_nodes([node])
            client.send_request("fetch_add", "x", value=1)
        else:
            assert client.read_reply(timeout_s=1) is None  # The client learns the new member meanwhile.
            cluster.remove_nodes([node])
        node = successor
    cluster.start_node().wait_for_event("founded")
    assert client.read_reply().get("value") == 1
    cluster.kill_processes()
