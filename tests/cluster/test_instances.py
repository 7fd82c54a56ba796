"""`--instances FILE` solves one problem for each line, and stores each result once, soon after its end."""

import json
import os
import shlex
import signal
import subprocess

import pytest

from processes import REPOSITORY_DIRECTORY, wait_until
from solver_instances import make_partition_spin_glass

PROGRAM = "instance-search"
FEATURE_PROGRAM = "instance-feature-search"
QUEENS_COUNTS = {1: 1, 4: 2, 6: 4, 8: 92, 10: 724, 13: 73712}


@pytest.fixture(autouse=True)
def select_program(cluster):
    cluster.program = PROGRAM


def write_instances(cluster, lines):
    path = cluster.directory / "instances.txt"
    path.write_text("".join(f"{line}\n" for line in lines))
    return path


def read_file_text(cluster):
    path = cluster.job_directory / "instances.jsonl"
    return path.read_text() if path.exists() else ""


def read_stored_lines(cluster):
    """Return the complete lines by their index, which must be distinct."""
    lines = [json.loads(line) for line in read_file_text(cluster).split("\n")[:-1]]
    assert len({line["index"] for line in lines}) == len(lines)
    return {line["index"]: line for line in lines}


def wait_for_lines(cluster, indices):
    wait_until(lambda: read_stored_lines(cluster).keys() >= set(indices), f"the lines {indices}")


def make_expected_line(index, depth, offset=0):
    result = {"optimum": offset, "witness": 2**depth - 1}
    return {"index": index, "state": "finished", "result": result, "task_count": 2 ** (depth + 1) - 1}


def get_result_lines(cluster, document):
    """Assert that the file has the lines of the result document."""
    result = document["result"]
    assert read_stored_lines(cluster) == dict(enumerate(result["instances"]))
    assert result["instance_count"] == len(result["instances"])
    assert result["failed_count"] == sum(line["state"] == "failed" for line in result["instances"])
    return result["instances"]


def run_instances(cluster, lines, *options):
    path = write_instances(cluster, lines)
    launcher = cluster.start_launcher("--nodes", 2, "--workers", 2, "--json", "--instances", path, *options)
    launcher.assert_exit_code(0)
    return get_result_lines(cluster, json.loads(launcher.read_stdout()))


def run_sequentially(cluster, path, *options):
    process = cluster.run_process(cluster.program, "sequential", "--json", "--instances", path, *options)
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())["result"]["instances"]


def test_enumeration_has_the_result_of_each_line(cluster):
    cluster.program = "n_queens"
    lines = run_instances(cluster, QUEENS_COUNTS)
    assert [line["result"] for line in lines] == list(QUEENS_COUNTS.values())
    assert run_sequentially(cluster, cluster.directory / "instances.txt") == lines


@pytest.mark.sanitizer
@pytest.mark.parametrize("uses_processes", [False, True])
def test_each_instance_has_its_own_incumbent(cluster, monkeypatch, uses_processes):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", str(int(uses_processes)))
    # The incumbent of an earlier line would prune all of a later one.
    problems = [(9, -1000), (0, -500), (11, 0), (3, 1000), (11, 10000)]
    arguments = [f"{depth} --offset {offset}" for depth, offset in problems]
    lines = run_instances(cluster, arguments, "--task-us", 50)
    assert lines == [make_expected_line(index, *problem) for index, problem in enumerate(problems)]


def test_solver_reads_the_file_and_the_options_of_each_line(cluster):
    glasses = [make_partition_spin_glass(16, seed) for seed in range(3)]
    cluster.program = glasses[0].program
    paths = []
    for index, glass in enumerate(glasses):
        (cluster.directory / f"sample {index}").mkdir()
        paths.append(shlex.quote(str(glass.write_file(cluster.directory / f"sample {index}"))))
    lines = run_instances(cluster, [*paths, f"{paths[0]} --best 3"])
    for glass, line in zip(glasses, lines):
        glass.assert_optimal(line["result"])
    assert len(lines[3]["result"]["solutions"]) == 3


