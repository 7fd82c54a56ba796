"""A job with saved work never starts from the root tasks by itself, and keeps what it cannot read."""

import json
import os
import random
import shutil
import signal
from pathlib import Path

import pytest
from processes import BIN_DIRECTORY, wait_until
from saved_job import (
    LEAF_COUNT,
    PROGRAM,
    SEARCH_ARGUMENTS,
    Project,
    get_mark_name,
    make_saved_project,
    read_files,
)

SEED = int(os.environ.get("LIFELINE_DAMAGE_SEED", 1))


@pytest.fixture(name="project")
def create_project(cluster):
    return make_saved_project(cluster)


def damage_contents(contents, generator):
    offset = generator.randrange(len(contents))
    flipped = bytearray(contents)
    flipped[offset] ^= 1 << generator.randrange(8)
    return generator.choice(
        [b"", contents[:offset], contents[:offset].ljust(len(contents), b"\0"), bytes(flipped)]
    )


def assert_unchanged(project, files):
    current_files = read_files(project.directory)
    for path, contents in files.items():
        if path.name not in ("epoch", "processes.jsonl", "timeline.jsonl"):
            assert current_files.get(path) == contents, f"{path} was changed or deleted"


def check_fault(project, path, damaged_contents):
    """`damaged_contents` is None for a file that is missing. After an error, the file arrives."""
    contents = path.read_bytes()
    if damaged_contents is None:
        path.unlink()
    else:
        path.write_bytes(damaged_contents)
    files = read_files(project.directory)
    has_ended = (project.job_directory / "result.json").exists()
    latest_snapshot = project.list_snapshots()[-1]
    process = project.resume_job()
    assert "from the root tasks" not in process.read_stderr()
    if process.get_exit_code() == 0:
        project.assert_exact_answer(process)
        # The job has taken no snapshot, so it has had no reason to delete one.
        assert_unchanged(project, {name: files[name] for name in files if "snapshot-" in str(name)})
        assert has_ended or latest_snapshot not in path.parents or path.name in process.read_stderr()
        return "exact"
    process.assert_exit_code(1)
    assert path.name in process.read_stderr()
    has_failed = not has_ended and (project.job_directory / "result.json").exists()
    if "starting run" in process.read_stderr():  # A run has recorded itself before it met the fault.
        files = {name: files[name] for name in files if name.name not in ("job.json", "token")}
    assert_unchanged(project, files)
    path.write_bytes(contents)
    if has_failed:
        project.run_tool("restart").assert_exit_code(0)
    process = project.resume_job()
    project.assert_exact_answer(process)
    assert "from the root tasks" not in process.read_stderr()
    return "error"


@pytest.mark.parametrize("is_missing", [False, True])
@pytest.mark.parametrize("state", ["one snapshot", "two snapshots", "finished"])
def test_each_file_in_turn_gives_the_exact_answer_or_a_named_error(cluster, state, is_missing):
    generator = random.Random(f"{SEED} {state}")
    original = make_saved_project(cluster, 2 if state == "two snapshots" else 1)
    if state == "finished":
        original.assert_resumed()
    template = original.directory.rename(cluster.directory / "template")
    outcomes = set()
    for index, (name, contents) in enumerate(sorted(read_files(template).items())):
        # Without its end, a run is taken for dead only after a timeout, which other tests cover.
        if (contents or is_missing) and (name.name != "end.json" or SEED != 1):
            project = Project(cluster, shutil.copytree(template, cluster.directory / f"trial-{index}"))
            print("file:", name)
            damaged_contents = None if is_missing else damage_contents(contents, generator)
            outcomes.add(check_fault(project, project.directory / name, damaged_contents))
    assert outcomes == {"exact", "error"}


def test_slow_refusal_of_a_damaged_file_is_no_suspension(cluster, project):
    """A pipe delays the founder's read until the founder has written its contacts."""
    path = project.job_directory / "run-2" / "log-index"
    path.unlink()
    os.mkfifo(path)
    options = ["--nodes", 1, "--job-dir", project.job_directory, *project.get_arguments()]
    process = cluster.start_process(PROGRAM, "run", *options)
    wait_until((project.job_directory / "run-3" / "contacts.json").exists, "the founder's contacts")
    pipe = os.open(path, os.O_RDWR)
    path.unlink()
    os.close(pipe)
    process.assert_exit_code(1)
    assert "suspended" not in process.read_stderr()


def test_check_detects_a_deleted_snapshot_and_a_lost_line(project):
    files = read_files(project.directory)
    shutil.rmtree(project.list_snapshots()[0])
    with pytest.raises(AssertionError, match="snapshot-1"):
        assert_unchanged(project, files)
    process = project.resume_job()
    project.solution_path.write_text(project.solution_path.read_text().split("\n", 1)[1])
    with pytest.raises(AssertionError):
        project.assert_exact_answer(process)


