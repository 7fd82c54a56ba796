"""A job that an earlier release has suspended resumes after `lifeline restart --accept-build`."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import lifeline
from outages.known_issues.known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

pytestmark = pytest.mark.skipif(sys.version_info[:2] != (3, 11), reason="the job has bytecode of Python 3.11")


def upgrade_project(name, directory):
    shutil.unpack_archive(Path(__file__).parent / f"jobs/{name}-0.4.0.tar.gz", directory)
    tool_path = Path(lifeline.__file__).parent / "bin/lifeline"
    subprocess.run([tool_path, "restart", "--accept-build", "--job-dir", directory / "job"], check=True)
    return directory


@pytest.fixture
def project_directory(tmp_path):
    """It has script.py, model.py, and their job, which has completed 354 of 2,047 tasks."""
    return upgrade_project("suspended", tmp_path)


def run_project(directory):
    """The job's stored import path does not exist."""
    return subprocess.run(
        [sys.executable, "script.py", "{}"],
        cwd=directory,
        env={**os.environ, "PYTHONPATH": f"{os.environ['PYTHONPATH']}:{directory}"},
        capture_output=True,
        text=True,
        timeout=120,
    )


def test_suspended_job_resumes_exactly(project_directory):
    for is_resumed in (True, False):  # The second call gets the stored result.
        process = run_project(project_directory)
        assert process.returncode == 0, process.stderr
        state, result, expected_result = json.loads(process.stdout)
        assert (state, result) == ("finished", expected_result)
        assert ("from snapshot 1 of run 1" in process.stderr) == is_resumed


@pytest.mark.parametrize("text, edited_text", [("Settings(10)", "Settings(9)"), ("SCALE = 3", "SCALE = 4")])
def test_finished_job_refuses_an_edited_script(project_directory, text, edited_text):
    assert run_project(project_directory).returncode == 0
    script_path = project_directory / "script.py"
    script_path.write_text(script_path.read_text().replace(text, edited_text))
    assert "InputError" in run_project(project_directory).stderr


@pytest.mark.parametrize("name", ["keys", "set-up"])
def test_values_that_are_now_encoded_otherwise_match_the_saved_ones(tmp_path, name):
    """The keys are Counters with zeros, and enums. The set-up code has inserted a dataclass."""
    assert_exact_resumption(run_project(upgrade_project(name, tmp_path)))


def assert_exact_resumption(process):
    assert "from snapshot" in process.stderr and process.returncode == 0, process.stderr
    state, result, expected_result = json.loads(process.stdout)
    assert (state, result) == ("finished", expected_result)


def test_constant_with_another_count_of_chunks_repeats_no_update(tmp_path):
    """The set-up code has stored two lists of dataclasses, each before updates and an insertion."""
    assert_exact_resumption(run_project(upgrade_project("constants", tmp_path)))


@mark_known_issue("the record of the insertion has a shifted number and another hash", is_deterministic=True)
def test_insertion_between_a_constant_and_the_destruction_of_its_table_is_found(tmp_path):
    process = run_project(upgrade_project("destroyed-table" if HAS_TRIGGER else "set-up", tmp_path))
    assert_promise(process.returncode == 0, process.stderr, "nondeterministic_set_up" in process.stderr)
    assert_exact_resumption(process)


@mark_known_issue("the record of the `add` has a shifted number and another hash", is_deterministic=True)
def test_add_of_an_enum_key_after_a_constant_is_found(tmp_path):
    """A repeated `add`, which gives a wrong result, is not excused."""
    process = run_project(upgrade_project("enum-addend" if HAS_TRIGGER else "set-up", tmp_path))
    assert_promise(process.returncode == 0, process.stderr, "nondeterministic_set_up" in process.stderr)
    assert_exact_resumption(process)


def test_objects_of_saved_tasks_keep_their_identity_with_a_filled_cached_property(tmp_path):
    assert_exact_resumption(run_project(upgrade_project("cached", tmp_path)))


def test_identity_test_of_an_object_that_saved_tasks_have_changed_is_refused(tmp_path):
    stderr = run_project(upgrade_project("changed", tmp_path)).stderr
    assert "InputError" in stderr and "a copy of `search.origin`" in stderr


def test_table_finds_its_saved_counter_keys(tmp_path):
    assert_exact_resumption(run_project(upgrade_project("counters", tmp_path)))
