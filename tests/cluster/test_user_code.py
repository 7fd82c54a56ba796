"""Three deaths of a process by its user code end the job with their cause, and `replay` repeats them."""

import json
import os
import re
import resource
import shlex
import signal
import sys

import pytest

from processes import BIN_DIRECTORY

PROGRAM = "lifeline-user-code-search"
LEAF_COUNT = 1 << 16
FAULTY_LEAF = 98765
CAUSES = {
    "segfault": "SIGSEGV",
    "overflow": "SIGSEGV",
    "abort": "SIGABRT",
    "pthread_exit": "SIGABRT",
    "raise": "SIGKILL",
    "kill": "SIGKILL",
    "alarm": "SIGALRM",
    "errx": "a call of exit()",
    "exec": "a call of exec()",
    "execlp": "a call of exec()",
    **{name: f"a call of {name}()" for name in ["exit", "_exit", "_Exit", "quick_exit"]},
    **({"syscall": "a call of syscall()"} if os.uname().machine == "x86_64" else {}),
}


@pytest.fixture(autouse=True)
def select_program(cluster):
    cluster.program = PROGRAM
    core_limits = resource.getrlimit(resource.RLIMIT_CORE)
    resource.setrlimit(resource.RLIMIT_CORE, (0, core_limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_CORE, core_limits)


def fail_job(cluster, *arguments, node_count=7):
    """Return the nodes and the job's error."""
    trigger_path = cluster.directory / "trigger"
    nodes = cluster.start_nodes(node_count, *arguments, "--trigger", trigger_path)
    cluster.wait_for_stable_members(nodes)
    trigger_path.touch()
    result = cluster.wait_for_result()
    assert result["state"] == "failed"
    assert all(node.wait_for_exit() != 0 for node in nodes)
    return nodes, result["error"]


def replay_task(cluster, monkeypatch, job_directory=None):
    """Return the process, and the tasks that it ran itself."""
    log_path = cluster.directory / "tasks"
    log_path.touch()
    monkeypatch.setenv("TASK_LOG", str(log_path))
    process = cluster.run_process(PROGRAM, "replay", "--job-dir", job_directory or cluster.job_directory)
    entries = [tuple(map(int, line.split())) for line in log_path.read_text().splitlines()]
    return process, [index for pid, index in entries if pid == process.pid]


@pytest.mark.parametrize(
    "site, fault",
    [("task", fault) for fault in CAUSES if fault not in ("segfault", "overflow", "abort")]
    + [("thread", fault) for fault in ["overflow", "exit", "abort"]]
    + [("set_up", "_exit"), ("encode", "segfault")],
)
def test_three_deaths_end_the_job_with_their_cause(cluster, site, fault):
    nodes, error = fail_job(cluster, "--site", site, "--fault", fault)
    assert error.startswith("task_crashed") and CAUSES[fault] in error
    assert sum(len(node.read_events("task_crashed")) for node in nodes) == 3
    assert all(re.match(r"\d{3}-|job$|trigger$", path.name) for path in cluster.directory.iterdir())


@pytest.mark.parametrize(
    "site, fault", [("apply", "segfault"), ("combine", "exit"), ("decode", "abort"), ("report", "overflow")]
)
def test_deaths_outside_of_a_worker_end_the_job_with_their_cause(cluster, site, fault):
    _, error = fail_job(cluster, "--site", site, "--fault", fault)
    assert error.startswith("task_crashed") and CAUSES[fault] in error


def test_crash_of_all_replicas_ends_a_job_without_a_shared_directory(cluster):
    (token_path := cluster.directory / "token").write_text("secret" * 6)
    trigger_path = cluster.directory / "trigger"
    founder = cluster.start_node("--token-file", token_path, "--site", "apply", "--trigger", trigger_path)
    options = ["--token-file", token_path, "--seed", founder.get_address()]
    nodes = [founder] + [cluster.start_node("--job-dir", f"private-{index}", *options) for index in range(5)]
    cluster.wait_for_stable_members(nodes)
    trigger_path.touch()
    survivors = [node for node in nodes if node.wait_for_exit(20) == 1]
    assert survivors
    assert all("the job failed: task_crashed" in node.read_stderr() for node in survivors)
    assert all("SIGABRT" in node.read_stderr() for node in nodes)


def test_crashes_of_lone_nodes_end_the_job_with_their_cause(cluster):
    for _ in range(2):
        cluster.start_node("--site", "apply").assert_exit_code(-signal.SIGABRT)
    cluster.start_node().assert_exit_code(1)
    assert re.search("task_crashed.*SIGABRT.*cause_fault", cluster.read_result()["error"], re.DOTALL)
    replay = cluster.run_process(PROGRAM, "replay", "--job-dir", cluster.job_directory)
    replay.assert_exit_code(2)
    assert "outside" in replay.read_stderr() and "cause_fault" in replay.read_stderr()


def test_task_that_calls_exec_without_fork_fails_the_job(cluster):
    for _ in range(4):
        cluster.start_node("--fault", "exec").wait_for_exit()
    assert cluster.has_ended()
    assert cluster.read_result()["error"].startswith("task_crashed")


def test_signals_from_other_processes_do_not_count(cluster):
    trigger_path = cluster.directory / "trigger"
    nodes = cluster.start_nodes(5, "--site", "none", "--trigger", trigger_path)
    for signal_number in [signal.SIGSEGV, signal.SIGABRT, signal.SIGUSR2, signal.SIGALRM]:
        cluster.wait_for_stable_members(nodes)
        nodes[0].send_signal(signal_number)
        nodes[0].assert_exit_code(-signal_number)
        nodes = [*nodes[1:], cluster.start_node()]
    assert not list(cluster.job_directory.glob("run-*/crash-*"))
    trigger_path.touch()
    assert cluster.wait_for_result()["result"] == LEAF_COUNT


def test_forked_children_end_as_they_would_without_the_runtime(cluster):
    # The task expects default signal actions, but a background job of a shell inherits SIGINT as ignored.
    cluster.command_prefix = ["env", "--default-signal"]
    cluster.start_launcher("--nodes", 2, "--workers", 1, "--fault", "fork").assert_exit_code(0)
    assert cluster.read_result()["result"] == LEAF_COUNT
    assert not list(cluster.job_directory.glob("run-*/crash-*"))


@pytest.mark.parametrize("fault", ["exit", "_exit", "overflow"])
def test_sequential_prints_the_task_and_never_exits_0(cluster, fault):
    process = cluster.run_process(PROGRAM, "sequential", "--fault", fault)
    assert process.get_exit_code() == (-signal.SIGSEGV if fault == "overflow" else 1)
    assert CAUSES[fault] in process.read_stderr() and f'"index":{FAULTY_LEAF}' in process.read_stderr()


@pytest.mark.parametrize("interface", ["simple", "bag", "skeleton"])
@pytest.mark.parametrize("fault, exit_code", [("segfault", -signal.SIGSEGV), ("throw", 1)])
def test_replay_runs_only_the_failing_task(cluster, monkeypatch, interface, fault, exit_code):
    nodes, error = fail_job(cluster, "--interface", interface, "--fault", fault)
    output = "".join(node.read_stderr() for node in nodes)
    assert f"replay --job-dir {cluster.job_directory}" in output
    assert interface == "bag" or f'task: {{"index":{FAULTY_LEAF}' in output
    assert "cause_fault" in error or error == "a task threw an exception: exception of the leaf"

    process, indices = replay_task(cluster, monkeypatch)
    process.assert_exit_code(exit_code)
    assert indices == [FAULTY_LEAF]
    assert str(FAULTY_LEAF) in process.read_stderr() and "cause_fault" in process.read_stderr()


def test_replay_finds_the_task_whose_thread_crashed(cluster, monkeypatch):
    fail_job(cluster, "--site", "thread")
    process, indices = replay_task(cluster, monkeypatch)
    process.assert_exit_code(-signal.SIGABRT)
    assert indices == [FAULTY_LEAF]


def test_replay_from_a_private_directory(cluster, monkeypatch):
    (token_path := cluster.directory / "token").write_text("secret" * 6)
    founder = cluster.start_node("--token-file", token_path, "--fault", "throw", worker_count=0)
    private_directory = cluster.directory / "private"
    cluster.start_node("--job-dir", private_directory, "--token-file", token_path, "--seed",
                       founder.get_address()).assert_exit_code(1)
    founder.assert_exit_code(1)
    replay_task(cluster, monkeypatch)[0].assert_exit_code(2)
    process, indices = replay_task(cluster, monkeypatch, private_directory)
    process.assert_exit_code(1)
    assert indices == [FAULTY_LEAF]


def test_temporary_directory_with_a_failed_task_is_kept(cluster, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(cluster.directory))
    launcher = cluster.run_process(PROGRAM, "run", "--workers", 2, "--fault", "_exit")
    launcher.assert_exit_code(1)
    command = shlex.split(re.search("to run only this task: (.*)", launcher.read_stderr())[1])
    replay = cluster.run_process(*command)
    replay.assert_exit_code(1)
    assert CAUSES["_exit"] in replay.read_stderr()


@pytest.mark.parametrize("site", ["task", "thread"])
@pytest.mark.parametrize("limit", [resource.RLIM_INFINITY, 25 << 20])
def test_threads_have_the_stack_of_the_main_thread(cluster, site, limit):
    if resource.getrlimit(resource.RLIMIT_STACK)[1] != resource.RLIM_INFINITY:
        pytest.skip("the stack has a hard limit")
    command = [BIN_DIRECTORY / PROGRAM, "run", "--workers", 2, "--fault", "large_frame", "--site", site]
    cluster.run_process("/usr/bin/prlimit", f"--stack={limit}:", *command).assert_exit_code(0)


@pytest.mark.parametrize("variable", ["OMP_PROC_BIND=true", "OMP_PLACES=threads", "GOMP_CPU_AFFINITY=0-1023"])
def test_openmp_does_not_pin_the_workers(cluster, monkeypatch, variable):
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("needs two CPUs")
    monkeypatch.setenv(*variable.split("="))
    if cluster.run_process(PROGRAM, "sequential", "--fault", "affinity").get_exit_code() == 0:
        pytest.skip("the program has no OpenMP runtime that binds threads")
    cluster.start_node("--fault", "affinity").assert_exit_code(0)


@pytest.mark.sanitizer
@pytest.mark.parametrize("name", ["--seed", "--nodes", "--json", "--quiet", "--listen", "--trials", "-h"])
def test_problem_option_takes_precedence_in_every_subcommand(cluster, monkeypatch, name):
    monkeypatch.setenv("OPTION_NAME", name)
    node_options = ["--job-dir", cluster.job_directory, "--lifeline-listen=127.0.0.1:0"]
    for command in [["sequential"], ["run", "--lifeline-nodes", 2, "--workers", 1], ["node", *node_options]]:
        process = cluster.run_process(PROGRAM, *command, "--lifeline-json", name, "none")
        process.assert_exit_code(0)
        assert json.loads(process.read_stdout())["result"] == LEAF_COUNT
    check = cluster.run_process(PROGRAM, "check", "--lifeline-trials", 1, name, "none")
    assert re.search("PASSED|INCONCLUSIVE", check.read_stdout())


@pytest.mark.parametrize("name", ["--job-dir", "--workers", "--help", "--lifeline-x", "--site", "--a b"])
def test_reserved_or_repeated_problem_option_is_refused_in_every_subcommand(cluster, monkeypatch, name):
    monkeypatch.setenv("OPTION_NAME", name)
    for command in ["sequential", "run", "node", "check"]:
        process = cluster.run_process(PROGRAM, command)
        process.assert_exit_code(2)
        assert f"must rename '{name}'" in process.read_stderr()


EXEC_WITH_CLOSED_PIPE = """
import os, signal, sys
read_descriptor, write_descriptor = os.pipe()
os.close(read_descriptor)
os.dup2(write_descriptor, 1)
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
os.execv(sys.argv[1], sys.argv[1:])
"""


@pytest.mark.parametrize("command", [["sequential"], ["run", "--nodes", 2, "--workers", 1]])
@pytest.mark.parametrize("redirection", [">&-", "<&- >&- 2>&-", ">/dev/full", "pipe"])
def test_result_that_cannot_be_printed_is_kept(cluster, monkeypatch, command, redirection):
    monkeypatch.setenv("TMPDIR", str(cluster.directory))
    shell = ["/bin/sh", "-c", f'exec "$@" {redirection}', "sh"]
    prefix = [sys.executable, "-c", EXEC_WITH_CLOSED_PIPE] if redirection == "pipe" else shell
    cluster.run_process(*prefix, BIN_DIRECTORY / PROGRAM, *command, "--site", "none").assert_exit_code(1)
    (result_path,) = cluster.directory.glob("lifeline-job-*/result.json")
    assert json.loads(result_path.read_text())["result"] == LEAF_COUNT


def test_closed_input_and_error_change_nothing(cluster):
    command = [BIN_DIRECTORY / PROGRAM, "run", "--nodes", 2, "--workers", 1, "--site", "none"]
    process = cluster.run_process("/bin/sh", "-c", 'exec "$@" <&- 2>&-', "sh", *command)
    process.assert_exit_code(0)
    assert process.read_stdout() == f"{LEAF_COUNT}\n"


def test_network_thread_calls_no_function_of_a_user_type(cluster):
    cluster.program = "thread-probe-search"
    nodes = cluster.start_busy_nodes(5)
    cluster.wait_for_stable_members(nodes)
    cluster.take_snapshot()
    cluster.kill_nodes(nodes[:1])
    cluster.remove_nodes(nodes[1:2])
    nodes = nodes[2:] + cluster.start_busy_nodes(1)
    (cluster.directory / "release").touch()
    for node in nodes:
        node.assert_exit_code(0)
    assert cluster.read_result()["result"] == 20 * 2**6