def test_many_trivial_instances(cluster):
    lines = run_instances(cluster, [f"1 --offset {index}" for index in range(20_000)])
    assert lines == [make_expected_line(index, 1, index) for index in range(20_000)]


def test_instance_that_has_spread_appears_before_the_end_of_the_job(cluster):
    barrier_path = cluster.directory / "barrier"
    path = write_instances(cluster, [f"1 --barrier {barrier_path}", "12 --task-us 500", "2"])
    launcher = cluster.start_launcher("--nodes", 3, "--workers", 2, "--instances", path)
    wait_for_lines(cluster, [1, 2])
    assert read_stored_lines(cluster) == {1: make_expected_line(1, 12), 2: make_expected_line(2, 2)}
    barrier_path.touch()
    launcher.assert_exit_code(0)
    assert get_result_lines(cluster, cluster.read_result())[0] == make_expected_line(0, 1)


def test_hard_instance_spreads_and_shows_its_incumbent_and_bound(cluster):
    gate_path = cluster.directory / "gate"
    problems = [f"14 --offset 7 --gate {gate_path}", "1", "2"]
    nodes = [cluster.start_node("--instances", write_instances(cluster, problems))]
    wait_for_lines(cluster, [1, 2])
    nodes += cluster.start_nodes(2)
    cluster.wait_for_progress(nodes)

    def find_hard_instance(status):
        instances = status.get("instances", {})
        return instances.get("ended_count") == 2 and "incumbent" in instances["running"][0]

    instances = cluster.wait_for_status(find_hard_instance, "an incumbent")["instances"]
    (running,) = instances["running"]
    value, bound = running["incumbent"]["value"], running["proven_bound"]
    assert (instances["count"], running["index"]) == (3, 0)
    assert value == 7 + 2**14 - 1 - running["incumbent"]["witness"]
    assert 7 - 15 <= bound < 7
    assert running["gap"] == pytest.approx((value - bound) / value)
    assert "2 of 3 ended" in cluster.run_tool("status").read_stdout()
    assert read_stored_lines(cluster) == {1: make_expected_line(1, 1), 2: make_expected_line(2, 2)}
    gate_path.touch()
    assert get_result_lines(cluster, cluster.wait_for_result())[0] == make_expected_line(0, 14, 7)


def test_each_line_appears_once_through_leaves_crashes_and_restarts(cluster):
    gate_path = cluster.directory / "gate"
    depths = [3 + index * 5 % 8 for index in range(240)]
    problems = [f"{depth} --offset {index} --task-us 1000" for index, depth in enumerate(depths)]
    path = write_instances(cluster, [*problems, f"12 --gate {gate_path}"])
    expected_lines = [make_expected_line(index, depth, index) for index, depth in enumerate(depths)]
    texts = [""]

    def wait_for_further_lines():
        """The file only grows."""
        target_count = min(len(read_stored_lines(cluster)) + 15, len(depths))
        wait_until(lambda: len(read_stored_lines(cluster)) >= target_count, f"{target_count} lines")
        texts.append(read_file_text(cluster))
        assert texts[-1].startswith(texts[-2])

    nodes = cluster.start_nodes(4, "--instances", path, worker_count=1)
    cluster.wait_for_stable_members(nodes)
    cluster.take_snapshot()
    wait_for_further_lines()
    coordinator = cluster.get_coordinator()
    cluster.kill_nodes([coordinator])
    nodes.remove(coordinator)
    wait_for_further_lines()
    cluster.remove_nodes([nodes.pop()])
    wait_for_further_lines()
    cluster.kill_nodes(nodes)  # The next run repeats all instances since the snapshot.
    cluster.start_nodes(2, worker_count=8)
    wait_for_further_lines()
    gate_path.touch()
    document = cluster.wait_for_result()
    assert get_result_lines(cluster, document) == [*expected_lines, make_expected_line(len(depths), 12)]
    assert read_file_text(cluster).startswith(texts[-1])
    assert document["statistics"]["run_count"] == 2


