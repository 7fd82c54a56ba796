"""A job that was moved, copied or restored uses its own solution files, and changes no other job's."""

import json
import os
import shutil
import signal
import tempfile
from pathlib import Path

import pytest
from processes import BIN_DIRECTORY, wait_until
from saved_job import (
    BESIDE_FILE_OPTIONS,
    PROGRAM,
    Project,
    get_mark_name,
    make_saved_project,
    read_files,
    resume_on_small_file_system,
    transfer_project,
    unpack_version_1_project,
)

FORBIDDEN_STAT_EXIT_CODE = 99
VERSION_1_ORIGINAL_DIRECTORY = "/tmp/lifeline-sample"  # The problem in the sample's archive has this path.

for_both_locations = pytest.mark.parametrize("is_beside_file", [False, True])


def test_job_directory_alone_holds_the_saved_solutions(cluster):
    project = make_saved_project(cluster)
    assert list(read_files(project.solution_path.parent).values()) == [b""]
    project.job_directory = shutil.move(project.job_directory, cluster.directory / "archive")
    shutil.rmtree(project.solution_path.parent)
    project.solution_path = cluster.directory / "leaves.jsonl"
    project.assert_resumed(*project.get_arguments())
    assert not project.list_parts()


def test_killed_job_resumes_on_a_file_system_with_space_for_one_solution_file(cluster):
    process = resume_on_small_file_system(cluster)
    process.assert_exit_code(0)
    assert "from snapshot" in process.read_stderr()


def test_unmoved_job_continues_in_its_file_beside_the_output(cluster):
    project = make_saved_project(cluster, is_beside_file=True)
    (part_path,) = project.solution_path.parent.iterdir()
    inode_number = part_path.stat().st_ino
    project.assert_resumed()
    assert project.list_solution_files() == [project.solution_path]
    assert project.solution_path.stat().st_ino == inode_number


def test_job_directory_moves_to_another_file_system_and_back(cluster):
    project = make_saved_project(cluster)
    original_path = project.job_directory
    if os.stat("/dev/shm").st_dev == original_path.stat().st_dev:
        pytest.skip("/dev/shm is no other file system")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        project.job_directory = shutil.move(original_path, Path(directory) / "job")
        for _ in range(2):
            project.suspend_after_progress()
        assert len(list(project.solution_path.parent.glob("*.part-*-4"))) == 1
        project.job_directory = shutil.move(project.job_directory, original_path)
    project.assert_resumed()


@for_both_locations
def test_job_that_is_moved_beside_another_keeps_its_own_path(cluster, is_beside_file):
    project = make_saved_project(cluster, 1, is_beside_file)
    other = Project(cluster, cluster.directory / "other")
    other.suspend_after_progress(*other.get_arguments())
    other_files = read_files(other.solution_path.parent)
    project.job_directory = project.job_directory.rename(other.directory / "moved-job")
    project.assert_resumed()
    assert read_files(other.solution_path.parent) == other_files


@pytest.mark.parametrize("is_backup_older", [True, False])
@for_both_locations
def test_backup_and_original_both_finish_after_a_transfer(cluster, is_backup_older, is_beside_file):
    source = make_saved_project(cluster, 1, is_beside_file)
    shutil.copytree(source.job_directory, source.directory / "backup")
    project = Project(cluster, shutil.copytree(source.directory, cluster.directory / "transferred"))
    shutil.rmtree(source.directory)
    (part_path,) = project.list_parts()
    if is_backup_older:  # The lines that the original has written since.
        part_path.write_bytes(part_path.read_bytes() + b"later line\n" * 100_000)
    contents = part_path.read_bytes()
    backup = Project(cluster, project.directory)
    backup.job_directory = project.directory / "backup"
    backup.suspend_after_progress()
    backup.assert_resumed()
    assert part_path.read_bytes() == contents
    project.assert_resumed()


