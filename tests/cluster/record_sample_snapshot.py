#!/usr/bin/env python3
"""Usage: record_sample_snapshot.py SNAPSHOT_ARCHIVE.tar.gz LOG_ARCHIVE.tar.gz

Records the job directories of a new format version for test_sample_snapshots.py. Never replace an archive.
"""

import contextlib
import json
import os
import shutil
import sys
import tarfile
import tempfile
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster
from object_job import ObjectJob
from processes import wait_until
from snapshot_format import SnapshotContents, read_snapshot

PROGRAM = "lifeline-sample-search"
SECOND_ROUND_PHASE_INDEX = 3
# A register, two accumulators, two records, a table, a constant, a user's type and a chosen home.
# Later versions also have the registry of constants.
OBJECT_TYPE_COUNTS = {1: 9, 2: 10, 3: 10, 4: 10, 5: 10}


def has_every_feature(contents: SnapshotContents) -> bool:
    return (
        contents.phase_index == SECOND_ROUND_PHASE_INDEX
        and min(contents.chunk_count, contents.outbox_chunk_count, contents.deferred_update_size) > 0
        and len(contents.object_types) == OBJECT_TYPE_COUNTS[contents.version]
    )


def copy_suitable_snapshot(cluster: Cluster, run_directory: Path) -> bool:
    assert not cluster.has_ended(), "no snapshot had every feature; run this command again"
    with contextlib.suppress(OSError):  # The job deletes its old snapshots.
        description = (cluster.job_directory / "job.json").read_text()
        for snapshot in json.loads(description)["snapshots"][:1]:
            name = f"snapshot-{snapshot['snapshot']}"
            copy = shutil.copytree(cluster.job_directory / "run-1" / name, run_directory / name)
            if has_every_feature(read_snapshot(copy)):
                (run_directory.parent / "job.json").write_text(description)
                return True
    shutil.rmtree(run_directory, ignore_errors=True)
    return False


def remove_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid = entry.gid = entry.mtime = 0
    entry.uname = entry.gname = ""
    return entry


def record_snapshot(cluster: Cluster, sample_directory: Path) -> None:
    cluster.start_nodes(6, "--snapshot-interval-s", 0.01, worker_count=1)
    wait_until(lambda: copy_suitable_snapshot(cluster, sample_directory / "run-1"), "a snapshot")
    for path in [*cluster.job_directory.glob("problem-*"), cluster.job_directory / "run-1/log-index"]:
        shutil.copy(path, sample_directory / path.relative_to(cluster.job_directory))


def record_client_logs(cluster: Cluster, sample_directory: Path) -> None:
    """Only the logs hold the last updates of the registers."""
    nodes = cluster.start_busy_nodes(2, worker_count=1)
    job = ObjectJob(cluster)
    for operation in ["create", "fetch_add"]:
        requests = [{"op": operation, "name": f"x/{index}", "value": index} for index in range(100)]
        for request in requests[90:] if operation == "create" else []:
            request["home"] = 2
        replies = job.run_client([{"op": "fetch_add", "name": "counter", "value": 1000}])
        assert all(reply["ok"] for reply in replies + job.run_client(requests))
    cluster.kill_nodes(nodes)
    ignore_names = shutil.ignore_patterns("token", "contacts.json", "timeline*")
    shutil.copytree(cluster.job_directory, sample_directory, ignore=ignore_names)


def record_archive(archive_path: Path, record_job: Callable[[Cluster, Path], None]) -> None:
    os.environ["LIFELINE_SAMPLE_RECORDING"] = "1"
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        cluster.program = PROGRAM
        sample_directory = cluster.directory / "sample"
        try:
            record_job(cluster, sample_directory)
        finally:
            cluster.kill_processes()
        with tarfile.open(archive_path, "x:gz") as archive:
            archive.add(sample_directory, "job", filter=remove_owner)


if __name__ == "__main__":
    record_archive(Path(sys.argv[1]), record_snapshot)
    record_archive(Path(sys.argv[2]), record_client_logs)