@pytest.mark.parametrize("pattern", ["run-*/snapshot-*/manifest", "run-*/snapshot-*", "run-2", "run-*"])
def test_nodes_that_start_during_a_transfer_stop_and_delete_nothing(cluster, project, pattern):
    late_paths = {
        path: cluster.directory / f"late-{path.stat().st_ino}" for path in project.job_directory.glob(pattern)
    }
    for path, late_path in late_paths.items():
        path.rename(late_path)
    files = read_files(project.directory)
    options = ["--job-dir", project.job_directory, *project.get_arguments()]
    for node in [cluster.start_node(*options, program=PROGRAM) for _ in range(3)]:
        node.assert_exit_code(1, timeout_s=10)
        assert "run-2" in node.read_stderr() and "lifeline restart --from-root" in node.read_stderr()
    assert_unchanged(project, files)
    for path, late_path in late_paths.items():
        late_path.rename(path)
    project.assert_resumed()


def test_unreadable_snapshot_outlives_later_ones(project):
    manifest_path = project.list_snapshots()[-1] / "manifest"
    manifest_path.unlink()
    files = read_files(manifest_path.parent)
    for _ in range(3):
        project.suspend_after_progress()
    assert [path.parent.name for path in project.list_snapshots()] == ["run-2", "run-4", "run-5"]
    assert read_files(manifest_path.parent) == files
    project.assert_resumed()


def test_only_restart_from_root_discards_saved_work(project):
    for snapshot in project.list_snapshots():
        (snapshot / "manifest").write_text("")
    project.run_tool("restart").assert_exit_code(0)
    project.resume_job().assert_exit_code(1)
    project.run_tool("restart", "--from-root").assert_exit_code(0)
    process = project.resume_job()
    project.assert_exact_answer(process)
    assert "from the root tasks" in process.read_stderr() and len(project.list_snapshots()) == 2


def test_empty_job_description_admits_no_build_until_it_is_accepted(cluster, project):
    (project.job_directory / "job.json").write_text("")
    other_build = cluster.directory / "other-build"
    other_build.write_bytes((BIN_DIRECTORY / PROGRAM).read_bytes() + b"\0")
    other_build.chmod(0o700)
    for command in ("run", "node"):
        process = cluster.run_process(
            other_build, command, "--job-dir", project.job_directory, *project.get_arguments()
        )
        process.assert_exit_code(1)
        assert "job.json" in process.read_stderr() and "--accept-build" in process.read_stderr()
    project.run_tool("restart").assert_exit_code(1)
    project.run_tool("restart", "--accept-build").assert_exit_code(0)
    project.resume_job(LEAF_COUNT + 1).assert_exit_code(1)
    process = project.resume_job(program=str(other_build))
    project.assert_exact_answer(process)
    assert "from snapshot 1 of run 2" in process.read_stderr()


def test_running_job_survives_the_damage_of_all_its_records(cluster, search):
    nodes = search.start_job(2)
    for name in ("job.json", "result.json", "run-1/contacts.json"):
        (cluster.job_directory / name).write_text("damaged")
    search.accelerate()
    search.release_final_task()
    for node in nodes:
        node.assert_exit_code(0)
    assert cluster.read_result()["result"] == search.get_result()


def test_backups_inside_the_directory_are_not_taken_for_the_job(project):
    backups = [
        shutil.copytree(project.job_directory / "run-1", project.job_directory / "run-20270108"),
        shutil.copytree(project.list_snapshots()[0], project.job_directory / "run-2" / "snapshot-20270108"),
    ]
    files = [read_files(backup) for backup in backups]
    for _ in range(2):
        project.suspend_after_progress()
    assert "from snapshot 1 of run 2" in project.cluster.nodes[-2].read_stderr()
    assert project.assert_resumed()["statistics"]["run_count"] == 5
    assert [read_files(backup) for backup in backups] == files


@pytest.mark.parametrize("is_copy_first", [True, False])
@pytest.mark.parametrize("copies_output", [True, False])
@pytest.mark.parametrize("is_beside_file", [False, True])
def test_copy_and_original_both_finish(cluster, copies_output, is_copy_first, is_beside_file):
    project = make_saved_project(cluster, 2, is_beside_file)
    old_names = {path.name for path in project.solution_path.parent.iterdir() if is_beside_file}
    if copies_output:
        copy = Project(cluster, shutil.copytree(project.directory, cluster.directory / "copy"))
    else:
        copy = Project(cluster, project.directory)
        copy.job_directory = shutil.copytree(project.job_directory, project.directory / "copy")
    jobs = [copy, project] if is_copy_first else [project, copy]
    jobs[0].suspend_after_progress()
    for job in jobs:
        job.assert_resumed()
    for job in jobs:
        kept_names = {*old_names, *map(get_mark_name, old_names)} if job is copy and copies_output else set()
        assert {path.name for path in job.list_solution_files()} == {job.solution_path.name, *kept_names}
        job.assert_exact_answer(job.resume_job())