@pytest.mark.parametrize("original_kind", ["transferred", "renamed", "beside_file", "version_1"])
def test_copy_of_a_transferred_job_directory_leaves_the_partial_file_of_the_original(cluster, original_kind):
    if original_kind == "version_1":
        project = unpack_version_1_project(cluster)
    else:
        project = transfer_project(make_saved_project(cluster, 2, original_kind == "beside_file"))
    if original_kind != "transferred":
        project.job_directory = project.job_directory.rename(project.directory / "renamed-job")
    part_path = max(project.list_parts(), key=lambda path: path.name[-1])
    contents = part_path.read_bytes()
    copy = Project(cluster, project.directory)
    copy.job_directory = shutil.copytree(project.job_directory, project.directory / "copy")
    copy.assert_resumed()
    copy.solution_path.unlink()
    assert part_path.read_bytes() == contents
    project.assert_resumed()


@pytest.mark.parametrize("copy_kind", ["complete", "beside_file", "without_partial_file"])
def test_copy_needs_no_access_to_the_original(cluster, copy_kind):
    """A stat() in the original's directory ends the process, where a stalled file system would block it."""
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libforbidden-stat.so'}"]
    original = make_saved_project(cluster, 2, copy_kind == "beside_file")
    copy = Project(cluster, shutil.copytree(original.directory, cluster.directory / "copy"))
    cluster.command_prefix.append(f"FORBIDDEN_PATH={original.directory}")
    original.resume_job().assert_exit_code(FORBIDDEN_STAT_EXIT_CODE)
    if copy_kind == "without_partial_file":
        (part_path,) = copy.list_parts()
        transit_path = part_path.rename(cluster.directory / "transit")
        process = copy.resume_job()
        process.assert_exit_code(1)
        assert f"{part_path} is missing" in process.read_stderr()
        transit_path.rename(part_path)
    copy.assert_resumed()


def test_node_on_a_clone_does_not_wait_for_the_file_system_of_the_original(cluster):
    """Like a block-level clone, a rename gives the same inode numbers under another path."""
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libforbidden-stat.so'}"]
    original = make_saved_project(cluster)
    original_id = json.loads((original.job_directory / "job.json").read_text())["job_id"]
    clone = Project(cluster, shutil.move(original.directory, cluster.directory / "clone"))
    cluster.command_prefix += [f"FORBIDDEN_PATH={original.directory}", "STALL_FORBIDDEN_STAT=1"]
    process = clone.resume_job("--nodes", 2)
    clone.assert_exact_answer(process)
    assert f"{original.job_directory} has not answered" in process.read_stderr()
    assert json.loads((clone.job_directory / "job.json").read_text())["job_id"] != original_id


def test_damaged_file_of_a_copy_fails_the_check_beside_an_intact_original(cluster):
    project = make_saved_project(cluster, 1)
    project.assert_resumed()
    copy = Project(cluster, shutil.copytree(project.directory, cluster.directory / "copy"))
    copy.assert_exact_answer(copy.resume_job())
    copy.solution_path.write_bytes(copy.solution_path.read_bytes()[:1000])
    process = copy.resume_job()
    process.assert_exit_code(1)
    assert f"{copy.solution_path} was changed" in process.read_stderr()


@pytest.mark.parametrize("is_newer_file_lost", [True, False])
def test_backup_that_is_restored_over_a_newer_job_resumes(cluster, is_newer_file_lost):
    project = make_saved_project(cluster, 1)
    backup_directory = shutil.copytree(project.directory, cluster.directory / "backup")
    project.suspend_after_progress()
    if is_newer_file_lost:
        project.list_parts()[0].unlink()
    shutil.copytree(backup_directory, project.directory, dirs_exist_ok=True)
    process = project.resume_job()
    project.assert_exact_answer(process)
    assert f"from snapshot 1 of run {1 if is_newer_file_lost else 2}" in process.read_stderr()


def test_backup_that_is_restored_over_a_damaged_partial_file_resumes(cluster):
    project = make_saved_project(cluster, 1)
    backup_directory = shutil.copytree(project.directory, cluster.directory / "backup")
    project.suspend_after_progress()
    (part_path,) = project.list_parts()
    part_path.write_bytes(bytes(part_path.stat().st_size))
    shutil.copytree(backup_directory, project.directory, dirs_exist_ok=True)
    project.assert_resumed()


