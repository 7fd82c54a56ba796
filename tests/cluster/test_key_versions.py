"""A job keeps the form of keys with which it began, for its nodes and for its clients."""

import json
import shutil
import signal
from pathlib import Path

import pytest

from processes import BIN_DIRECTORY, wait_until
from test_sample_snapshots import UPGRADE_PROGRAM, UPGRADE_RESULT, resume_job

KEY_PROGRAM = "lifeline-key-upgrade-search"
RING_SIZE = 2000


def unpack_sample(cluster, name):
    shutil.unpack_archive(Path(__file__).parent / "snapshots" / f"{name}.tar.gz", cluster.directory)


def accept_build(cluster):
    cluster.run_tool("restart", "--accept-build", "--timeout-s", 0.1).assert_exit_code(0)


def run_job(cluster, program, *arguments):
    accept_build(cluster)
    options = ["--nodes", 2, "--workers", 1, "--json", "--job-dir", cluster.job_directory]
    return cluster.run_process(program, "run", *options, *arguments)


def read_result(cluster, program):
    process = run_job(cluster, program)
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())["result"]


def start_slow_node(cluster, program, monkeypatch):
    """The tasks of this node sleep, so the job does not end."""
    accept_build(cluster)
    with monkeypatch.context() as patch:
        patch.setenv("LIFELINE_SAMPLE_RECORDING", "1")
        node = cluster.start_node(program=program, worker_count=1)
    cluster.wait_for_members([node])
    return node


def suspend_node(node):
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)


@pytest.mark.parametrize("is_saved_again", [False, True])
def test_negative_keys_of_version_2_are_not_visited_again(cluster, monkeypatch, is_saved_again):
    unpack_sample(cluster, "version-2-keys")
    if is_saved_again:
        suspend_node(start_slow_node(cluster, KEY_PROGRAM, monkeypatch))
    report = read_result(cluster, KEY_PROGRAM)
    assert 0 < report["result"].pop("recorded_state_count") < RING_SIZE
    assert report.pop("result") == {"state_count": RING_SIZE}
    assert report == {"label_count": RING_SIZE, "wide_key_count": RING_SIZE}


def test_unsigned_key_with_the_bits_of_a_saved_negative_key_fails_the_job(cluster):
    unpack_sample(cluster, "version-2-keys")
    process = run_job(cluster, "lifeline-unsigned-key-search")
    process.assert_exit_code(1)
    assert "ambiguous_snapshot" in process.read_stderr()
    assert read_result(cluster, KEY_PROGRAM)["result"]["state_count"] == RING_SIZE


def test_ising_job_of_version_1_with_two_components_resumes_with_its_arguments(cluster):
    """Version 1 searched all components in one tree. Its `sequential` gave the expected optimum."""
    unpack_sample(cluster, "version-1-ising")
    process = run_job(cluster, "lifeline-ising", "components.txt", "--convention", "minus")
    process.assert_exit_code(1)
    assert "different problem" in process.read_stderr()
    process = run_job(cluster, "lifeline-ising", "components.txt")
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["result"]["optimum"] == -332


@pytest.mark.parametrize("arguments", [[], [100]])
def test_problem_of_version_2_with_an_empty_reserved_set_resumes(cluster, monkeypatch, arguments):
    unpack_sample(cluster, "version-2-reserved")
    monkeypatch.setenv("LIFELINE_SAMPLE_HAS_RESERVED_SET", "1")
    process = run_job(cluster, KEY_PROGRAM, *arguments)
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["result"] == 100


def test_job_of_version_2_with_a_character_array_key_is_refused_and_kept(cluster):
    unpack_sample(cluster, "version-2")
    process = run_job(cluster, "lifeline-character-key-search")
    process.assert_exit_code(1)
    assert "ambiguous_snapshot" in process.read_stderr() and "char array" in process.read_stderr()
    assert resume_job(cluster, 1)["second_round"]["recorded_leaf_count"] > 0


@pytest.mark.parametrize("sample", ["version-1-upgrade", "version-2-upgrade"])
def test_names_of_version_1_survive_the_loss_of_the_job_description(cluster, monkeypatch, sample):
    unpack_sample(cluster, sample)
    suspend_node(start_slow_node(cluster, UPGRADE_PROGRAM, monkeypatch))
    (cluster.job_directory / "job.json").unlink()
    assert read_result(cluster, UPGRADE_PROGRAM) == UPGRADE_RESULT


def test_version_2_needs_its_job_description_if_the_names_depend_on_it(cluster):
    unpack_sample(cluster, "version-2-upgrade")
    description_path = cluster.job_directory / "job.json"
    description = description_path.read_bytes()
    description_path.unlink()
    for _ in range(2):
        process = run_job(cluster, UPGRADE_PROGRAM)
        process.assert_exit_code(1)
        assert "ambiguous_snapshot" in process.read_stderr() and "job.json" in process.read_stderr()
    description_path.write_bytes(description)
    assert read_result(cluster, UPGRADE_PROGRAM) == UPGRADE_RESULT


def test_client_uses_the_names_of_an_upgraded_job(cluster, monkeypatch):
    unpack_sample(cluster, "version-1-upgrade")
    node = start_slow_node(cluster, UPGRADE_PROGRAM, monkeypatch)

    def run_client(*variables):
        variables += (f"LIFELINE_SAMPLE_CLIENT={cluster.job_directory}",)
        return cluster.run_process("/usr/bin/env", *variables, BIN_DIRECTORY / UPGRADE_PROGRAM)

    wait_until(lambda: run_client().read_stdout() == "1 1 42\n", "the saved values")
    early_client = run_client("LIFELINE_SAMPLE_NAMES_EARLY=1")
    early_client.assert_exit_code(1)
    assert "before the Client" in early_client.read_stderr()
    suspend_node(node)


def test_problem_of_version_2_accepts_its_arguments_after_a_restart_from_the_root(cluster, monkeypatch):
    unpack_sample(cluster, "version-2-reserved")
    monkeypatch.setenv("LIFELINE_SAMPLE_HAS_RESERVED_SET", "1")
    cluster.run_tool("restart", "--from-root", "--timeout-s", 0.1).assert_exit_code(0)
    process = run_job(cluster, KEY_PROGRAM, 100)
    process.assert_exit_code(0)
    assert json.loads(process.read_stdout())["result"] == 100
