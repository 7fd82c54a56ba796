"""`run` from scripts, notebooks and threads; Ctrl-C; `submit`; and the identity of a job's code."""

import asyncio
import json
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

import lifeline
from processes import wait_until
from support import (
    Calls,
    Leaves,
    get_throttle_path,
    list_job_processes,
    run_script,
    start_node,
    start_script,
    wait_for_busy_members,
)

# It has no guard for `__main__`, and uses what a node cannot import.
SCRIPT = """
    import dataclasses, enum, functools, json, sys, threading
    import lifeline

    WORDS = {"alpha", "beta", "gamma", "delta"}
    Side = enum.Enum("Side", "left right")

    @dataclasses.dataclass(frozen=True)
    class Step:
        level: int
        side: Side

    @functools.cache
    def fibonacci(n):
        return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)

    class Steps(lifeline.Search):
        @functools.cached_property
        def lock(self):
            return threading.Lock()

        def make_root(self):
            assert not self.lock.locked()
            return Step(0, Side.left)

        def execute(self, step, context):
            assert isinstance(step, Step) and "beta" in WORDS and "beta" in {"alpha", "beta", "gamma"}
            context.add({step: fibonacci(10)})
            for side in Side if step.level < 3 else []:
                context.spawn_unique((step.level, side), Step(step.level + 1, side))

    result = lifeline.run(Steps(), nodes=2, workers=1, job_dir=sys.argv[1]).result
    print(json.dumps([len(result), result[Step(3, Side.right)]]))
"""

INTERRUPTED_SCRIPT = """
    import json, os, signal, sys, time
    import lifeline

    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background jobs inherit SIG_IGN.

    class Endless(lifeline.BranchAndBound):
        def make_root(self):
            return ()

        def make_children(self, path):
            if len(path) == 60:
                time.sleep(float(os.environ["LEAF_DURATION_S"]))
            return [(*path, 0), (*path, 1)] if len(path) < 60 else []

        def get_value(self, path):
            return 5 if len(path) == 1 else None

        def get_bound(self, path):
            return 0

    try:
        lifeline.run(Endless(), nodes=2, workers=1, job_dir=sys.argv[1], leave_timeout_ms=600_000)
    except KeyboardInterrupt as interrupt:
        try:
            children = os.waitpid(-1, os.WNOHANG)
        except ChildProcessError:
            children = ""
        print(json.dumps([children, interrupt.job.get_status()]))
"""


def test_script_runs_with_its_own_definitions_and_finds_its_job_again(tmp_path):
    assert run_script(tmp_path / "script.py", SCRIPT, tmp_path / "job") == [7, 55]
    stored_result = (tmp_path / "job/result.json").read_text()
    assert run_script(tmp_path / "renamed.py", "\n    # A comment.\n" + SCRIPT, tmp_path / "job") == [7, 55]
    assert (tmp_path / "job/result.json").read_text() == stored_result
    for old_text, new_text in [
        ("fibonacci(10)", "fibonacci(11)"),
        ("n < 2", "n < 3"),
        ('"delta"', '"epsilon"'),
    ]:
        process = start_script(tmp_path / "script.py", SCRIPT.replace(old_text, new_text), tmp_path / "job")
        assert "other data or source code" in process.communicate()[1] and process.returncode == 1


def test_result_of_other_options_is_not_returned(tmp_path):
    lifeline.run(Leaves(2), job_dir=tmp_path / "job", workers=1)
    for start_job in (lifeline.run, lifeline.submit):
        with pytest.raises((lifeline.InputError, lifeline.JobError), match="--solutions"):
            start_job(Leaves(2), job_dir=tmp_path / "job", solutions=tmp_path / "solutions")
        with pytest.raises(lifeline.InputError, match="other data"):
            start_job(Leaves(3), job_dir=tmp_path / "job")