def interrupt_takeover(cluster, project):
    """Kill a node in its first write to the file `target`, and return that file and `rest-M`."""
    (part_path,) = project.list_parts()
    # The write intent of a killed node makes the takeover move the lines to a new file.
    part_path.with_name(f".{part_path.name.replace('.part-', '.run-')}.writer-{2**40}-0").touch()
    command_prefix = cluster.command_prefix
    cluster.command_prefix = [
        *command_prefix,
        "SLOW_STORAGE_BYTES_PER_SECOND=1",
        "SLOW_STORAGE_PATH_TEXT=.target",
    ]
    node = cluster.start_node("--job-dir", project.job_directory, program=PROGRAM)
    cluster.command_prefix = command_prefix
    (target_path,) = wait_until(lambda: list(part_path.parent.glob(".*.target")), "the start of the move")
    cluster.kill_nodes([node])
    (rest_path,) = part_path.parent.glob(".*.rest-*")
    return [target_path, rest_path]


@pytest.mark.parametrize("damage", ["zeroed", "truncated", "none"])
def test_backup_resumes_over_a_damaged_interrupted_takeover(cluster, damage):
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-storage.so'}"]
    project = make_saved_project(cluster)
    backup_directory = shutil.copytree(project.directory, cluster.directory / "backup")
    project.suspend_after_progress()
    for path in interrupt_takeover(cluster, project):
        if damage != "none":
            path.write_bytes(bytes(path.stat().st_size if damage == "zeroed" else 0))
    shutil.copytree(backup_directory, project.directory, dirs_exist_ok=True)
    process = project.resume_job()
    project.assert_exact_answer(process)
    assert ("from snapshot 1 of run 3" if damage == "none" else "from snapshot") in process.read_stderr()


@pytest.mark.parametrize("damage", ["deleted", "truncated"])
def test_backup_resumes_over_a_finished_job_that_has_lost_its_solution_file(cluster, damage):
    project = make_saved_project(cluster)
    backup_directory = shutil.copytree(project.directory, cluster.directory / "backup")
    project.assert_resumed()
    moved_path = project.solution_path.rename(cluster.directory / "moved.jsonl")
    project.run_tool("restart").assert_exit_code(1)
    moved_path.rename(project.solution_path)
    shutil.copytree(backup_directory, project.directory, dirs_exist_ok=True)
    project.run_tool("restart").assert_exit_code(1)
    if damage == "deleted":
        project.solution_path.unlink()
    else:
        os.truncate(project.solution_path, 1000)
    project.resume_job().assert_exit_code(1)
    files = read_files(project.directory)
    tool = project.run_tool("restart")
    tool.assert_exit_code(1)
    assert read_files(project.directory) == files
    result_path = project.job_directory / "result.json"
    assert f"move {result_path}" in tool.read_stderr()
    result_path.rename(cluster.directory / "result.json")
    project.assert_resumed()


@pytest.mark.parametrize("source_state", ["empty", "write intent", "deleted"])
def test_start_before_the_arrival_of_the_partial_file_can_be_repeated(cluster, source_state):
    # The first snapshot may precede the receipt of the first write.
    source = make_saved_project(cluster, 2, is_beside_file=True)
    (source_part_path,) = source.list_parts()
    transit_path = source_part_path.rename(cluster.directory / source_part_path.name)
    project = Project(cluster, cluster.directory / "target")
    project.solution_path.parent.mkdir(parents=True)
    source.job_directory.rename(project.job_directory)
    if source_state == "write intent":
        source_part_path.with_name(f".{transit_path.name.replace('.part-', '.run-')}.writer-1-0").touch()
    elif source_state == "deleted":
        shutil.rmtree(source.directory)
    part_path = project.solution_path.with_name(transit_path.name)
    process = project.resume_job()
    process.assert_exit_code(1)
    transit_path.rename(part_path)
    project.assert_resumed()
    assert f"{part_path} is missing" in process.read_stderr()
    assert project.list_parts() == [part_path]