def test_suspended_job_shows_the_running_instances_and_resumes(cluster):
    gate_path = cluster.directory / "gate"
    path = write_instances(cluster, ["2", f"10 --gate {gate_path}"])
    launcher = cluster.start_launcher("--workers", 2, "--json", "--instances", path)
    cluster.wait_for_status(lambda status: status.get("instances", {}).get("ended_count") == 1, "a result")
    launcher.send_signal(signal.SIGINT)
    launcher.assert_exit_code(75)
    assert [running["index"] for running in json.loads(launcher.read_stdout())["instances"]["running"]] == [1]
    assert read_stored_lines(cluster) == {0: make_expected_line(0, 2)}
    gate_path.touch()
    cluster.start_launcher("--workers", 2).assert_exit_code(0)
    lines = get_result_lines(cluster, cluster.read_result())
    assert lines == [make_expected_line(0, 2), make_expected_line(1, 10)]


def test_sequential_prints_the_ended_instances_at_its_time_limit(cluster):
    path = write_instances(cluster, ["2", "40", "3"])
    process = cluster.run_process(PROGRAM, "sequential", "--json", "--time-limit-s", 2, "--instances", path)
    document = json.loads(process.read_stdout())
    assert (document["state"], document["ended_instances"]) == ("cancelled", [make_expected_line(0, 2)])
    (running,) = document["instances"]["running"]
    assert running["index"] == 1 and -41 <= running["proven_bound"] < 0 < running["incumbent"]["value"]


@pytest.mark.parametrize(
    "problem",
    ["3 --fault make_search", "7 --fault task", "50 --fault task --task-us 1000", "3 --fault report",
     "10 --fault report --task-us 300"],
)  # fmt: skip
def test_instance_that_throws_fails_alone(cluster, problem):
    lines = run_instances(cluster, [problem, "5", problem, "6 --offset 1"])
    assert lines[1::2] == [make_expected_line(1, 5), make_expected_line(3, 6, 1)]
    error = f'a "fault"\nin {problem.split()[2]}'
    assert lines[::2] == [{"index": index, "state": "failed", "error": error} for index in (0, 2)]


def test_finish_and_records_belong_to_one_instance(cluster):
    cluster.program = FEATURE_PROGRAM
    problems = ["50 --feature finish", *(f"11 --feature record --instances {value}" for value in (9, 2))]
    launcher = cluster.start_launcher(
        "--nodes", 2, "--workers", 3, "--lifeline-instances", write_instances(cluster, problems)
    )
    launcher.assert_exit_code(0)
    finished, *results = (line["result"] for line in get_result_lines(cluster, cluster.read_result()))
    assert finished["task_count"] > 50
    assert results == [{"task_count": 4095, "cached_bound": value} for value in (9, 2)]


@pytest.mark.parametrize("uses_processes", [False, True])
def test_exception_on_a_leaving_node_fails_no_instance(cluster, monkeypatch, uses_processes):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", str(int(uses_processes)))
    cluster.program = FEATURE_PROGRAM
    (marker_path := cluster.directory / "wait-for-notice").touch()
    leaver = cluster.start_node("--lifeline-instances", write_instances(cluster, ["2 --feature leave"]))
    wait_until(lambda: not marker_path.exists(), "the start of the task")
    cluster.wait_for_stable_members([leaver, cluster.start_node()])
    leaver.send_signal(signal.SIGTERM)
    assert get_result_lines(cluster, cluster.wait_for_result())[0]["result"]["task_count"] == 7


def test_instances_end_after_their_worker_processes_have_left(cluster, monkeypatch):
    """A leaver publishes its bag again without having run a task, which changes the instance's tokens."""
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")
    gate_path = cluster.directory / "gate"
    path = write_instances(cluster, [f"16 --offset {index} --gate {gate_path}" for index in range(2)])
    founder = cluster.start_node("--instances", path, "--checkpoint-interval-ms", 10, worker_count=1)
    founder.wait_for_event("joined")
    for _ in range(20):
        cluster.remove_nodes(cluster.start_busy_nodes(2, worker_count=4))
    gate_path.touch()
    lines = get_result_lines(cluster, cluster.wait_for_result())
    assert lines == [make_expected_line(index, 16, index) for index in range(2)]