@pytest.mark.parametrize("gives_arguments", [True, False])
def test_moved_project_resumes_and_is_verified(cluster, project, gives_arguments):
    inode_number = project.list_parts()[0].stat().st_ino
    moved = Project(cluster, project.directory.rename(cluster.directory / "moved"))
    document = moved.assert_resumed(*(moved.get_arguments() if gives_arguments else []))
    assert document["solutions"]["path"] == str(moved.solution_path)
    assert moved.solution_path.stat().st_ino == inode_number
    archived = Project(cluster, moved.directory.rename(cluster.directory / "archived"))
    archived.assert_exact_answer(archived.resume_job(*(archived.get_arguments() if gives_arguments else [])))


@pytest.mark.parametrize("is_beside_file", [False, True])
def test_solution_path_changes_only_with_the_partial_file_or_the_marker(cluster, is_beside_file):
    project = make_saved_project(cluster, 2, is_beside_file)
    (part_path,) = project.solution_path.parent.iterdir()
    project.solution_path = project.solution_path.with_name("other.jsonl")
    process = project.resume_job(*project.get_arguments())
    process.assert_exit_code(1)
    assert "leaves.jsonl.part-*" in process.read_stderr()
    part_path.rename(part_path.with_name(part_path.name.replace("leaves", "other")))
    project.assert_resumed(*project.get_arguments())


def test_zeroed_block_of_the_partial_file_fails_the_job(project):
    (part_path,) = project.list_parts()
    with part_path.open("r+b") as part:
        part.seek(4096)
        part.write(bytes(4096))
    process = project.resume_job()
    process.assert_exit_code(1)
    assert f"{part_path} was changed" in process.read_stderr() and not project.solution_path.exists()


@pytest.mark.parametrize("command", ["run", "node"])
def test_finished_job_verifies_its_solution_file(cluster, command):
    project = make_saved_project(cluster, 1)
    solutions = project.assert_resumed()["solutions"]
    sequential_path = cluster.directory / "sequential.jsonl"
    arguments = [LEAF_COUNT, *SEARCH_ARGUMENTS[-2:], "--json", "--solutions", sequential_path]
    sequential_document = json.loads(cluster.run_process(PROGRAM, "sequential", *arguments).read_stdout())
    assert solutions == {**sequential_document["solutions"], "path": str(project.solution_path)}
    assert (solutions["line_count"], solutions["size"]) == (LEAF_COUNT, sequential_path.stat().st_size)
    text = sequential_path.read_text()
    for contents, message in [(text, None), (text.replace("[7,", "[8,"), "changed"), (None, "deleted")]:
        project.solution_path.write_text(contents) if contents else project.solution_path.unlink()
        process = cluster.run_process(PROGRAM, command, "--job-dir", project.job_directory)
        process.assert_exit_code(1 if message else 0)
        assert not message or f"{project.solution_path} was {message}" in process.read_stderr()


def test_partial_file_is_the_only_copy_through_suspensions_and_kills(cluster):
    project = make_saved_project(cluster, 2)
    node = cluster.start_node(
        "--job-dir", project.job_directory, "--checkpoint-interval-ms", 20, program=PROGRAM
    )
    node.wait_for_event("first_task")
    project.run_tool("snapshot").assert_exit_code(0)
    node.send_signal(signal.SIGKILL)
    project.suspend_after_progress()
    part_path, marker_path = project.list_solution_files()
    assert part_path.name.endswith("-4") and marker_path.stat().st_size == 0
    project.assert_resumed()
    assert project.list_solution_files() == [project.solution_path]


@pytest.mark.parametrize("is_damaged", [False, True])
def test_job_that_release_0_1_suspended_resumes_at_another_path(cluster, is_damaged):
    """Two runs of that release, with SEARCH_ARGUMENTS, wrote the sample. Each left a partial file."""
    shutil.unpack_archive(Path(__file__).parent / "snapshots/version-1-solutions.tar.gz", cluster.directory)
    project = Project(cluster, cluster.directory / "project")
    project.run_tool("restart", "--accept-build").assert_exit_code(0)
    if is_damaged:
        (part_path,) = project.solution_path.parent.glob("*.part-*-2")
        part_path.write_bytes(bytes(4096) + part_path.read_bytes()[4096:])
        assert f"{part_path} was changed" in project.resume_job(*project.get_arguments()).read_stderr()
    else:
        project.suspend_after_progress(*project.get_arguments())
        for part_path in project.solution_path.parent.glob("*.part-*[0-9]"):
            part_path.unlink()
        assert len(project.list_parts()) == 1
        project.assert_resumed()
