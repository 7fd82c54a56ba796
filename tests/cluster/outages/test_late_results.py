"""A result whose write a later run overtakes does not end the job, and no tool reports it as stored."""

import signal

import pytest
from gated_job import STEP_COUNT

from processes import BIN_DIRECTORY, wait_until

PRELOAD_PREFIX = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-result-sync.so'}"]
RUN_OPTIONS = ["--recovery-timeout-s", 3, "--checkpoint-interval-ms", 50]


def start_slow_writer(cluster, *arguments, worker_count=1):
    """The library is part of the build, so all later nodes get it too."""
    cluster.command_prefix = [*PRELOAD_PREFIX, "RESULT_SYNC_DELAY_MS=3000"]
    writer = cluster.start_node(*RUN_OPTIONS, *arguments, worker_count=worker_count)
    cluster.command_prefix = PRELOAD_PREFIX
    writer.wait_for_event("joined")
    return writer


def pause_in_result_write(cluster, writer):
    wait_until(lambda: list(cluster.job_directory.glob("pending-*result.json*")), "the start of the write")
    cluster.signal_nodes([writer], signal.SIGSTOP)


def get_seed_options(cluster, node):
    return ["--seed", node.get_address(), "--token-file", cluster.job_directory / "token"]


def test_answer_has_the_update_that_a_later_run_has_acknowledged(cluster, start_client):
    cluster.program = "gated-search"
    writer = start_slow_writer(cluster, "--default-problem")
    client = start_client()

    def open_gate():
        client.send_request("write", "gate", value=STEP_COUNT - 1)
        return client.read_reply()["ok"]

    def count_steps():
        client.send_request("read", "done")
        return client.read_reply().get("value")

    wait_until(open_gate, "the register `gate`")
    wait_until(lambda: count_steps() == STEP_COUNT - 1, "all steps but the last")
    client.send_request("write", "gate", value=STEP_COUNT)
    pause_in_result_write(cluster, writer)
    successor = cluster.start_node(*RUN_OPTIONS, worker_count=0)
    successor.wait_for_event("founded")
    assert start_client().run_operation("fetch_add", "set_up_count", value=7) == 1
    writer.send_signal(signal.SIGCONT)
    for node in (writer, successor):
        node.assert_exit_code(0)
        assert "set_up_count: 8" in node.read_stdout()
    assert cluster.read_result()["result"]["set_up_count"] == 8


@pytest.mark.parametrize("has_seed_member", [False, True])
def test_cancel_by_seed_also_ends_the_run_that_has_revoked_its_result(cluster, search, has_seed_member):
    """A member with --seed stores the cancellation at once, but only in its own directory."""
    writer = start_slow_writer(cluster, *search.get_arguments())
    seeds = get_seed_options(cluster, writer)
    if has_seed_member:
        member = cluster.start_node(*seeds, "--job-dir", "private")
        cluster.wait_for_members([writer, member])
        seeds = get_seed_options(cluster, member)
    canceller = cluster.start_process("lifeline", "cancel", *seeds, "--timeout-s", 60)
    pause_in_result_write(cluster, writer)
    successor = cluster.start_node(*RUN_OPTIONS)
    successor.wait_for_event("founded")
    assert canceller.is_running()
    writer.send_signal(signal.SIGCONT)
    canceller.assert_exit_code(0)
    assert cluster.read_result()["state"] == "cancelled"
    for node in (writer, successor):
        node.assert_exit_code(1)


def test_cancel_by_seed_fails_if_the_writer_crashes(cluster, search):
    writer = start_slow_writer(cluster, *search.get_arguments())
    seeds = get_seed_options(cluster, writer)
    canceller = cluster.start_process("lifeline", "cancel", *seeds, "--timeout-s", 4)
    pause_in_result_write(cluster, writer)
    cluster.kill_nodes([writer])
    canceller.assert_exit_code(1)
    assert "lifeline cancel --job-dir" in canceller.read_stderr()


@pytest.mark.parametrize("has_writer_crashed", [False, True])
def test_cancel_by_seed_fails_without_a_member_with_the_directory(cluster, search, has_writer_crashed):
    (writer,) = search.start_job(1)
    seeds = get_seed_options(cluster, writer)
    members = [cluster.start_node(*seeds, "--job-dir", f"private-{index}") for index in range(2)]
    cluster.wait_for_stable_members([writer, *members])
    (cluster.kill_nodes if has_writer_crashed else cluster.remove_nodes)([writer])
    seeds = get_seed_options(cluster, members[0])
    canceller = cluster.run_process("lifeline", "cancel", *seeds, "--timeout-s", 12)
    canceller.assert_exit_code(1)
    assert "lifeline cancel --job-dir" in canceller.read_stderr() and not cluster.has_ended()
    for member in members:
        member.assert_exit_code(1)
    canceller = cluster.run_tool("cancel", "--timeout-s", 1)
    canceller.assert_exit_code(1)
    assert "run `lifeline restart` and then" in canceller.read_stderr()
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.run_tool("cancel").assert_exit_code(0)
    assert cluster.read_result()["state"] == "cancelled"


def test_late_cancellation_does_not_undo_the_restart_of_a_refused_run(cluster, search):
    """A refused run fences nothing, so the member of run 1 begins its write."""
    cluster.command_prefix = PRELOAD_PREFIX
    member = cluster.start_node(*search.get_arguments(), *RUN_OPTIONS)
    member.wait_for_event("joined")
    for index in range(2):  # No address of the contact file remains a member.
        successor = cluster.start_node(*get_seed_options(cluster, member), "--job-dir", f"private-{index}")
        successor.wait_for_event("joined")
        cluster.remove_nodes([member])
        member = successor
    (cluster.job_directory / "run-1/log-index").unlink()
    cluster.start_node().assert_exit_code(1)
    writer = start_slow_writer(cluster, *get_seed_options(cluster, member))
    cluster.remove_nodes([member])
    cluster.start_process("lifeline", "cancel", *get_seed_options(cluster, writer))
    pause_in_result_write(cluster, writer)
    cluster.run_tool("restart").assert_exit_code(0)
    writer.send_signal(signal.SIGCONT)
    writer.wait_for_exit()
    assert not cluster.has_ended()
    cluster.start_node().wait_for_event("first_task")
    cluster.kill_processes()