@pytest.mark.parametrize("is_beside_file", [False, True])
@pytest.mark.parametrize("is_same_path", [False, True])
@pytest.mark.parametrize("is_preallocated", [False, True])
def test_start_during_the_transfer_of_the_partial_file_can_be_repeated(
    cluster, is_beside_file, is_same_path, is_preallocated
):
    source = make_saved_project(cluster, 2, is_beside_file)
    project = transfer_project(source)
    if is_same_path:
        project = Project(cluster, project.directory.rename(source.directory))
    (part_path,) = project.list_parts()
    contents = part_path.read_bytes()
    part_path.write_bytes(contents[:1000].ljust(len(contents) * is_preallocated, b"\0"))
    process = project.resume_job()
    process.assert_exit_code(1)
    part_path.write_bytes(contents)
    project.assert_resumed()
    assert f"{part_path} {'was changed' if is_preallocated else 'is truncated'}" in process.read_stderr()


def test_moved_job_without_its_partial_file_restarts_from_the_root_tasks(cluster):
    project = make_saved_project(cluster, 2)
    project.list_parts()[0].unlink()
    project.job_directory = project.job_directory.rename(project.directory / "moved-job")
    project.resume_job().assert_exit_code(1)
    project.run_tool("restart", "--from-root").assert_exit_code(0)
    project.assert_exact_answer(project.resume_job())


def test_job_of_release_0_1_finds_the_partial_file_that_was_copied_with_it(cluster):
    project = unpack_version_1_project(cluster)
    preload = f"LD_PRELOAD={BIN_DIRECTORY / 'libforbidden-stat.so'}"
    cluster.command_prefix = ["env", preload, f"FORBIDDEN_PATH={VERSION_1_ORIGINAL_DIRECTORY}"]
    project.assert_resumed()


def test_copy_of_an_upgraded_job_without_a_new_snapshot_finds_its_lines(cluster):
    project = unpack_version_1_project(cluster)
    node = cluster.start_node("--job-dir", project.job_directory, *project.get_arguments(), program=PROGRAM)
    wait_until(lambda: [path for path in project.list_parts() if path.name.endswith("-3")], "the takeover")
    node.send_signal(signal.SIGKILL)
    node.wait_for_exit()
    original_directory = project.job_directory
    project.job_directory = shutil.copytree(original_directory, project.directory / "copy")
    shutil.rmtree(original_directory)
    project.assert_resumed()


def test_run_on_seed_members_survives_a_restart_on_the_abandoned_directory(cluster):
    project = Project(cluster, cluster.directory / "project")
    project.solution_path.parent.mkdir(parents=True)
    cluster.program, cluster.job_directory = PROGRAM, project.job_directory
    (node,) = cluster.start_busy_nodes(1, *project.get_arguments(), worker_count=1)
    for index in range(2):  # The contact file then names no member.
        options = ["--seed", node.get_address(), "--token-file", project.job_directory / "token"]
        successor = cluster.start_node(*options, "--job-dir", f"private-{index}", worker_count=1)
        successor.wait_for_event("first_task")
        contacts_path = project.job_directory / "run-1/contacts.json"
        wait_until(lambda: "has_seed_members" in contacts_path.read_text(), "a refresh of the contact file")
        cluster.remove_nodes([node])
        node = successor
    cluster.signal_nodes([node], signal.SIGSTOP)  # So that the run does not finish meanwhile.
    (part_path,) = project.list_parts()
    project.assert_exact_answer(project.resume_job())
    assert part_path.exists()
    node.send_signal(signal.SIGCONT)
    node.assert_exit_code(0)


def remove_path_bytes(project):
    """Make job.json like that of release 0.2."""
    description = json.loads((project.job_directory / "job.json").read_text())
    del description["checksum"]
    description["solutions"].pop("path_bytes", None)
    (project.job_directory / "job.json").write_text(json.dumps(description))