def test_node_with_other_source_code_is_refused(tmp_path, monkeypatch):
    module_path = tmp_path / "energy_model.py"
    module_path.write_text("import support\nclass Model(support.Leaves):\n    pass\n")
    monkeypatch.syspath_prepend(tmp_path)
    search = __import__("energy_model").Model(14)
    get_throttle_path().touch()
    job = lifeline.submit(search, job_dir=tmp_path / "job", workers=1)
    wait_for_busy_members(job, 1)
    module_path.write_text("import support\nclass Model(support.Leaves):\n    execute = print\n")
    node = start_node(job, stderr=subprocess.PIPE, text=True)
    assert (
        f"energy_model in {module_path} differs" in node.communicate(timeout=60)[1] and node.returncode == 2
    )
    get_throttle_path().unlink()
    assert job.wait(60).result == 2**14
    with pytest.raises(lifeline.InputError, match="energy_model.py"):
        lifeline.run(search, job_dir=tmp_path / "job")


def test_threads_run_jobs_at_once_and_leave_no_directory(tmp_path):
    with ThreadPoolExecutor() as executor:
        documents = executor.map(lambda depth: lifeline.run(Leaves(depth), workers=1), [3, 4, 5])
    assert [document.result for document in documents] == [8, 16, 32]
    assert list(tmp_path.iterdir()) == []


def test_parent_that_has_used_threaded_blas_causes_no_hang(tmp_path, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "4")
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "4")
    assert run_script(
        tmp_path / "script.py",
        """
        import json, os, numpy, lifeline
        matrix = numpy.ones((300, 300))
        matrix @ matrix

        class Product(lifeline.Search):
            def make_root(self):
                return matrix @ matrix

            def execute(self, product, context):
                thread_count = len(os.listdir("/proc/self/task"))
                context.add([(product @ matrix)[0, 0], thread_count, int(os.environ["OMP_NUM_THREADS"])])

        print(json.dumps(lifeline.run(Product(), workers=2).result))
    """,
    ) == [90_000, 1, 1]


def test_output_of_tasks_and_the_progress_line_reach_the_streams_of_python(capsys):
    def print_slowly(index, context):
        print("task", index)
        time.sleep(0.1)

    lifeline.run(Calls(print_slowly, range(40)), workers=1, progress=True)
    output, diagnostics = capsys.readouterr()
    assert sorted(output.splitlines()) == sorted(f"task {index}" for index in range(40))
    assert "\r" in diagnostics and "tasks" in diagnostics and "\n" not in diagnostics


@pytest.mark.parametrize("leaf_duration_s", [0, 1000])
def test_ctrl_c_suspends_the_job_and_keeps_the_incumbent(tmp_path, monkeypatch, leaf_duration_s):
    """A caller that waited for a task of 1000 s would exceed the timeout."""
    monkeypatch.setenv("LEAF_DURATION_S", str(leaf_duration_s))
    process = start_script(tmp_path / "script.py", INTERRUPTED_SCRIPT, tmp_path / "job")
    wait_until((tmp_path / "job/run-1/contacts.json").exists, "the start of the job")
    wait_until(lambda: lifeline.Job(tmp_path / "job").get_status(30).get("incumbent"), "an incumbent")
    process.send_signal(signal.SIGINT)
    children, status = json.loads(process.communicate(timeout=60)[0])
    assert (children, list_job_processes(tmp_path)) == ("", [])
    assert (status["state"], status["incumbent"]["value"], len(status["incumbent"]["witness"])) == (
        "suspended",
        5,
        1,
    )


def test_job_is_suspended_when_its_caller_is_killed(tmp_path, monkeypatch):
    monkeypatch.setenv("LEAF_DURATION_S", "0.01")
    process = start_script(tmp_path / "script.py", INTERRUPTED_SCRIPT, tmp_path / "job")
    wait_until((tmp_path / "job/run-1/contacts.json").exists, "the start of the job")
    wait_for_busy_members(lifeline.Job(tmp_path / "job"), 2)
    process.kill()
    process.communicate()
    wait_until(lambda: not list_job_processes(tmp_path), "the end of the job's processes")
    assert json.loads((tmp_path / "job/run-1/end.json").read_text())