def test_instances_that_take_too_long_to_verify_need_a_declaration(cluster):
    path = write_instances(cluster, ["1", *["1 --fault slow"] * 20, "1"])
    process = cluster.run_process(PROGRAM, "sequential", "--instances", path)
    process.assert_exit_code(2)
    assert "of the 22 instances" in process.read_stderr() and "return std::tie();" in process.read_stderr()


def test_worker_process_without_memory_fails_no_instance(cluster, monkeypatch):
    monkeypatch.setenv("LIFELINE_WORKER_PROCESSES", "1")
    cluster.program = FEATURE_PROGRAM
    (marker_path := cluster.directory / "exhaust-memory").touch()
    path = write_instances(cluster, ["2 --feature memory"])
    cluster.start_launcher("--workers", 1, "--lifeline-instances", path).assert_exit_code(0)
    assert get_result_lines(cluster, cluster.read_result())[0]["result"]["task_count"] == 7
    assert not marker_path.exists()


@pytest.mark.parametrize("has_processes", ["0", "1"], ids=["threads", "processes"])
def test_failed_allocation_fails_only_its_instance(cluster, has_processes):
    cluster.program = "limit-search"
    cluster.command_prefix = ["env", "SEARCH_NAME=leaves", f"LIFELINE_WORKER_PROCESSES={has_processes}"]
    (cluster.directory / "start").touch()
    path = write_instances(cluster, ["2", f"1 --allocation-size {2**60}", "3"])
    cluster.start_launcher("--workers", 1, "--instances", path).assert_exit_code(0)
    lines = get_result_lines(cluster, cluster.read_result())
    assert [line.get("result") for line in lines] == [2, None, 3]
    assert "bad_alloc" in lines[1]["error"]


def test_restart_from_the_root_starts_a_new_file(cluster):
    barrier_path = cluster.directory / "barrier"
    path = write_instances(cluster, [f"1 --barrier {barrier_path}", "2"])
    launcher = cluster.start_launcher("--workers", 2, "--instances", path)
    wait_for_lines(cluster, [1])
    cluster.run_tool("cancel").assert_exit_code(0)
    launcher.wait_for_exit()
    cluster.run_tool("restart", "--from-root").assert_exit_code(0)
    assert not read_stored_lines(cluster) and not list((cluster.job_directory / "instance-batches").iterdir())
    barrier_path.touch()
    cluster.start_launcher("--workers", 2).assert_exit_code(0)
    assert len(get_result_lines(cluster, cluster.read_result())) == 2


def test_instance_with_an_unsupported_operation_fails_by_name(cluster):
    cluster.program = FEATURE_PROGRAM
    names = {"key": "spawn_unique", "accumulator": "Accumulator", "cache": "Cache", "read": "calls of"}
    path = write_instances(cluster, [*(f"2 --feature {feature}" for feature in names), "2"])
    cluster.start_launcher("--workers", 2, "--lifeline-instances", path).assert_exit_code(0)
    *failed_lines, last_line = get_result_lines(cluster, cluster.read_result())
    for name, line in zip(names.values(), failed_lines, strict=True):
        assert "--instances does not support" in line["error"] and name in line["error"]
    assert last_line["result"]["task_count"] == 7


