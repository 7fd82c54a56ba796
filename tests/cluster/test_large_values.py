"""Problems, rounds, constants and results above the 4 KiB that a view holds."""

import json
import signal

import pytest
from processes import BIN_DIRECTORY, wait_until

TASK_COUNT = 100


@pytest.fixture(autouse=True)
def select_program(cluster):
    cluster.program = "value-search"


def make_result(round_count=1, round_size=0, problem_size=0, constant_size=0, report_size=0):
    """Each task adds its number, and the last of the consecutive numbers in each value."""
    total = 0
    for index in range(round_count):
        last_numbers = [problem_size // 8] + [
            size // 8 + index for size in (round_size, constant_size) if size
        ]
        total += TASK_COUNT * (TASK_COUNT + 1) // 2 + TASK_COUNT * sum(last_numbers)
    return {"sum": total, "numbers": list(range(1, report_size // 8 + 1))}


def make_arguments(**sizes):
    return [text for name, value in sizes.items() for text in ("--" + name.replace("_", "-"), value)]


def list_result_writers(cluster):
    return [node for node in cluster.nodes if node.read_events("storing_result")]


@pytest.mark.sanitizer
def test_large_values_survive_a_crash_a_resume_and_joins(cluster):
    sizes = dict(
        round_count=6,
        round_size=3_000_000,
        problem_size=2_000_000,
        constant_size=600_000,
        report_size=800_000,
    )
    nodes = cluster.start_busy_nodes(3, *make_arguments(**sizes), "--task-us", 30_000, worker_count=1)
    cluster.take_snapshot()
    cluster.kill_nodes(nodes)
    nodes = cluster.start_busy_nodes(4, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    cluster.signal_nodes([cluster.get_coordinator()], signal.SIGKILL)
    last_node = cluster.start_node("--json", worker_count=8)
    cluster.assert_finished(make_result(**sizes), run_count=2)
    assert json.loads(last_node.read_stdout())["result"] == make_result(**sizes)
    assert len(list_result_writers(cluster)) == 1
    assert not cluster.list_evicted_nodes()


def test_rounds_and_constants_that_have_ended_are_released(cluster):
    sizes = dict(round_count=60, round_size=2_000_000, constant_size=2_000_000)
    nodes = cluster.start_nodes(2, *make_arguments(**sizes), worker_count=1)
    cluster.assert_finished(make_result(**sizes))
    (event,) = nodes[0].read_events("finished")
    assert event["statistics"]["peak_resident_bytes"] < 60 * 2_000_000


def test_joiner_holds_a_large_constant_once_beside_its_replicas(cluster):
    sizes = dict(constant_size=150 << 20)
    cluster.start_busy_nodes(1, *make_arguments(**sizes), "--task-us", 150_000, worker_count=1)
    cluster.wait_for_status(lambda status: status["task_count"] > 2, "the tasks of the round")
    joiner = cluster.start_node(worker_count=4)
    cluster.wait_for_tasks([joiner])
    assert joiner.read_peak_memory_mib() < 2.8 * 150
    cluster.assert_finished(make_result(**sizes))


def start_nodes_with_slow_result_sync(cluster, delay_s, *arguments):
    library = BIN_DIRECTORY / "libslow-result-sync.so"
    cluster.command_prefix = ["env", f"LD_PRELOAD={library}", f"RESULT_SYNC_DELAY_MS={delay_s * 1000:.0f}"]
    cluster.start_nodes(5, "--report-size", 800_000, "--task-us", 100_000, *arguments, worker_count=2)


def test_one_node_writes_the_result_on_a_slow_disk(cluster):
    start_nodes_with_slow_result_sync(cluster, 2.5)
    (writer,) = wait_until(lambda: list_result_writers(cluster), "a writer")
    document = cluster.assert_finished(make_result(report_size=800_000))
    assert list_result_writers(cluster) == [writer]
    link_time_ns = (cluster.job_directory / "result.json").stat().st_ctime_ns
    assert link_time_ns - document["statistics"]["last_task_unix_time_ns"] > 2.4e9


def test_next_node_writes_the_result_after_the_writer_crashes(cluster):
    start_nodes_with_slow_result_sync(cluster, 1)
    cluster.signal_nodes(wait_until(lambda: list_result_writers(cluster), "a writer"), signal.SIGKILL)
    cluster.assert_finished(make_result(report_size=800_000))
    assert len(list_result_writers(cluster)) == 2


def test_late_write_of_a_cancellation_does_not_end_the_restarted_job(cluster):
    library = BIN_DIRECTORY / "libslow-result-sync.so"
    cluster.command_prefix = ["env", f"LD_PRELOAD={library}", "RESULT_SYNC_DELAY_MS=4000"]
    (writer,) = cluster.start_busy_nodes(1, "--task-us", 1_000_000, worker_count=1)
    cluster.command_prefix = ["env", f"LD_PRELOAD={library}"]
    canceller = cluster.start_process("lifeline", "cancel", "--job-dir", cluster.job_directory)
    wait_until(lambda: list(cluster.job_directory.glob("pending-*result.json*")), "the start of the write")
    writer.send_signal(signal.SIGSTOP)
    canceller.assert_exit_code(0)
    cluster.run_tool("restart").assert_exit_code(0)
    cluster.start_node(worker_count=1).wait_for_event("first_task")
    writer.send_signal(signal.SIGCONT)
    wait_until(lambda: not writer.is_running() or len(writer.read_events("joined")) > 1, "an exit or a join")
    assert not (cluster.job_directory / "result.json").exists()
    cluster.kill_processes()


def make_stray_result(cluster, kind):
    """Return a file that is no result of a job with a report of 800 kB, but is large enough to be one."""
    if kind in ("empty", "zeros"):
        return bytes(2_000_000 if kind == "zeros" else 0)
    directory = cluster.directory / "other"
    options = ["--report-size", 800_000, "--task-us", 0, "--nodes", 1, "--workers", 1, "--job-dir", directory]
    cluster.run_process("value-search", "run", *options).assert_exit_code(0)
    return (directory / "result.json").read_bytes()


@pytest.mark.parametrize("kind", ["empty", "zeros", "foreign"])
def test_quiet_nodes_replace_a_stray_result_file(cluster, kind):
    """Quiet nodes do not read a large result, but must not accept any existing file as one."""
    contents = make_stray_result(cluster, kind)
    cluster.start_busy_nodes(3, "--quiet", "--report-size", 800_000, "--task-us", 100_000, worker_count=1)
    with (cluster.job_directory / "result.json").open("xb") as result_file:
        result_file.write(contents)
    for node in cluster.nodes:
        node.assert_exit_code(0)
    document = cluster.assert_finished(make_result(report_size=800_000))
    assert document["statistics"]["busy_worker_seconds"] >= TASK_COUNT * 0.1
    assert len(list_result_writers(cluster)) == 1
    assert not contents or (cluster.job_directory / "replaced-result.json").read_bytes() == contents


@pytest.mark.parametrize("kind", ["zeros", "foreign"])
def test_stray_file_during_the_write_does_not_release_the_other_holders_of_the_result(cluster, kind):
    contents = make_stray_result(cluster, kind)
    start_nodes_with_slow_result_sync(cluster, 1, "--quiet")
    (writer,) = wait_until(lambda: list_result_writers(cluster), "a writer")
    for node in cluster.nodes:
        node.wait_for_event("finished")
    (cluster.job_directory / "result.json").write_bytes(contents)
    writer.send_signal(signal.SIGKILL)
    cluster.killed_nodes.append(writer)
    for node in cluster.nodes:
        node.wait_for_exit()
    document = cluster.assert_finished(make_result(report_size=800_000))
    assert document["statistics"]["busy_worker_seconds"] >= TASK_COUNT * 0.1