@pytest.mark.parametrize("has_recorded_bytes", [True, False])
def test_moved_job_keeps_a_file_name_that_is_not_utf8(cluster, has_recorded_bytes):
    name = os.fsdecode(b"l\xf6sungen.jsonl")
    project = Project(cluster, cluster.directory / "project")
    project.solution_path = project.solution_path.with_name(name)
    project.suspend_after_progress(*project.get_arguments(), *BESIDE_FILE_OPTIONS * (not has_recorded_bytes))
    if not has_recorded_bytes:
        remove_path_bytes(project)
    project = Project(cluster, project.directory.rename(cluster.directory / "moved"))
    project.solution_path = project.solution_path.with_name(name)
    old_parts = [] if has_recorded_bytes else project.list_parts()
    project.assert_resumed()
    project.assert_exact_answer(project.resume_job())
    marks = [path.with_name(get_mark_name(path.name)) for path in old_parts]
    assert set(project.list_solution_files()) == {project.solution_path, *old_parts, *marks}


@for_both_locations
def test_copy_without_its_description_does_not_write_to_the_original_path(cluster, is_beside_file):
    original = make_saved_project(cluster, 1, is_beside_file)
    original_files = read_files(original.directory)
    copy = Project(cluster, shutil.copytree(original.directory, cluster.directory / "copy"))
    (copy.job_directory / "job.json").unlink()
    copy.run_tool("restart", "--accept-build").assert_exit_code(0)
    process = copy.resume_job()
    process.assert_exit_code(1)
    assert str(copy.solution_path) in process.read_stderr()
    copy.assert_resumed(*copy.get_arguments())
    assert read_files(original.directory) == original_files


def test_backup_of_a_running_job_resumes_over_a_later_snapshot_of_its_run(cluster):
    project = Project(cluster, cluster.directory / "project")
    project.solution_path.parent.mkdir(parents=True)
    cluster.program, cluster.job_directory = PROGRAM, project.job_directory
    node = cluster.start_node("--checkpoint-interval-ms", 20, *project.get_arguments(), worker_count=1)
    wait_until(lambda: project.measure_output_size() > 10_000, "solutions")
    cluster.take_snapshot()
    node.send_signal(signal.SIGSTOP)
    wait_until(lambda: "(stopped)" in Path(f"/proc/{node.pid}/status").read_text(), f"the stop of {node}")
    backup = Project(cluster, shutil.copytree(project.directory, cluster.directory / "backup"))
    node.send_signal(signal.SIGCONT)
    wait_until(lambda: project.measure_output_size() > backup.measure_output_size() + 50_000, "new lines")
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    shutil.copytree(backup.directory, project.directory, dirs_exist_ok=True)
    process = project.resume_job()
    project.assert_exact_answer(process)
    assert "from snapshot 1 of run 1" in process.read_stderr()


def test_backup_of_version_1_ignores_the_snapshot_of_another_build(cluster):
    project = unpack_version_1_project(cluster)
    other_build_path = shutil.copy(BIN_DIRECTORY / PROGRAM, cluster.directory / "other-build")
    with open(other_build_path, "ab") as other_build:
        other_build.write(b"\0")
    node = cluster.start_node("--job-dir", project.job_directory, program=str(other_build_path))
    node.wait_for_event("first_task")
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    process = unpack_version_1_project(cluster).resume_job()
    project.assert_exact_answer(process)
    assert "another build" in process.read_stderr() and "from snapshot 1 of run 2" in process.read_stderr()


def test_backup_of_version_1_resumes_over_an_upgraded_job_without_partial_files(cluster):
    project = unpack_version_1_project(cluster)
    for _ in range(2):  # The first snapshot may precede the receipt of the first write.
        project.suspend_after_progress()
    for part_path in project.list_parts():
        part_path.unlink()
    unpack_version_1_project(cluster).assert_resumed()


def test_job_keeps_the_replacement_character_that_an_earlier_build_put_into_its_file_name(cluster):
    name, replaced_name = os.fsdecode(b"l\xf6sungen.jsonl"), "l\ufffdsungen.jsonl"
    project = Project(cluster, cluster.directory / "project")
    project.solution_path = project.solution_path.with_name(name)
    project.suspend_after_progress(*project.get_arguments(), *BESIDE_FILE_OPTIONS)
    remove_path_bytes(project)
    (part_path,) = project.list_parts()
    part_path.rename(part_path.with_name(part_path.name.replace(name, replaced_name)))
    project.solution_path = project.solution_path.with_name(replaced_name)
    project.assert_resumed()