def test_time_limit_returns_the_status_and_the_job_resumes(tmp_path):
    get_throttle_path().touch()
    status = lifeline.run(Leaves(14), workers=1, time_limit_s=3)
    assert (status.state, status.result) == ("suspended", None)
    assert lifeline.Job(status.job_dir).wait(60).state == "suspended"
    assert lifeline.run(Leaves(14), job_dir=status.job_dir, workers=1, time_limit_s=1).state == "suspended"
    get_throttle_path().unlink()
    assert lifeline.Job(status.job_dir).resume(workers=2).result == 2**14


def test_submitted_job_is_watched_cancelled_reopened_and_awaited(tmp_path):
    get_throttle_path().touch()
    assert (
        run_script(
            tmp_path / "script.py",
            f"""
        import sys
        sys.path[:0] = {sys.path!r}
        import lifeline, support
        lifeline.submit(support.Leaves(14), job_dir=sys.argv[1], workers=1)
        print(0)
    """,
            tmp_path / "job",
        )
        == 0
    )
    job = lifeline.Job(tmp_path / "job")
    assert next(status for status in job.watch(0.05) if status.task_count > 0).state == "running"
    with pytest.raises(TimeoutError):
        job.wait(0.1)
    job.cancel()
    with pytest.raises(lifeline.JobError, match="cancelled"):
        job.wait(60)
    assert list(job.watch(0.05))[-1].state == "cancelled"
    wait_until(lambda: not list_job_processes(tmp_path), "the end of the job's processes")
    job.restart()
    job = lifeline.submit(Leaves(14), job_dir=tmp_path / "job", workers=2)

    async def release_and_await():
        asyncio.get_running_loop().call_later(0.3, get_throttle_path().unlink)
        return await job

    assert asyncio.run(release_and_await()).result == 2**14


def test_submit_reports_a_bad_option(tmp_path):
    with pytest.raises(lifeline.InputError, match="--workers"):
        lifeline.submit(Leaves(1), job_dir=tmp_path / "job", workers=0)


def test_check_finds_state_that_tasks_share(capsys):
    class Counter(Leaves):
        count = 0

        def execute(self, level, context):
            self.count += 1
            context.add(self.count)

    with pytest.raises(lifeline.InputError, match="`result` is"):
        lifeline.check(Counter(1))
    with pytest.raises(lifeline.JobError):
        lifeline.check(Counter(1), compare_with_caller=False)
    assert "FAILED" in "".join(capsys.readouterr())


def test_notebook_runs_a_search_and_shows_the_lines_of_its_traceback(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # The socket paths are relative, which keeps them within their length limit.
    # Another process can take a TCP port between the manager's choice of it and the kernel's bind.
    manager = pytest.importorskip("jupyter_client.manager").KernelManager(transport="ipc", ip="kernel")
    manager.start_kernel()
    client = manager.client()
    messages = []
    try:
        client.start_channels()
        client.wait_for_ready(timeout=60)
        for cell in [
            "import lifeline, numpy\nvalues = numpy.arange(5)",
            "class Sum(lifeline.Search):\n def make_root(self): return 1\n"
            " def execute(self, task, context):\n  context.add(values.sum() // divisor)",
            "divisor = 2\nprint('result', lifeline.run(Sum(), workers=1).result)",
            "divisor = None\nlifeline.run(Sum(), workers=1)",
        ]:
            client.execute_interactive(cell, timeout=60, output_hook=messages.append, stop_on_error=False)
    finally:
        client.stop_channels()
        manager.shutdown_kernel(now=True)
    assert f"result {numpy.arange(5).sum() // 2}" in "".join(
        message["content"].get("text", "") for message in messages
    )
    [error] = [message["content"] for message in messages if message["msg_type"] == "error"]
    assert error["ename"] == "TypeError" and "context.add(values.sum() // divisor)" in "".join(
        error["traceback"]
    )
