"""The solution file holds each emitted solution exactly once."""

import json
import os
import random
import shutil
import signal
import subprocess

import pytest

from processes import BIN_DIRECTORY, wait_until
from saved_job import UNSHARE_COMMAND

PROGRAM = "lifeline-leaf-search"
LEAF_COUNT = 200_000


@pytest.fixture(name="solution_path")
def choose_solution_path(cluster):
    cluster.program = PROGRAM
    (cluster.directory / "output").mkdir()
    return cluster.directory / "output" / "leaves.jsonl"


def make_arguments(solution_path, duration_s, worker_count):
    """The leaves sleep, so the duration is a lower bound on any number of cores."""
    sleep_us = round(duration_s * worker_count * 1e6 * 64 / LEAF_COUNT)
    return [LEAF_COUNT, "--sleep-us", sleep_us, "--padding", 40, "--solutions", solution_path]


def read_leaves(solution_path):
    return [leaf for leaf, _ in map(json.loads, solution_path.read_text().splitlines())]


def assert_each_leaf_once(solution_path, leaf_count=LEAF_COUNT):
    assert sorted(read_leaves(solution_path)) == list(range(leaf_count))
    wait_until(lambda: list(solution_path.parent.iterdir()) == [solution_path], "no marker")
    wait_until(lambda: not list(solution_path.parents[1].glob("*/partial-solutions/*")), "no partial file")


def list_parts(solution_path, run_number="*"):
    return list(solution_path.parents[1].glob(f"*/partial-solutions/*.part-*-{run_number}"))


def get_part_size(solution_path, run_number=1):
    return sum(path.stat().st_size for path in list_parts(solution_path, run_number))


def wait_for_growth(solution_path, run_number=1):
    size = get_part_size(solution_path, run_number)
    wait_until(lambda: get_part_size(solution_path, run_number) > size, "more solutions in the partial file")


@pytest.mark.parametrize("lines", [[0, 1], [0, 1, 2, 2], [0, 1, 1]])
def test_checker_detects_missing_and_repeated_solutions(solution_path, lines):
    solution_path.write_text("".join(f'[{leaf},""]\n' for leaf in lines))
    with pytest.raises(AssertionError):
        assert_each_leaf_once(solution_path, 3)


@pytest.mark.sanitizer
@pytest.mark.parametrize("command", [["sequential"], ["run", "--nodes", 3, "--workers", 2]])
def test_file_is_replaced_by_all_solutions(cluster, solution_path, command):
    solution_path.write_text("an older file\n")
    cluster.run_process(PROGRAM, *command, LEAF_COUNT, "--solutions", solution_path).assert_exit_code(0)
    assert_each_leaf_once(solution_path)


@pytest.mark.parametrize("command", ["sequential", "run"])
def test_search_without_solutions_gives_an_empty_file(cluster, solution_path, command):
    process = cluster.run_process(PROGRAM, command, 10, "--defect", "silent", "--solutions", solution_path)
    process.assert_exit_code(0)
    assert_each_leaf_once(solution_path, 0)


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", [1, 2])
def test_crashes_leaves_and_a_fenced_writer_lose_and_repeat_nothing(cluster, solution_path, seed):
    generator = random.Random(seed)
    arguments = [*make_arguments(solution_path, 15, 8), "--checkpoint-interval-ms", 20]
    nodes = cluster.start_busy_nodes(1, *arguments) + cluster.start_busy_nodes(3, *arguments)
    # The founder assigns the ranges. It is evicted while it is paused, and then continues as a stale primary.
    wait_for_growth(solution_path)
    cluster.signal_nodes(nodes[:1], signal.SIGSTOP)
    cluster.wait_for_members(nodes[1:])
    wait_for_growth(solution_path)
    cluster.signal_nodes(nodes[:1], signal.SIGCONT)
    for _ in range(8):
        cluster.wait_for_status(lambda status: status["tolerated_crash_count"] > 0, "restored replicas")
        cluster.wait_for_members(nodes)
        wait_for_growth(solution_path)
        cluster.signal_nodes([nodes.pop(0)], generator.choice([signal.SIGKILL] * 2 + [signal.SIGTERM]))
        nodes.append(cluster.start_node(*arguments))
    assert not solution_path.exists()
    document = cluster.wait_for_result()
    assert (document["result"]["leaf_count"], document["statistics"]["run_count"]) == (LEAF_COUNT, 1)
    assert_each_leaf_once(solution_path)


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_restart_takes_back_the_solutions_after_the_snapshot(cluster, solution_path, has_snapshot):
    arguments = [*make_arguments(solution_path, 5, 6), "--checkpoint-interval-ms", 20]
    for run_number in (1, 2):
        nodes = cluster.start_busy_nodes(3, *arguments)
        wait_for_growth(solution_path, run_number)
        if has_snapshot:
            cluster.run_tool("snapshot").assert_exit_code(0)
        wait_for_growth(solution_path, run_number)
        wait_for_growth(solution_path, run_number)
        cluster.signal_nodes(nodes, signal.SIGKILL)
    options = ["--workers", 16, "--json", "--job-dir", cluster.job_directory]
    process = cluster.run_process(PROGRAM, "run", *options)
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["statistics"]["run_count"] == 3
    assert ("snapshot" in process.read_stderr()) == has_snapshot
    assert_each_leaf_once(solution_path)


