"""Nodes that cannot join exit with a named error, and the job continues."""

import contextlib
import re
import shutil
import socket
import time

import pytest

from processes import BIN_DIRECTORY
from proxy import ProxyNetwork


def get_join_arguments(cluster, member, method):
    if method == "job_directory":
        return []
    seed_arguments = ["--seed", member.get_address(), "--token-file", cluster.job_directory / "token"]
    return ["--job-dir", cluster.directory / "other", *seed_arguments]


def test_joiner_needs_no_network_options_and_no_problem(cluster, search):
    cluster.listen_address = None
    (founder,) = search.start_job(1)
    joiner = cluster.start_node(*get_join_arguments(cluster, founder, "seed"))
    cluster.wait_for_progress([founder, joiner])
    search.finish_job()


@pytest.mark.parametrize("method", ["job_directory", "seed"])
@pytest.mark.parametrize("difference", ["problem", "build"])
def test_joiner_with_other_fingerprint_is_refused(cluster, search, difference, method):
    nodes = search.start_job(3)
    arguments = get_join_arguments(cluster, nodes[-1], method)
    if difference == "problem":
        joiner = cluster.start_node(*arguments, "--task-count", 5)
    else:
        other_build_path = shutil.copy(BIN_DIRECTORY / cluster.program, cluster.directory / "other-build")
        with open(other_build_path, "ab") as other_build:
            other_build.write(b"\0")
        joiner = cluster.start_node(*arguments, program=str(other_build_path))
    joiner.assert_exit_code(1, timeout_s=10)
    assert len(set(re.findall(r"\b[0-9a-f]{16,}\b", joiner.read_stderr()))) >= 2, joiner.read_stderr()
    cluster.wait_for_progress(nodes)
    search.finish_job(failed_nodes=[joiner])


def test_unreachable_joiner_exits_with_an_error_that_names_its_address(cluster, search):
    nodes = search.start_job(3)
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.5", 0))
        port = closed_socket.getsockname()[1]
        joiner = cluster.start_node(
            "--listen", f"127.0.0.6:{port}", "--advertise", "127.0.0.5", "--join-timeout-s", 3
        )
        joiner.assert_exit_code(1, timeout_s=10)
    assert f"127.0.0.5:{port}" in joiner.read_stderr()
    cluster.wait_for_progress(nodes)
    search.finish_job(failed_nodes=[joiner])
    assert cluster.list_evicted_nodes() == []


def test_joiner_does_not_wait_for_a_member_that_is_silent_after_its_reply(cluster, search):
    nodes = search.start_job(3)
    with contextlib.closing(ProxyNetwork(cluster)) as network:
        network.ignores_next_connection = True  # It is the first member's probe of the advertised address.
        joiner = network.start_node()
        busy_time_ns = joiner.wait_for_event("all_workers_busy")["unix_time_ns"]
        assert not network.ignores_next_connection
        assert busy_time_ns - joiner.wait_for_event("started")["unix_time_ns"] < 2e9
        cluster.wait_for_progress([*nodes, joiner])
        search.finish_job()


def test_joiner_survives_an_inbound_outage_that_fails_several_concurrent_probes(cluster, search):
    nodes = search.start_job(5)
    with contextlib.closing(ProxyNetwork(cluster)) as network:
        network.ignores_all_connections = True
        joiner = network.start_node()
        joiner.wait_for_event("listening")
        time.sleep(4)
        network.ignores_all_connections = False
        joiner.wait_for_event("joined")
        cluster.wait_for_progress([*nodes, joiner])
        search.finish_job()


def test_node_that_sees_no_lock_joins_after_a_refresh_of_the_contacts(cluster, search):
    """A new nonce file stands for a file system whose locks are local to each machine."""
    nodes = search.start_job(1)
    (nonce_path,) = cluster.job_directory.glob("run-1/nonce-*")
    nonce_path.unlink()
    nonce_path.touch()
    cluster.wait_for_progress([*nodes, cluster.start_node()])
    search.finish_job()


def test_node_that_starts_after_the_end_exits_at_once(cluster, search):
    search.start_job(3)
    document = search.finish_job()
    for arguments in ([], search.get_arguments()):
        late_node = cluster.start_node(*arguments)
        late_node.assert_exit_code(0, timeout_s=2)
        assert not late_node.read_events("first_task")
    assert cluster.read_result() == document


def test_nodes_that_start_while_the_job_ends_all_exit(cluster, search):
    search.start_job(3)
    search.wait_for_final_task()
    cluster.start_nodes(10)
    search.release_final_task()
    cluster.start_nodes(10)
    cluster.assert_finished(search.get_result())


def test_node_that_finds_no_member_exits_after_the_join_timeout(cluster):
    token_path = cluster.directory / "token"
    token_path.touch(mode=0o600)
    token_path.write_text("0123456789abcdef" * 4)
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        seed = f"127.0.0.1:{closed_socket.getsockname()[1]}"
        start_time = time.monotonic()
        node = cluster.start_node("--seed", seed, "--token-file", token_path, "--join-timeout-s", 1)
        node.assert_exit_code(1, timeout_s=10)
    assert time.monotonic() - start_time >= 1
    assert seed in node.read_stderr()
