"""Shows that the checks of the harness can fail."""

import json
import os
import time
from pathlib import Path

import pytest

from cluster import DONE_LATENCY_LIMIT_S
from processes import REPOSITORY_DIRECTORY, wait_until
from trees import T1, T3


def write_result_document(cluster, result, last_task_age_s=0):
    statistics = {
        "run_count": 1,
        "task_count": result["task_count"],
        "last_task_unix_time_ns": time.time_ns() - last_task_age_s * 10**9,
    }
    cluster.job_directory.mkdir()
    document = {"state": "finished", "result": result, "statistics": statistics}
    (cluster.job_directory / "result.json").write_text(json.dumps(document))


def test_wait_until_names_the_condition_on_timeout():
    with pytest.raises(AssertionError, match="waiting for a false condition"):
        wait_until(lambda: False, "a false condition", timeout_s=0.05)


def test_orphaned_descendant_is_detected_and_killed(cluster):
    shell = cluster.run_process("/bin/sh", "-c", "sleep 600 &")
    with pytest.raises(AssertionError, match="exit of all processes"):
        cluster.assert_no_process_left(timeout_s=0.05)
    shell.kill_session()
    cluster.assert_no_process_left()


def test_wrong_result_is_detected(cluster):
    write_result_document(cluster, T1.get_result())
    cluster.assert_finished(T1.get_result())
    with pytest.raises(AssertionError):
        cluster.assert_finished(T3.get_result())


def test_late_done_is_detected(cluster):
    write_result_document(cluster, T1.get_result(), last_task_age_s=int(DONE_LATENCY_LIMIT_S) + 1)
    with pytest.raises(AssertionError):
        cluster.assert_finished(T1.get_result())


def test_signal_after_the_end_of_the_job_is_detected(cluster):
    write_result_document(cluster, T1.get_result())
    with pytest.raises(AssertionError, match="ended before signal"):
        cluster.signal_nodes([], 0)


def test_sanitizer_report_is_detected(cluster):
    process = cluster.run_process("/bin/sh", "-c", "echo 'WARNING: ThreadSanitizer: data race' >&2")
    with pytest.raises(AssertionError, match="data race"):
        cluster.assert_no_sanitizer_report()
    process.stderr_path.write_text("")


def test_diagnostics_describe_the_nodes_of_a_launcher(cluster):
    launcher = cluster.start_launcher("--nodes", 2, "--workers", 1, *T1.get_timed_arguments(600, 2))
    pid = launcher.wait_for_event("joined", 2)["pid"]
    report = cluster.format_diagnostics()
    for expected_text in (f"pid {pid}: start instance=", f"pid {pid}: joined node_id=", f"pid {pid}: CPU "):
        assert expected_text in report
    assert " run-1 " in report and '"state": "running"' in report
    cluster.kill_processes()


def test_launcher_has_the_cpu_weight_of_its_node_count(cluster):
    can_raise_priority = cluster.run_process("/usr/bin/nice", "-n", -40, "true").read_stderr() == ""
    if not can_raise_priority or not os.path.exists("/proc/self/autogroup"):
        pytest.skip("needs autogroups and CAP_SYS_NICE")
    launcher = cluster.start_launcher("--nodes", 4, "--workers", 1, *T1.get_timed_arguments(600, 4))
    assert Path(f"/proc/{launcher.pid}/autogroup").read_text().endswith(" nice -6\n")
    cluster.kill_processes()


CTEST_LOG = """\
1/3 Test #1: Codec.Passes ....   Passed    0.01 sec
2/3 Test #2: Codec.Fails .....***Failed    0.01 sec
[ RUN      ] Codec.Fails
codec_test.cpp:7: Failure
Expected: 1
3/3 Test #3: Codec.Hangs .....***Timeout 120.00 sec
"""
PYTEST_LOG = """\
____ test_result[4] ____
>       assert 2 == 4
E       assert 2 == 4
_ _ _ _
test_result.py:3: AssertionError
"""


@pytest.mark.parametrize(
    "log, expected_indices",
    [(CTEST_LOG, [1, 3, 4, 5]), (PYTEST_LOG, [0, 2, 4]), ("[1/2] Building\nmain.cpp:1:1: error: x\n", [1])],
    ids=["ctest", "pytest", "compiler"],
)
def test_ci_lists_the_failures_of_a_log(cluster, log, expected_indices):
    (cluster.directory / "log").write_text(log)
    process = cluster.run_process("/usr/bin/awk", "-f", REPOSITORY_DIRECTORY / ".ci/list_failures.awk", "log")
    expected_lines = [log.splitlines()[index] for index in expected_indices]
    assert [line.strip() for line in process.read_stdout().splitlines()] == expected_lines