def test_superseded_run_does_not_damage_the_file(cluster, solution_path):
    arguments = [*make_arguments(solution_path, 6, 4), "--recovery-timeout-s", 1, "--lease-ms", 500]
    old_nodes = cluster.start_busy_nodes(1, *arguments, worker_count=4)
    wait_for_growth(solution_path)
    cluster.run_tool("snapshot").assert_exit_code(0)
    cluster.signal_nodes(old_nodes, signal.SIGSTOP)
    cluster.start_node(*arguments, worker_count=3)
    wait_for_growth(solution_path, 2)
    cluster.signal_nodes(old_nodes, signal.SIGCONT)
    assert cluster.wait_for_result()["state"] == "finished"
    for node in cluster.nodes:
        node.assert_exit_code(0)
    assert_each_leaf_once(solution_path)


def test_copies_of_a_job_directory_write_separate_files(cluster, solution_path):
    arguments = [*make_arguments(solution_path, 8, 2), "--checkpoint-interval-ms", 20]
    (node,) = cluster.start_busy_nodes(1, *arguments)
    wait_for_growth(solution_path)
    cluster.signal_nodes([node], signal.SIGINT)
    node.assert_exit_code(75)
    copy_directory = shutil.copytree(cluster.job_directory, cluster.directory / "copy")
    nodes = [cluster.start_node(), cluster.start_node("--job-dir", copy_directory, worker_count=1)]
    for node in nodes:
        node.wait_for_event("first_task")
    nodes[0].assert_exit_code(0)
    assert sorted(read_leaves(solution_path)) == list(range(LEAF_COUNT))
    nodes[1].assert_exit_code(0)
    assert_each_leaf_once(solution_path)


def test_blocked_writer_pauses_the_workers_in_bounded_memory(cluster, solution_path):
    """The search would emit 20 GB. A stopped root shard, with a long lease, stands for a blocked disk."""
    arguments = [20_000_000, "--padding", 1000, "--solutions", solution_path, "--lease-ms", 60_000]
    writer = cluster.start_node(*arguments, "--replicas", 1, worker_count=1)
    writer.wait_for_event("first_task")
    (node,) = cluster.start_busy_nodes(1, *arguments)
    cluster.signal_nodes([writer], signal.SIGSTOP)
    task_counts = []

    def has_paused():
        members = cluster.get_status()["nodes"]
        task_counts.append(next(member["task_count"] for member in members if member["pid"] == node.pid))
        return len(task_counts) > 2 and task_counts[-1] == task_counts[-3]

    wait_until(has_paused, "a constant task count")
    assert node.read_peak_memory_mib() < 96
    cluster.signal_nodes([writer], signal.SIGCONT)
    wait_until(lambda: not has_paused(), "a growing task count")
    cluster.kill_processes()


def test_memory_is_bounded_while_a_new_backup_catches_up_at_the_full_rate(cluster, solution_path):
    arguments = [20_000_000, "--padding", 200, "--solutions", solution_path]
    nodes = cluster.start_nodes(3, *arguments)
    wait_until(lambda: get_part_size(solution_path) > 300 << 20, "300 MiB of solutions")
    assert max(node.read_peak_memory_mib() for node in nodes) < 150
    assert cluster.get_status()["tolerated_crash_count"] > 0
    cluster.kill_processes()


def slow_down_files(cluster, path_text, bytes_per_second):
    cluster.command_prefix = [
        "env",
        f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-storage.so'}",
        f"SLOW_STORAGE_PATH_TEXT={path_text}",
        f"SLOW_STORAGE_BYTES_PER_SECOND={bytes_per_second}",
    ]


def test_workers_wait_for_a_slow_file_and_the_result_says_so(cluster, solution_path):
    slow_down_files(cluster, ".part-", 40e6)
    arguments = ["--nodes", 2, "--workers", 1, "--json", 60_000, "--padding", 1000]
    process = cluster.run_process(PROGRAM, "run", *arguments, "--solutions", solution_path)
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["statistics"]["output_wait_worker_seconds"] > 0
    assert_each_leaf_once(solution_path, 60_000)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_file_that_is_too_slow_to_read_is_checked_after_the_result(cluster, solution_path, is_damaged):
    """Reading the 4 MB takes 4 s. The undamaged file is a node's, and the damaged one a launcher's."""
    solution_path = solution_path.with_name("lines.jsonl")
    slow_down_files(cluster, "/lines.", 1e6)
    arguments = ["--json", 4000, "--padding", 1000, "--solutions", solution_path]
    process = cluster.start_launcher(*arguments) if is_damaged else cluster.start_node(*arguments)
    wait_until(cluster.has_ended, "the result")
    assert cluster.read_result()["solutions"]["is_verified"] is False
    if is_damaged:
        with solution_path.open("r+b") as file:
            file.seek(-100, os.SEEK_END)
            file.write(b"\0")
    process.assert_exit_code(int(is_damaged))
    assert (f"{solution_path} was changed" in process.read_stderr()) == is_damaged
    assert cluster.read_result()["solutions"]["is_verified"] != is_damaged


