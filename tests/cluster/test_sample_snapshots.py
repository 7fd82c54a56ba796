"""Every release resumes the job directories in tests/cluster/snapshots, which earlier builds wrote."""

import json
import shutil
from pathlib import Path

import pytest

from object_job import ObjectJob
from record_sample_snapshot import PROGRAM, has_every_feature
from saved_job import Project
from snapshot_format import read_snapshot

ARCHIVE_NAMES = [f"version-{version}.tar.gz" for version in range(1, 6)]
LEAF_COUNT = 2000


def unpack_archive(cluster, name):
    shutil.unpack_archive(Path(__file__).parent / "snapshots" / name, cluster.directory)


@pytest.fixture(name="snapshot_directory", params=ARCHIVE_NAMES)
def unpack_sample(cluster, request):
    unpack_archive(cluster, request.param)
    (snapshot_directory,) = cluster.job_directory.glob("run-1/snapshot-*")
    return snapshot_directory


def resume_job(cluster, node_count):
    """Return the result. Only leaves that ran in the recorded job count in `recorded_leaf_count`."""
    cluster.run_tool("restart", "--accept-build", "--timeout-s", 0.1).assert_exit_code(0)
    options = ["--nodes", node_count, "--workers", 2, "--json", "--job-dir", cluster.job_directory]
    process = cluster.run_process(PROGRAM, "run", *options)
    process.assert_exit_code(0)
    document = json.loads(process.read_stdout())
    assert document["statistics"]["task_count"] == 2 * (LEAF_COUNT + LEAF_COUNT // 8)
    return document["result"]


def make_round_result(first_index, claim_count, recorded_leaf_count):
    indices = range(first_index, first_index + LEAF_COUNT)
    return {
        "weight_sum": sum([2, 3, 5, 7][index % 4] * index for index in indices),
        "claim_count": claim_count,
        "recorded_leaf_count": recorded_leaf_count,
        "residues": {"0": LEAF_COUNT // 2, "1": LEAF_COUNT // 2},
    }


def test_sample_has_the_documented_format_and_every_feature(snapshot_directory):
    assert has_every_feature(read_snapshot(snapshot_directory))


@pytest.mark.sanitizer
@pytest.mark.parametrize("node_count", [1, 3])
def test_sample_resumes_to_the_exact_result(cluster, snapshot_directory, node_count):
    result = resume_job(cluster, node_count)
    recorded_leaf_count = result["second_round"]["recorded_leaf_count"]
    assert 0 < recorded_leaf_count < LEAF_COUNT
    assert result == {
        "first_round": make_round_result(0, 100, LEAF_COUNT),
        "second_round": make_round_result(LEAF_COUNT, 0, recorded_leaf_count),
        "counter": 42,
        "total": sum(range(2 * LEAF_COUNT)),
        "largest": [4000, 3999, 3998],
        "minimum_witness": "leaf 77",
        "maximum": 0.5,
        "journal": ["first", "0", "2000"],
    }


def test_start_from_the_root_tasks_is_distinguishable(cluster, snapshot_directory):
    next(snapshot_directory.glob("*-1")).unlink()
    cluster.run_tool("restart", "--from-root", "--timeout-s", 0.1).assert_exit_code(0)
    assert resume_job(cluster, 1)["first_round"] == make_round_result(0, 100, 0)


def test_snapshot_of_version_1_with_ambiguous_types_is_refused_and_kept(cluster):
    unpack_archive(cluster, "version-1.tar.gz")
    cluster.run_tool("restart", "--accept-build", "--timeout-s", 0.1).assert_exit_code(0)
    options = ["--nodes", 2, "--workers", 1, "--job-dir", cluster.job_directory]
    process = cluster.run_process("lifeline-ambiguous-search", "run", *options)
    process.assert_exit_code(1)
    for text in ["ambiguous_snapshot", "TopK<unsigned int, 3ul, std::less", "3ul, std::greater"]:
        assert text in process.read_stderr()
    assert resume_job(cluster, 1)["first_round"] == make_round_result(0, 100, LEAF_COUNT)


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("sample", "update_count", "has_loss"),
    [
        ("3-journals", 2, False),
        ("3-root-journals", 1, False),
        ("3-replay", 1, False),
        ("3-marker", 1, True),
        ("4-logs", 2, False),
        ("5-logs", 2, False),
    ],
)
def test_sample_keeps_the_stored_updates_of_clients(cluster, monkeypatch, sample, update_count, has_loss):
    """In each update, a client added I to `x/I` and 1000 to `counter`. From `x/90`, the home is chosen.

    journals       A snapshot, the replay file with the first update, and the journals with the second.
    root-journals  Journals, and no snapshot.
    replay         A snapshot, and the replay file of a killed run.
    marker         A snapshot with the first update. Only a marker remains of the second.
    logs           A snapshot, and the client logs of a killed run.
    """
    unpack_archive(cluster, f"version-{sample}.tar.gz")
    restart = cluster.run_tool("restart", "--accept-build", "--timeout-s", 0.1)
    restart.assert_exit_code(0)
    assert ("some client journals are missing" in restart.read_stderr()) == has_loss
    job = ObjectJob(cluster)
    monkeypatch.setenv("LIFELINE_SAMPLE_RECORDING", "1")  # The job then outlasts the reads.
    reads = [{"op": "read", "name": f"x/{index}"} for index in range(100)]
    for client_options in [["--monitor"], []]:  # The first run saves nothing.
        nodes = [cluster.start_node(worker_count=1, program=PROGRAM)]
        cluster.wait_for_members(nodes)
        replies = job.run_client(reads, *client_options)
        assert [reply.get("value") for reply in replies] == [update_count * index for index in range(100)]
        cluster.kill_nodes(nodes)
    monkeypatch.delenv("LIFELINE_SAMPLE_RECORDING")
    result = resume_job(cluster, 2)
    assert result["counter"] == 42 + 1000 * update_count
    assert result["total"] == sum(range(2 * LEAF_COUNT))
    assert result["journal"] == ["first", "0", "2000"]


@pytest.mark.parametrize("version", [3, 4])
def test_sample_completes_its_solution_file(cluster, version):
    """The job of version 4 was killed, so its partial file has lines beyond the snapshot."""
    unpack_archive(cluster, f"version-{version}-solutions.tar.gz")
    project = Project(cluster, cluster.directory / "project")
    project.run_tool("restart", "--accept-build").assert_exit_code(0)
    (part_path,) = project.list_parts()
    contents = part_path.read_bytes()
    project.suspend_after_progress()
    assert part_path.read_bytes() == contents
    part_path.unlink()  # The lines are now in the job directory.
    project.assert_resumed()


@pytest.mark.parametrize("version", [3, 4])
def test_unmoved_sample_continues_in_its_partial_file(cluster, version):
    unpack_archive(cluster, f"version-{version}-solutions.tar.gz")
    project = Project(cluster, cluster.directory / "project")
    description_path = project.job_directory / "job.json"
    description = json.loads(description_path.read_text())
    del description["checksum"]
    description["solutions"].update(
        path=str(project.solution_path),
        job_directory=str(project.job_directory),
        job_directory_inode=project.job_directory.stat().st_ino,
    )
    description_path.write_text(json.dumps(description))
    inode_number = project.list_parts()[0].stat().st_ino
    project.run_tool("restart", "--accept-build").assert_exit_code(0)
    project.assert_resumed()
    assert project.list_solution_files() == [project.solution_path]
    # The killed writer of version 4 has left an intent, so its lines are moved to a new file.
    assert (project.solution_path.stat().st_ino == inode_number) == (version == 3)


UPGRADE_PROGRAM = "lifeline-upgrade-search"
UPGRADE_RESULT = {
    "result": {"cost": 7, "recorded_task_count": 1},
    "zero_count": 2,
    "wide_key_count": 2,
    "wide_sum_high_bits": 10,
    "entry": 42,
}


def resume_upgrade_sample(cluster):
    cluster.run_tool("restart", "--accept-build", "--timeout-s", 0.1).assert_exit_code(0)
    options = ["--nodes", 3, "--workers", 1, "--json", "--job-dir", cluster.job_directory]
    return json.loads(cluster.run_process(UPGRADE_PROGRAM, "run", *options).read_stdout())


@pytest.fixture(name="upgrade_sample")
def unpack_upgrade_sample(cluster):
    unpack_archive(cluster, "version-1-upgrade.tar.gz")


@pytest.mark.usefixtures("upgrade_sample")
def test_version_1_keeps_its_names_and_loses_the_bound_of_a_rolled_back_task(cluster):
    assert resume_upgrade_sample(cluster)["result"] == UPGRADE_RESULT


@pytest.mark.usefixtures("upgrade_sample")
def test_read_of_a_bound_of_version_1_fails_and_the_job_stays_resumable(cluster, monkeypatch):
    monkeypatch.setenv("LIFELINE_SAMPLE_READS_BOUND", "1")
    error = resume_upgrade_sample(cluster)["error"]
    assert "rolled_back_update_read" in error and '"bound"' in error
    monkeypatch.delenv("LIFELINE_SAMPLE_READS_BOUND")
    assert resume_upgrade_sample(cluster)["result"] == UPGRADE_RESULT