@pytest.mark.parametrize(
    "program, lines, expected_text",
    [
        ("iterative_deepening", ["5"], "a search with rounds or set-up code"),
        ("shortest_tour", ["5"], "a search with `get_key`"),
        ("queens_solutions", ["5 --solutions /dev/shm/lines"], "a search with --solutions"),
        (FEATURE_PROGRAM, [f"5 --input {__file__}"], "a search with an `InputFile`"),
        (PROGRAM, ["5", "5 --order best-first"], "line 2: --instances does not support"),
        (PROGRAM, ["5 --fault static", "5 --fault static --offset 3"], "static_offset"),
        (PROGRAM, ["5", "5 --fault static --offset 3", "5 --fault static", "5"], "static_offset"),
    ],
)  # fmt: skip
@pytest.mark.parametrize("command", ["sequential", "run"])
def test_unsupported_search_is_refused_by_name(cluster, command, program, lines, expected_text):
    process = cluster.run_process(program, command, "--lifeline-instances", write_instances(cluster, lines))
    process.assert_exit_code(2)
    assert expected_text in process.read_stderr()


@pytest.mark.parametrize(
    "contents, expected_text",
    [
        (b"1\n\n# Comment\n61\n", "line 4: depth: expected an integer from 0 to 60, got '61'"),
        (b"1\r\n--offset 1\r\n", "line 2: depth: this argument is required"),
        (b"1\r2 3\r", "line 2: The following argument was not expected: 3"),
        (b"1 --nodes 2\n", "line 1: The following arguments were not expected"),
        (b"1 --help\n", "line 1: "),
        (b"1 --gate 'a b\n", "line 1: the closing ' is missing"),
        (b"1 --gate $'a\\'\n", "line 1: the closing ' is missing"),
        (b"1 --gate $'a\\0'\n", "line 1: an escape in $'...' must be like"),
        (b"1 --gate $'a\\q'\n", "line 1: an escape in $'...' must be like"),
        (b"1 \\\n--offset 2\n", "line 1: it ends with a backslash"),
        ("1\n".encode("utf-16"), "line 1: the file is encoded in UTF-16 or UTF-32; save it as UTF-8"),
        (b"# Nothing\n", "the file has none"),
    ],
)
def test_bad_line_is_refused_before_the_job_starts(cluster, contents, expected_text):
    path = cluster.directory / "instances.txt"
    path.write_bytes(contents)
    launcher = cluster.start_launcher("--instances", path)
    launcher.assert_exit_code(2)
    assert f"--instances: {path}: " in launcher.read_stderr() and expected_text in launcher.read_stderr()
    assert not (cluster.job_directory / "job.json").exists()


@pytest.mark.parametrize(
    "contents",
    [
        b"\xef\xbb\xbf1\r\n2 --offset -3\r\n\r\n",
        b"1\r2 --offset=-3",
        b"$'\\61'\n$'\\x32' --$'offset=\\0553'\n",
        b"# depth\n\t1  # The first\n\n  \n'2' \"--off\"set \\-3 \n",
    ],
)
def test_line_endings_comments_and_quotes(cluster, contents):
    path = cluster.directory / "instances.txt"
    path.write_bytes(contents)
    lines = run_sequentially(cluster, path, "--offset", 4)
    assert lines == [make_expected_line(0, 1, 4), make_expected_line(1, 2, -3)]


@pytest.mark.parametrize("locale", ["C", "C.UTF-8"])
def test_documented_instance_loop_accepts_any_file_name(cluster, locale):
    lines = (REPOSITORY_DIRECTORY / "docs/instances.md").read_text().splitlines()
    loop = next(line for line in lines if line.endswith("> instances.txt"))
    (cluster.directory / "samples").mkdir()
    all_ascii_name = bytes(range(1, 128)).replace(b"/", b"")
    names = [b"plain $'name'", "\u00e5ngstr\u00f6m".encode(), all_ascii_name, b"\xf6"]
    for name in names:
        (cluster.directory / "samples" / os.fsdecode(name + b".txt")).write_text("2 1\n1 2 1\n")
    environment = os.environ | {"LC_ALL": locale}
    subprocess.run(["bash", "-c", loop], cwd=cluster.directory, env=environment, check=True)
    process = cluster.run_process("lifeline-ising", "sequential", "--json", "--instances", "instances.txt")
    process.assert_exit_code(0)
    lines = json.loads(process.read_stdout())["result"]["instances"]
    assert [line["result"]["optimum"] for line in lines] == [-1] * len(names)