@pytest.mark.parametrize("removes_directory", [True, False])
def test_lost_partial_file_fails_the_job(cluster, solution_path, removes_directory):
    (node,) = cluster.start_busy_nodes(1, *make_arguments(solution_path, 30, 2))
    wait_for_growth(solution_path)
    if removes_directory:
        shutil.rmtree(list_parts(solution_path)[0].parent)
    else:
        list_parts(solution_path)[0].unlink()
    node.assert_exit_code(1)
    assert cluster.read_result()["error"].startswith("--solutions: ")
    assert not solution_path.exists()


@pytest.mark.parametrize("uses_seed", [True, False])
def test_joiner_needs_no_access_to_the_founders_path_of_the_job_directory(cluster, solution_path, uses_seed):
    if subprocess.run([*UNSHARE_COMMAND, "mount", "-t", "tmpfs", "tmpfs", cluster.directory]).returncode != 0:
        pytest.skip("another view of the file system needs a user and a mount namespace")
    (cluster.directory / "other").mkdir()
    (cluster.directory / "token").touch(0o600)
    (cluster.directory / "token").write_text("0123456789abcdef" * 2)
    options = ["--token-file", cluster.directory / "token"] * uses_seed
    (founder,) = cluster.start_busy_nodes(1, *make_arguments(solution_path, 8, 2), *options)
    script = "" if uses_seed else "mount --bind job other && "
    script += 'mount -t tmpfs tmpfs job && exec "$@"'
    cluster.command_prefix = [*UNSHARE_COMMAND, "sh", "-c", script, "sh"]
    options += ["--seed", founder.get_address()] * uses_seed
    joiner = cluster.start_node("--job-dir", cluster.directory / "other", *options, worker_count=8)
    joiner.wait_for_event("first_task")
    for node in (founder, joiner):
        node.assert_exit_code(0)
    assert_each_leaf_once(solution_path)


def test_file_gets_the_group_of_its_directory(cluster, solution_path):
    group_ids = set(os.getgroups() if os.getuid() else [100]) - {os.getgid()}
    if not group_ids:
        pytest.skip("the user has one group")
    os.chown(solution_path.parent, -1, min(group_ids))
    solution_path.parent.chmod(0o2775)
    cluster.start_node(10, "--solutions", solution_path).assert_exit_code(0)
    assert solution_path.stat().st_gid == min(group_ids)


def test_lost_output_directory_fails_the_job_and_loses_no_saved_line(cluster, solution_path):
    (node,) = cluster.start_busy_nodes(1, *make_arguments(solution_path, 4, 2))
    wait_for_growth(solution_path)
    cluster.take_snapshot()
    shutil.rmtree(solution_path.parent)
    node.assert_exit_code(1)
    assert f"{solution_path.parent} was deleted" in node.read_stderr()
    solution_path.parent.mkdir()
    cluster.run_tool("restart").assert_exit_code(0)
    node = cluster.start_node(worker_count=16)
    node.assert_exit_code(0)
    assert "from snapshot" in node.read_stderr()
    assert_each_leaf_once(solution_path)


@pytest.mark.parametrize("has_shared_directory", [True, False])
@pytest.mark.parametrize("damage", ["deleted", "changed"])
def test_partial_file_damaged_after_the_last_write_fails_every_node(
    cluster, solution_path, damage, has_shared_directory
):
    solution_path.write_text("an older file\n")
    (founder,) = cluster.start_busy_nodes(1, *make_arguments(solution_path, 4, 4), "--defect", "silent")
    seed_arguments = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    private_arguments = ["--job-dir", cluster.directory / "private", *seed_arguments]
    cluster.start_busy_nodes(1, *([] if has_shared_directory else private_arguments))
    (part_path,) = wait_until(lambda: list_parts(solution_path), "the partial file")
    if damage == "deleted":
        part_path.unlink()
    else:
        part_path.write_text("another line\n")
    for node in cluster.nodes:
        node.assert_exit_code(1)
        assert f"{part_path} was {damage}" in node.read_stderr()
    assert solution_path.read_text() == "an older file\n"


@pytest.mark.parametrize("name", ["", ".", "absent/file", "directory/"])
def test_unusable_path_is_refused(cluster, name):
    process = cluster.run_process(PROGRAM, "run", 10, "--solutions", name)
    process.assert_exit_code(2)
    assert "--solutions" in process.read_stderr()


def test_example_lists_the_queens_placements(cluster, solution_path):
    command = [BIN_DIRECTORY / "queens_solutions", "run", "--nodes", 2, "--solutions", solution_path, 8]
    cluster.run_process(*command).assert_exit_code(0)
    placements = [tuple(json.loads(line)) for line in solution_path.read_text().splitlines()]
    assert len(set(placements)) == len(placements) == 92
    for columns in placements:
        for slope in (-1, 0, 1):
            assert len({column + slope * row for row, column in enumerate(columns)}) == 8
