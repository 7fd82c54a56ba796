"""`lifeline status --watch` and `lifeline report`."""

import json
import os
import re
import shutil
import signal
import subprocess
from html.parser import HTMLParser

import pytest

from processes import BIN_DIRECTORY, wait_until
from trees import SMALL_TREE

MARKUP_TEXT = "<img src=x onerror='document.title=1'>&amp;\"<script>"


class Page(HTMLParser):
    """The tags of a page, and the text of each element that has an id."""

    def __init__(self, text):
        super().__init__()
        self.tags, self.fields, self.current_id, self.text = [], {}, None, ""
        self.feed(text)

    def handle_starttag(self, tag, attributes):
        self.tags.append(tag)
        self.current_id = dict(attributes).get("id")

    def handle_data(self, data):
        self.text += data
        if self.current_id:
            self.fields.setdefault(self.current_id, data)


def read_report(cluster, *arguments):
    process = cluster.run_process("lifeline", "report", "--output", "-", *arguments)
    process.assert_exit_code(0)
    return Page(process.read_stdout())


def get_membership_changes(page):
    return [int(page.fields[name]) for name in ("join_count", "leave_count", "crash_count")]


@pytest.mark.sanitizer
def test_watch_estimates_progress_without_changing_the_result(cluster):
    arguments = [1 << 20, "--sleep-us", 2000, "--solutions", cluster.directory / "solutions"]
    cluster.program = "lifeline-leaf-search"
    cluster.start_busy_nodes(2, *arguments)
    watcher = cluster.run_tool("status", "--watch", "--json", "--interval-s", 0.25)
    watcher.assert_exit_code(0)
    *updates, final = map(json.loads, watcher.read_stdout().splitlines())
    assert final["task_count"] == 2 * (1 << 20) - 1
    assert len((cluster.directory / "solutions").read_text().splitlines()) == 1 << 20
    errors = [
        abs(update["progress_estimate"]["fraction"] - update["task_count"] / final["task_count"])
        for update in updates
        if "progress_estimate" in update
    ]
    assert len(errors) > 5 and sorted(errors)[len(errors) // 2] < 0.2
    assert any(update.get("tasks_per_second") and update.get("recent_efficiency") for update in updates)


def test_first_estimates_of_an_uneven_tree_are_not_marked_as_reliable(cluster):
    cluster.program = "lattice_animals"
    cluster.start_busy_nodes(2, 20, worker_count=1)
    command = ["lifeline", "status", "--watch", "--json", "--job-dir", cluster.job_directory]
    watcher = cluster.start_process(*command)
    wait_until(lambda: watcher.read_stdout().count("is_reliable") >= 3, "three estimates")
    assert re.findall(r'"is_reliable": ?(\w+)', watcher.read_stdout())[:3] == ["false"] * 3
    cluster.kill_processes()


def test_watch_marks_the_estimate_and_can_omit_it(cluster):
    cluster.program = "lifeline-leaf-search"
    cluster.start_busy_nodes(2, 1 << 24, "--sleep-us", 1000)
    command = ["lifeline", "status", "--watch", "--interval-s", 0.1, "--job-dir", cluster.job_directory]
    watcher, plain_watcher = cluster.start_process(*command), cluster.start_process(*command, "--no-estimate")
    wait_until(lambda: re.search(r"about \d+% \(estimate\)", watcher.read_stdout()), "an estimate")
    wait_until(lambda: plain_watcher.read_stdout().count("\n") > 10, "ten updates")
    assert "estimate" not in plain_watcher.read_stdout()
    cluster.kill_processes()


def test_watch_shows_the_bound_and_an_estimate_of_a_branch_and_bound_search(cluster):
    cluster.program = "golomb_ruler"
    cluster.start_busy_nodes(2, 15, worker_count=1)
    watcher = cluster.start_process("lifeline", "status", "--watch", "--job-dir", cluster.job_directory)
    pattern = r"incumbent \d+, .*estimate"
    wait_until(lambda: re.search(pattern, watcher.read_stdout()), "a bound and an estimate")
    cluster.kill_processes()


def test_report_counts_membership_changes_after_the_recorder_has_crashed(cluster):
    arguments = SMALL_TREE.get_timed_arguments(60, 8)
    nodes = cluster.start_busy_nodes(1, *arguments) + cluster.start_busy_nodes(4, *arguments)
    cluster.signal_nodes(nodes[:1], signal.SIGKILL)
    cluster.wait_for_members(nodes[1:])
    cluster.signal_nodes(nodes[1:3], signal.SIGTERM)
    cluster.wait_for_members(nodes[3:] + [cluster.start_node()])
    location = ["--job-dir", cluster.job_directory]
    wait_until(lambda: get_membership_changes(read_report(cluster, *location)) == [6, 2, 1], "all changes")
    cluster.run_tool("cancel").assert_exit_code(0)
    page = read_report(cluster, *location)
    assert page.fields["state"] == "cancelled" and page.tags.count("svg") == 4
    assert 0 < float(page.fields["efficiency"].rstrip("%")) <= 100


def test_report_works_without_a_shared_directory(cluster):
    (founder,) = cluster.start_busy_nodes(1, *SMALL_TREE.get_timed_arguments(60, 8))
    token_option = ["--token-file", cluster.job_directory / "token"]
    seed_option = ["--seed", cluster.get_status()["nodes"][0]["address"]]
    options = [*seed_option, *token_option]
    nodes = [cluster.start_node("--job-dir", f"private-{index}", *options) for index in (1, 2, 3)]
    cluster.wait_for_tasks(nodes)
    cluster.signal_nodes([founder], signal.SIGKILL)
    seed_option = ["--seed", nodes[-1].wait_for_event("listening")["detail"]]
    for location in ([*seed_option, *token_option], ["--job-dir", "private-3", "--merge", "job"]):
        wait_until(lambda: get_membership_changes(read_report(cluster, *location)) == [4, 0, 1], "the crash")
    cluster.kill_processes()


def write_report_with_markup(cluster):
    cluster.job_directory = cluster.directory / MARKUP_TEXT
    cluster.start_node("--tree", "T1").assert_exit_code(0)
    document = cluster.read_result() | {"result": {MARKUP_TEXT: "</pre>" + MARKUP_TEXT}}
    (cluster.job_directory / "result.json").write_text(json.dumps(document))
    process = cluster.run_tool("report")
    process.assert_exit_code(0)
    assert process.read_stdout() == f"{cluster.job_directory}/report.html\n"
    return cluster.job_directory / "report.html"


def assert_text_stays_text(page):
    assert page.fields["outcome"] == f"{MARKUP_TEXT}: </pre>{MARKUP_TEXT}\n"
    assert page.text.count(MARKUP_TEXT) == 4
    assert {"script", "img", "link"}.isdisjoint(page.tags)


def test_report_blames_scarce_tasks_on_waiting_and_not_on_joining(cluster):
    """Five of six workers never get a task."""
    cluster.program = "lifeline-leaf-search"
    cluster.start_launcher("--nodes", 2, "--workers", 3, 1, "--sleep-us", 3_000_000).assert_exit_code(0)
    text = read_report(cluster, "--job-dir", cluster.job_directory).text
    joining, waiting = (
        float(re.search(rf"{label}[^%]*?s(\d+\.\d\d)%", text)[1]) for label in ("Joining", "Waiting for work")
    )
    assert waiting > 50 > joining


def test_pause_for_key_partitions_is_not_reported_as_repeated_work(cluster):
    """Eight workers spawn keys faster than two partition servers insert and replicate them."""
    cluster.program = "closure-benchmark"
    cluster.start_launcher("--nodes", 2, "--workers", 4, 10_000_000).assert_exit_code(0)
    statistics = cluster.wait_for_result()["statistics"]
    assert statistics["object_wait_worker_seconds"] > 0
    assert statistics["output_wait_worker_seconds"] == 0
    granted_seconds = statistics.pop("granted_worker_seconds")
    accounted_seconds = sum(value for name, value in statistics.items() if name.endswith("_worker_seconds"))
    assert accounted_seconds > 0.9 * granted_seconds
    page = read_report(cluster, "--job-dir", cluster.job_directory)
    assert float(page.fields["repeated_work"].rstrip("%")) < 10


def test_report_is_self_contained_and_keeps_text_as_text(cluster):
    text = write_report_with_markup(cluster).read_text()
    assert_text_stays_text(Page(text))
    assert not re.search(r"href=|url\(|@import", text)


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium")
def test_browser_parses_the_report_in_the_same_way(cluster):
    command = ["chromium", "--headless", "--dump-dom", f"--user-data-dir={cluster.directory}/profile"]
    command += ["--host-resolver-rules=MAP * ~NOTFOUND", "--disable-background-networking"]
    command += ["--no-sandbox"] * (os.geteuid() == 0)
    command.append(write_report_with_markup(cluster).as_uri())
    browser = subprocess.run(command, capture_output=True, timeout=60)
    assert_text_stays_text(Page(browser.stdout.decode()))


def test_report_of_a_directory_without_a_job_fails(cluster):
    process = cluster.run_process(BIN_DIRECTORY / "lifeline", "report", "--job-dir", cluster.directory)
    process.assert_exit_code(1)
    assert "no job has started" in process.read_stderr()


def test_status_names_the_saved_work_after_a_kill_of_all_nodes(cluster, reserved_address):
    cluster.program = "lifeline-slow-bound-search"
    options = ["--default-problem", "--checkpoint-interval-ms", 50, "--listen", reserved_address]
    node = cluster.start_node(*options, worker_count=1)
    progress_path = cluster.job_directory / "progress.json"
    wait_until(lambda: progress_path.exists() and "incumbent" in progress_path.read_text(), "an incumbent")
    cluster.take_snapshot()
    cluster.kill_nodes([node])
    status = cluster.run_tool("status", "--timeout-s", 1)
    status.assert_exit_code(1)
    assert re.search(r"no member .* snapshot 1 of run 1, .* holds \d+ completed tasks", status.read_stderr())
    assert "witness: " in status.read_stdout()
