"""A run that members with --seed have founded cannot save. It answers no client, deletes nothing of the
saved job, and gives way to the next node with the job directory."""

import json
import signal

import pytest

from processes import wait_until
from saved_job import PROGRAM, Project

RUN_OPTIONS = ["--replicas", 1, "--recovery-timeout-s", 3, "--checkpoint-interval-ms", 50]


class SeedJob:
    """With one replica of each shard, the crash of any member with workers ends a run."""

    def __init__(self, cluster, seed_address):
        self.cluster = cluster
        self.seed_address = seed_address
        self.members = []

    def get_seed_options(self, address=None):
        address = address or self.members[0].get_address()
        return ["--seed", address, "--token-file", self.cluster.job_directory / "token"]

    def add_members(self, member_count, seed_address):
        for _ in range(member_count):
            options = ["--job-dir", f"private-{len(self.cluster.nodes)}"]
            options += self.get_seed_options(seed_address)
            self.members.append(self.cluster.start_node(*options, worker_count=1))

    def start_writer(self, *arguments):
        options = [*RUN_OPTIONS, "--listen", self.seed_address]
        return self.cluster.start_node(*options, *arguments, worker_count=0)

    def start_job(self, member_count, *arguments):
        writer = self.start_writer(*arguments)
        writer.wait_for_event("founded")
        self.add_members(member_count, self.seed_address)
        self.wait_for_run(1, [writer])
        return writer

    def wait_for_run(self, run_count, writers=()):
        """Wait until all members are in the run, and most of them vote."""

        def has_run():
            tool = self.cluster.run_process("lifeline", "status", "--json", *self.get_seed_options())
            status = json.loads(tool.read_stdout() or "{}")
            nodes = status.get("nodes", [])
            return (
                status.get("run_count") == run_count
                and {node["pid"] for node in nodes} == {node.pid for node in [*writers, *self.members]}
                and sum(node["is_voter"] for node in nodes) >= 3
            )

        wait_until(has_run, f"all members in run {run_count}")

    def start_private_runs(self, private_run_count):
        """Requires that the writer has left."""
        for run_count in range(2, 2 + private_run_count):
            self.wait_for_run(run_count - 1)
            self.cluster.kill_nodes([self.members.pop()])
        self.wait_for_run(1 + private_run_count)


@pytest.fixture(name="job")
def create_seed_job(cluster, reserved_address):
    return SeedJob(cluster, reserved_address)


@pytest.mark.parametrize("private_run_count, is_same_address", [(1, True), (2, False)])
def test_client_waits_for_the_run_of_the_returning_writer(
    cluster, search, job, start_client, private_run_count, is_same_address
):
    """The writer's run has the number of the first private run, and a lower one than the second."""
    cluster.remove_nodes([job.start_job(3 + private_run_count, *search.get_arguments())])
    job.start_private_runs(private_run_count)
    client = start_client(*job.get_seed_options(), "--timeout-s", 120)
    client.send_request("create", "x", value=7)
    assert client.read_reply(timeout_s=1) is None
    writer = job.start_writer() if is_same_address else cluster.start_node(worker_count=0)
    assert "from snapshot" in writer.wait_for_event("restarted")["detail"]
    cluster.wait_for_members([writer, *job.members])
    assert client.read_reply()["ok"]
    assert client.run_operation("fetch_add", "x", value=1) == 7
    cluster.kill_nodes([writer, *job.members])
    cluster.start_node()
    assert start_client().run_operation("read", "x") == 8
    cluster.kill_processes()


def test_members_that_the_contact_file_omits_join_the_next_run(cluster, search, job):
    """The one listed member tells the others, who keep their quorum and do not know the writer's address."""
    cluster.remove_nodes([job.start_job(2, *search.get_arguments())])
    job.add_members(5, job.members[0].get_address())
    job.wait_for_run(1)
    cluster.remove_nodes([job.members.pop(1)])
    job.start_private_runs(1)
    writer = cluster.start_node(worker_count=0)
    assert cluster.wait_for_members([writer, *job.members])["run_count"] == 2
    cluster.kill_processes()


@pytest.mark.parametrize("is_finished", [False, True])
def test_job_resumes_its_solutions_after_a_private_run(cluster, job, is_finished):
    project = Project(cluster, cluster.directory / "project")
    project.solution_path.parent.mkdir(parents=True)
    cluster.program, cluster.job_directory = PROGRAM, project.job_directory
    writer = job.start_job(4, *project.get_arguments(), "--temporary-job-dir")
    wait_until(lambda: project.measure_output_size() > 10_000, "solutions")
    cluster.take_snapshot()
    cluster.remove_nodes([writer])
    (saved_part_path,) = project.list_parts()
    job.start_private_runs(1)
    wait_until(lambda: set(project.list_parts()) - {saved_part_path}, "the partial file of the private run")
    if is_finished:
        for member in job.members:
            member.assert_exit_code(0)
    else:
        cluster.signal_nodes(job.members, signal.SIGKILL)
    assert saved_part_path.exists()
    project.assert_resumed()
