"""Each subcommand runs with every option that its help lists."""

import grp
import json
import os
import re
import socket
import time

import pytest

from mock_slurm import MockSlurm
from processes import wait_until

PROGRAM = "lifeline-leaf-search"
MAX_BASE_PORT = 60_000
PROBLEM = "--sleep-us 0 --padding 1 --defect= --solutions leaves.jsonl 100"
RUNTIME_OPTIONS = """--job-dir job --json --workers 1 --advertise 127.0.0.2 --failure-domain rack
    --token-file token --event-log events --replicas 2 --lease-ms 3000 --leave-timeout-ms 9000
    --join-timeout-s 50 --recovery-timeout-s 20 --snapshot-interval-s 50 --checkpoint-interval-ms 100
    --random-steals 3 --lifeline-graph hashed-rings --time-limit-s 600"""


@pytest.fixture(autouse=True)
def write_option_files(cluster):
    (cluster.directory / "token").write_text("0123456789abcdef" * 4)
    (cluster.directory / "instances").write_text("100\n")
    (cluster.directory / "schedule").write_text("1h join 1\n")


def assert_options_covered(cluster, program, command, *command_lines):
    help_text = cluster.run_process(program, command, "--help").read_stdout()
    options = set(re.findall(r"^ +(--[a-z-]+)", help_text, re.MULTILINE))
    assert options and options <= set(re.findall(r"--[a-z-]+", " ".join(command_lines)))


def run_command_lines(cluster, program, command, *command_lines):
    """Return the process of the last line."""
    assert_options_covered(cluster, program, command, *command_lines)
    for line in command_lines:
        process = cluster.run_process(program, command, *line.split())
        process.assert_exit_code(0)
    return process


def assert_leaf_count(process):
    assert json.loads(process.read_stdout())["result"]["leaf_count"] == 100


def test_options_of_sequential(cluster):
    line = f"--json --roll-back task --time-limit-s 600 {PROBLEM}"
    assert_leaf_count(run_command_lines(cluster, PROGRAM, "sequential", "--instances instances", line))


def test_options_of_check(cluster):
    options = "--trials 1 --schedule-seed 1 --schedule-duration-ms 100 --result-tolerance 1e-9"
    line = f"{options} --ignore-field order_hash {PROBLEM}"
    assert_options_covered(cluster, PROGRAM, "check", line)
    output = cluster.run_process(PROGRAM, "check", *line.split()).read_stdout()
    assert "--schedule-seed 1 --schedule-duration-ms 100: equal" in output  # Too short for a verdict.


def test_options_of_run(cluster):
    """The port is reserved on another address than the node's."""
    while (reservation := socket.create_server(("127.0.0.1", 0))).getsockname()[1] > MAX_BASE_PORT:
        reservation.close()
    with reservation:
        options = f"--hosts 127.0.0.2 --machine-index 0 --start-time {time.time()} --nodes 1 --pin"
        options += f" --schedule schedule --process-log processes {RUNTIME_OPTIONS} {PROBLEM}"
        port = reservation.getsockname()[1]
        lines = [f"--listen 127.0.0.2:{port} {options}", f"--base-port {port} {options}"]
        lines.insert(0, f"--interface lo --quiet --nodes 1 --workers 1 {PROBLEM}")
        lines.insert(0, "--workers 1 --instances instances")
        assert_leaf_count(run_command_lines(cluster, PROGRAM, "run", *lines))


def test_options_of_node(cluster):
    line = f"--listen 127.0.0.2:0 --default-problem --quiet {RUNTIME_OPTIONS} {PROBLEM}"
    interface_line = f"--interface lo --job-dir second --workers 1 {PROBLEM}"
    instances_line = "--job-dir third --workers 1 --instances instances"
    # The next test joins by a seed.
    assert_options_covered(cluster, PROGRAM, "node", line, interface_line, instances_line, "--seed")
    for options in (line, interface_line, instances_line):
        cluster.run_process(PROGRAM, "node", *options.split()).assert_exit_code(0)
    assert cluster.read_result()["result"]["leaf_count"] == 100


def test_options_of_the_tool(cluster, search):
    (founder,) = search.start_job(1, "--token-file", "token")
    seed_options = f"--seed {founder.get_address()} --token-file token"
    directory_options = "--job-dir job --timeout-s 30"

    def run_tool(command, options=""):
        lines = [f"{seed_options} {options}", f"{directory_options} {options}"]
        return run_command_lines(cluster, "lifeline", command, *lines)

    run_tool("snapshot")
    run_tool("client", "--monitor")
    leavers = [cluster.start_node("--job-dir", "private", *seed_options.split()), cluster.start_node()]
    location_options = [seed_options, directory_options]
    lines = [f"{options} {node.get_node_id()}" for options, node in zip(location_options, leavers)]
    run_command_lines(cluster, "lifeline", "leave", *lines)
    run_tool("report", "--output report.html --merge job")
    group_options = f"--job-dir job --group {grp.getgrgid(os.getgid()).gr_name}"
    run_command_lines(cluster, "lifeline", "share", group_options, "--job-dir job --revoke")
    all_options = f"{seed_options} {directory_options}"
    cluster.run_process("lifeline", "status", *seed_options.split()).assert_exit_code(0)
    run_command_lines(cluster, "lifeline", "cancel", all_options)
    founder.assert_exit_code(1)
    restart_flags = "--accept-build --accept-derived-data --from-root"
    run_command_lines(cluster, "lifeline", "restart", f"{all_options} {restart_flags}")
    search.accelerate()
    search.release_final_task()
    cluster.start_node().assert_exit_code(0)
    status_options = f"{all_options} --json --watch --no-estimate --interval-s 0.1"
    assert "finished" in run_command_lines(cluster, "lifeline", "status", status_options).read_stdout()
    waiter = run_command_lines(cluster, "lifeline", "wait", all_options)
    assert json.loads(waiter.read_stdout())["result"] == search.get_result()


def test_options_of_submit(cluster):
    line = "--job-dir job --cpus-per-node 1 --partition p --qos q --account a --time 5 --json"
    line += " --sbatch-option=--mem=1G"
    assert_options_covered(cluster, "lifeline", "submit", line, "--max-nodes --poll-interval-s")
    slurm = MockSlurm(cluster, 1)
    slurm.start_submitter(*line.split())
    wait_until(lambda: slurm.read_state()["active_count"] == 1, "the submission")
    slurm.stop_submitters()
    assert "--workers=1" in slurm.read_state()["sbatch_command"]


def test_help_shows_no_default_that_the_option_refuses(cluster):
    help_text = cluster.run_process("lifeline-uts", "run", "--help").read_stdout()
    assert "(default: 2000)" in help_text
    assert "default" not in re.search(r"--time-limit-s .*", help_text)[0]
