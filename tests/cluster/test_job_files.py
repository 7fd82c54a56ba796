"""Damage, backups, copies and a reused path, for every file that a job leaves in its directory."""

import json
import os
import shutil
import signal
import stat
import subprocess
from pathlib import Path

import pytest

from processes import BIN_DIRECTORY, wait_until
from saved_job import read_files

PROGRAM = "instance-search"
DEPTH = 10  # Behind its gate, such a tree takes 40 s.


def run_operation(directory, operation, value):
    request = json.dumps({"op": operation, "name": "x", "value": value})
    command = [BIN_DIRECTORY / "lifeline", "client", "--job-dir", directory]
    assert json.loads(subprocess.check_output(command, input=request + "\n", text=True, timeout=60))["ok"]


def preload_file_faults(cluster):
    """The files in the cluster's directory select the faults of file_faults.cpp."""
    library_path = BIN_DIRECTORY / "libfile-faults.so"
    cluster.command_prefix = ["env", f"LD_PRELOAD={library_path}"]
    cluster.command_prefix.append(f"FILE_FAULT_DIRECTORY={cluster.directory}")


def wait_until_stopped(node):
    def is_stopped(thread_path):
        try:
            return "(stopped)" in (thread_path / "status").read_text()
        except OSError:  # The thread has exited.
            return True

    wait_until(lambda: all(map(is_stopped, Path(f"/proc/{node.pid}/task").iterdir())), "the stop of the node")


class GatedJob:
    """An optimization that is slow until open_gate(). `offset` distinguishes its answers from another's."""

    def __init__(self, cluster, directory_name="job", offset=100):
        cluster.program = PROGRAM
        self.cluster = cluster
        self.directory = cluster.directory / directory_name
        self.offset = offset
        self.gate_path = cluster.directory / f"gate-{offset}"

    def get_arguments(self):
        return [DEPTH, "--offset", self.offset, "--gate", self.gate_path]

    def has_progress(self):
        path = self.directory / "progress.json"
        return path.exists() and "incumbent" in path.read_text()

    def assert_result(self, result):
        assert result == {"optimum": self.offset, "witness": 2**DEPTH - 1}

    def open_gate(self):
        self.gate_path.touch()

    def start_node(self, *options):
        options = ["--job-dir", self.directory, "--checkpoint-interval-ms", 20, *options]
        node = self.cluster.start_node(*options, *self.get_arguments(), worker_count=4)
        wait_until(self.has_progress, "stored progress")
        return node

    def suspend_after_progress(self):
        """A client's update adds its log to the files."""
        node = self.start_node()
        run_operation(self.directory, "create", 1)
        node.send_signal(signal.SIGINT)
        node.assert_exit_code(75)

    def run_to_end(self, command="run"):
        self.open_gate()
        options = ["--workers", 2, "--json", "--job-dir", self.directory]
        return self.cluster.run_process(PROGRAM, command, *options)

    def assert_finishes(self, process=None):
        process = process or self.run_to_end()
        process.assert_exit_code(0)
        self.assert_result(json.loads(process.read_stdout())["result"])

    def run_tool(self, command, *options):
        return self.cluster.run_process("lifeline", command, "--job-dir", self.directory, *options)

    def read_status(self):
        process = self.run_tool("status", "--json")
        process.assert_exit_code(0)
        return json.loads(process.read_stdout())


class InstancesJob(GatedJob):
    DEPTHS = [1, 2, 3, DEPTH, DEPTH]

    def get_arguments(self):
        path = self.cluster.directory / f"instances-{self.offset}.txt"
        lines = [f"{depth} --offset {self.offset + index}\n" for index, depth in enumerate(self.DEPTHS)]
        path.write_text("".join(lines))
        return ["--instances", path, "--gate", self.gate_path]

    def read_lines(self):
        path = self.directory / "instances.jsonl"
        return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []

    def has_progress(self):
        return len(self.read_lines()) == 3

    def assert_result(self, result):
        expected_lines = [
            {
                "index": index,
                "state": "finished",
                "result": {"optimum": self.offset + index, "witness": 2**depth - 1},
                "task_count": 2 ** (depth + 1) - 1,
            }
            for index, depth in enumerate(self.DEPTHS)
        ]
        assert result["instances"] == expected_lines
        assert sorted(self.read_lines(), key=lambda line: line["index"]) == expected_lines


for_each_kind = pytest.mark.parametrize("job_type", [GatedJob, InstancesJob])


def make_saved_job(cluster, job_type, is_finished=False):
    job = job_type(cluster)
    job.suspend_after_progress()
    if is_finished:
        job.assert_finishes()
    return job


def change_last_digit(contents):
    """This keeps a text file well-formed."""
    index = max((index for index, byte in enumerate(contents[:80]) if chr(byte).isdigit()), default=0)
    return contents[:index] + bytes([contents[index] ^ 1]) + contents[index + 1:]


DAMAGES = {"missing": None, "changed": change_last_digit, "halved": lambda data: data[: len(data) // 2]}


@for_each_kind
@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("damage", DAMAGES)
def test_each_damaged_file_gives_the_exact_output_or_a_named_error(cluster, job_type, is_finished, damage):
    job = make_saved_job(cluster, job_type, is_finished)
    template = job.directory
    exit_codes = {}
    for index, (name, contents) in enumerate(sorted(read_files(template).items())):
        # Without its end, a run is taken for dead only after a timeout, which other tests cover.
        if name.name == "end.json" or (damage != "missing" and not contents):
            continue
        if is_finished and name.name == "result.json" and damage == "missing":
            continue  # The last run has no end either.
        job.directory = shutil.copytree(template, cluster.directory / f"trial-{index}")
        path = job.directory / name
        print("file:", name)
        if damage == "missing":
            path.unlink()
        else:
            path.write_bytes(DAMAGES[damage](contents))
        process = job.run_to_end()
        exit_codes[name.parts[0]] = process.get_exit_code()
        if process.get_exit_code() != 0:
            process.assert_exit_code(1)
            assert name.name in process.read_stderr()
            path.write_bytes(contents)
            if not is_finished and (job.directory / "result.json").exists():
                job.run_tool("restart").assert_exit_code(0)
            process = job.run_to_end()
        job.assert_finishes(process)
    for name in ("progress.json", "timeline.jsonl", "instances.jsonl", "instance-batches"):
        assert exit_codes.get(name, 0) == 0, f"{name} is derived from other files"


@for_each_kind
@pytest.mark.parametrize("command", ["run", "node"])
def test_backup_that_is_extracted_over_the_finished_job_takes_back_no_output(cluster, job_type, command):
    job = make_saved_job(cluster, job_type)
    backup = shutil.copytree(job.directory, cluster.directory / "backup")
    job.assert_finishes()
    shutil.copytree(backup, job.directory, dirs_exist_ok=True)
    job.assert_finishes(job.run_to_end(command))


@pytest.mark.parametrize("command", ["run", "node"])
def test_backup_of_a_cancelled_job_takes_back_no_answer(cluster, command):
    job = make_saved_job(cluster, GatedJob)
    job.run_tool("cancel").assert_exit_code(0)
    backup = shutil.copytree(job.directory, cluster.directory / "backup")
    job.run_tool("restart").assert_exit_code(0)
    job.assert_finishes()
    document = cluster.read_result()
    shutil.copytree(backup, job.directory, dirs_exist_ok=True)
    job.assert_finishes(job.run_tool("wait"))
    job.run_tool("restart").assert_exit_code(1)
    job.assert_finishes(job.run_to_end(command))
    assert cluster.read_result() == document


def test_backup_of_an_earlier_build_hides_no_answer(cluster):
    job = make_saved_job(cluster, GatedJob)
    backup = shutil.copytree(job.directory, cluster.directory / "backup")
    job.run_tool("restart", "--accept-build").assert_exit_code(0)
    other_build = cluster.directory / "other-build"
    other_build.write_bytes((BIN_DIRECTORY / PROGRAM).read_bytes() + b"\0")
    other_build.chmod(0o700)
    job.open_gate()
    job.assert_finishes(cluster.run_process(other_build, "run", "--json", "--job-dir", job.directory))
    shutil.copytree(backup, job.directory, dirs_exist_ok=True)
    job.assert_finishes(job.run_tool("wait"))


def test_backup_with_an_older_partial_file_takes_back_no_reply_without_consent(cluster):
    cluster.program = "lifeline-leaf-search"
    arguments = [10**6, "--sleep-us", 1000, "--solutions", cluster.directory / "lines.jsonl"]
    (node,) = cluster.start_busy_nodes(1, *arguments, "--checkpoint-interval-ms", 20)
    run_operation(cluster.job_directory, "create", 1)
    cluster.take_snapshot()
    node.send_signal(signal.SIGSTOP)
    wait_until_stopped(node)
    backup = shutil.copytree(cluster.job_directory, cluster.directory / "backup")
    node.send_signal(signal.SIGCONT)
    run_operation(cluster.job_directory, "write", 2)
    (part_path,) = cluster.job_directory.glob("partial-solutions/lines.part-*")
    size = part_path.stat().st_size
    wait_until(lambda: part_path.stat().st_size > size + 1000, "further lines")
    for _ in range(3):
        cluster.take_snapshot()
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    shutil.copytree(backup, cluster.job_directory, dirs_exist_ok=True)
    node = cluster.start_node()
    node.assert_exit_code(1)
    assert "could take back values that external clients wrote" in node.read_stderr()
    cluster.run_tool("restart").assert_exit_code(0)
    (node,) = cluster.start_busy_nodes(1)
    assert "from snapshot" in node.read_stderr()
    cluster.kill_processes()


@for_each_kind
def test_hard_linked_copy_changes_no_file_of_the_original(cluster, job_type):
    job = make_saved_job(cluster, job_type)
    copy = job_type(cluster, "copy")
    shutil.copytree(job.directory, copy.directory, copy_function=os.link)
    files = read_files(job.directory)
    copy.assert_finishes()
    # A change of `epoch` only causes a check.
    assert read_files(job.directory) | {Path("epoch"): b""} == files | {Path("epoch"): b""}
    job.assert_finishes()


@for_each_kind
def test_finished_job_is_verified_without_a_write(cluster, job_type):
    job = make_saved_job(cluster, job_type, is_finished=True)
    times = {path: path.stat().st_mtime_ns for path in job.directory.rglob("*")}
    job.assert_finishes()
    assert {path: path.stat().st_mtime_ns for path in job.directory.rglob("*")} == times


@for_each_kind
def test_new_job_takes_nothing_from_the_files_of_an_earlier_one(cluster, job_type):
    make_saved_job(cluster, job_type, is_finished=True)
    job = job_type(cluster, offset=200)
    for pattern in ("job.json", "result.json", "problem-*", "run-*"):
        subprocess.run(["rm", "-r", *job.directory.glob(pattern)], check=True)
    node = cluster.start_node(*job.get_arguments(), worker_count=0)
    node.wait_for_event("founded")
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    assert "incumbent" not in job.read_status()
    job.assert_finishes()


def empty_directory(directory):
    subprocess.run(["sh", "-c", "rm -r *"], cwd=directory, check=True)


WAYS_TO_FREE_A_PATH = {
    "moved": lambda directory: directory.rename(directory.with_name("moved")),
    "deleted": shutil.rmtree,
    "emptied": empty_directory,
}


@for_each_kind
@pytest.mark.parametrize("way", WAYS_TO_FREE_A_PATH)
@pytest.mark.parametrize("name", ["progress.json", "job.json", "manifest", "contacts.json"])
def test_paused_node_changes_no_file_of_the_next_job_at_its_path(cluster, job_type, way, name):
    """The node pauses after all of its checks, just before it renames a file to `name`."""
    preload_file_faults(cluster)
    job = job_type(cluster)
    node = job.start_node("--snapshot-interval-s", 0.05)
    cluster.command_prefix = []
    (cluster.directory / f"stop-{name}").touch()
    wait_until_stopped(node)
    WAYS_TO_FREE_A_PATH[way](job.directory)
    next_job = job_type(cluster, offset=200)
    next_job.suspend_after_progress()
    files = read_files(job.directory)
    job.open_gate()
    node.send_signal(signal.SIGCONT)
    node.assert_exit_code(1)
    # A file that the node was opening can appear, without contents.
    assert {name: data for name, data in read_files(job.directory).items() if data or name in files} == files
    next_job.assert_finishes()


def test_seed_node_changes_no_file_of_another_job_in_its_directory(cluster):
    other_job = GatedJob(cluster, "other", offset=200)
    other_job.suspend_after_progress()
    files = read_files(other_job.directory)
    job = GatedJob(cluster)
    founder = job.start_node()
    seed_options = ["--seed", founder.get_address(), "--token-file", job.directory / "token"]
    node = cluster.start_node("--job-dir", other_job.directory, *seed_options)
    cluster.wait_for_members([founder, node])
    cluster.remove_nodes([founder])
    job.open_gate()
    node.assert_exit_code(0)
    assert read_files(other_job.directory).items() >= files.items()


def test_damaged_progress_file_is_not_shown(cluster):
    job = make_saved_job(cluster, GatedJob)
    value = job.read_status()["incumbent"]["value"]
    path = job.directory / "progress.json"
    path.write_text(path.read_text().replace(f'"value":{value}', '"value":1'))
    assert "incumbent" not in job.read_status()


def test_restart_from_the_root_discards_the_stored_incumbent(cluster):
    job = make_saved_job(cluster, GatedJob)
    job.run_tool("restart", "--from-root").assert_exit_code(0)
    assert not {"incumbent", "proven_bound"} & job.read_status().keys()
    job.assert_finishes()


def test_discarded_snapshot_does_not_return_with_the_loss_of_the_job_description(cluster):
    job = make_saved_job(cluster, GatedJob)
    job.run_tool("restart", "--from-root").assert_exit_code(0)
    (job.directory / "job.json").unlink()
    job.run_tool("restart", "--accept-build").assert_exit_code(0)
    process = job.run_to_end()
    job.assert_finishes(process)
    assert "from the root tasks" in process.read_stderr()


def test_instance_lines_are_complete_after_the_loss_of_the_job_description(cluster):
    job = make_saved_job(cluster, InstancesJob)
    (job.directory / "job.json").unlink()
    job.run_tool("restart", "--accept-build").assert_exit_code(0)
    job.assert_finishes()
    (job.directory / "instances.jsonl").unlink()  # The reports of the run may have brought every line.
    job.assert_finishes()


def test_result_is_stored_although_the_instance_lines_cannot_be(cluster):
    job = make_saved_job(cluster, InstancesJob)
    shutil.rmtree(job.directory / "instance-batches")
    (job.directory / "instance-batches").touch()
    process = job.run_to_end()
    process.assert_exit_code(0)
    assert "instances.jsonl is incomplete" in process.read_stderr() and cluster.has_ended()
    (job.directory / "instance-batches").unlink()
    job.assert_finishes()


def test_running_job_rewrites_its_lost_instance_lines(cluster):
    job = InstancesJob(cluster)
    node = job.start_node("--json")
    (job.directory / "instances.jsonl").unlink()
    wait_until(job.has_progress, "the lines")
    job.open_gate()
    job.assert_finishes(node)


def test_failed_write_of_the_last_report_is_repeated(cluster):
    """The job has no worker, so its progress never changes again."""
    preload_file_faults(cluster)
    (fault_path := cluster.directory / "fail-progress.json").touch()
    node = cluster.start_node(DEPTH, program=PROGRAM, worker_count=0)
    wait_until(lambda: "the stored incumbent is outdated" in node.read_stderr(), "a failed write")
    timeline_path = cluster.job_directory / "timeline.jsonl"
    wait_until(lambda: timeline_path.exists() and timeline_path.read_text().count("\n") >= 5, "five samples")
    fault_path.unlink()
    wait_until((cluster.job_directory / "progress.json").exists, "the stored report", timeout_s=20)
    cluster.kill_processes()


def fill_solution_disk(cluster):
    """Return the file whose existence makes the disk full, and the path for `--solutions`."""
    full_path, solution_path = cluster.directory / "full", cluster.directory / "solutions.jsonl"
    full_path.touch()
    cluster.command_prefix = [
        "env",
        f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-storage.so'}",
        "SLOW_STORAGE_PATH_TEXT=.part-",
        f"SLOW_STORAGE_FULL_PATH={full_path}",
    ]
    cluster.program = "lifeline-leaf-search"
    return full_path, solution_path


def test_solutions_that_do_not_fit_for_300_leases_suspend_the_job(cluster):
    full_path, solution_path = fill_solution_disk(cluster)
    node = cluster.start_node(1000, "--solutions", solution_path, "--lease-ms", 50)
    node.assert_exit_code(75)
    assert "--solutions: the file system has been full for 15 s" in node.read_stderr()
    full_path.unlink()
    cluster.start_node().assert_exit_code(0)
    assert sorted(json.loads(line)[0] for line in solution_path.read_text().splitlines()) == list(range(1000))


def test_solutions_wait_for_a_full_disk(cluster):
    full_path, solution_path = fill_solution_disk(cluster)
    nodes = cluster.start_nodes(2, 1000, "--solutions", solution_path)
    wait_until(lambda: any("No space left" in node.read_stderr() for node in nodes), "a warning")
    cluster.wait_for_members(nodes)
    full_path.unlink()
    for node in nodes:
        node.assert_exit_code(0)
    assert sorted(json.loads(line)[0] for line in solution_path.read_text().splitlines()) == list(range(1000))


@pytest.mark.parametrize("command", ["run", "node"])
@pytest.mark.parametrize("name", ["job.json", "progress.json", "timeline.jsonl", "instances.jsonl", "epoch"])
def test_directory_with_a_file_of_the_user_is_refused_and_unchanged(cluster, command, name):
    cluster.job_directory.mkdir()
    (cluster.job_directory / name).write_text('{"owner": "user"}\n')
    files = read_files(cluster.job_directory)
    process = cluster.run_process(PROGRAM, command, "--job-dir", cluster.job_directory, 3)
    process.assert_exit_code(2)
    assert name in process.read_stderr()
    assert read_files(cluster.job_directory) == files and len(list(cluster.job_directory.iterdir())) == 1


def test_names_that_resemble_pending_files_are_kept(cluster):
    names = ["pending-0.txt", "pending-0-samples/data", "pending-0-job.json.0123"]
    for name in names:
        (cluster.job_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (cluster.job_directory / name).write_text(name)
    options = ["--workers", 1, "--job-dir", cluster.job_directory]
    cluster.run_process("n_queens", "run", *options, 6).assert_exit_code(0)
    assert [(cluster.job_directory / name).read_text() for name in names] == names


def test_token_file_of_the_user_is_kept(cluster):
    cluster.job_directory.mkdir()
    (cluster.job_directory / "token").write_text("of another service\n")
    process = cluster.run_process(PROGRAM, "run", "--job-dir", cluster.job_directory, 3)
    process.assert_exit_code(0)
    assert "replaced-token" in process.read_stderr()
    assert (cluster.job_directory / "replaced-token").read_text() == "of another service\n"


def test_no_name_of_a_job_can_be_its_solution_file(cluster):
    job = make_saved_job(cluster, InstancesJob, is_finished=True)
    for index, name in enumerate(path.name for path in job.directory.iterdir()):
        (directory := cluster.directory / f"trial-{index}").mkdir()
        options = ["--job-dir", directory, "--solutions", directory / name]
        process = cluster.run_process("lifeline-leaf-search", "node", *options, 10)
        process.assert_exit_code(2)
        assert f"needs {name} for itself" in process.read_stderr()


def read_mode(path):
    return stat.S_IMODE(path.stat().st_mode)


@pytest.mark.parametrize("mode", [0o755, 0o750])
def test_new_job_makes_an_existing_directory_private(cluster, mode):
    job = GatedJob(cluster)
    job.directory.mkdir()
    job.directory.chmod(mode)
    job.suspend_after_progress()
    assert read_mode(job.directory) == 0o700 and "lifeline share" in cluster.nodes[0].read_stderr()


@pytest.mark.parametrize(("mode", "expected_mode"), [(0o755, 0o700), (0o750, 0o750)])
def test_resumed_job_keeps_only_the_access_that_was_shared(cluster, mode, expected_mode):
    job = make_saved_job(cluster, GatedJob)
    job.directory.chmod(mode)
    job.assert_finishes()
    assert read_mode(job.directory) == expected_mode


def test_seed_node_makes_its_directory_private(cluster):
    founder = GatedJob(cluster).start_node()
    (directory := cluster.directory / "private").mkdir()
    directory.chmod(0o755)
    seed_options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
    cluster.start_node("--job-dir", directory, *seed_options).wait_for_event("joined")
    assert read_mode(directory) == 0o700
    cluster.kill_processes()


@pytest.mark.parametrize("is_saved_earlier", [False, True])
def test_directory_of_all_users_keeps_its_mode_and_gets_private_entries(cluster, is_saved_earlier):
    job = make_saved_job(cluster, GatedJob) if is_saved_earlier else GatedJob(cluster)
    job.directory.mkdir(exist_ok=True)
    job.directory.chmod(0o1777)
    (user_path := job.directory / "notes.txt").touch()
    user_path.chmod(0o644)

    def assert_private_entries():
        assert [path for path in job.directory.iterdir() if read_mode(path) & 0o077] == [user_path]

    node = job.start_node()
    node.wait_for_event("first_task")
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    for command in ("cancel", "restart"):
        cluster.run_process("lifeline", command, "--job-dir", job.directory).assert_exit_code(0)
        assert_private_entries()
    job.assert_finishes()
    assert_private_entries()
    assert read_mode(job.directory) == 0o1777


@pytest.mark.parametrize("command", [[PROGRAM, "node", 3], ["lifeline", "status"]])
def test_short_token_is_refused(cluster, command):
    (token_path := cluster.directory / "token").write_text("x" * 31 + "\n")
    process = cluster.run_process(*command, "--job-dir", cluster.job_directory, "--token-file", token_path)
    process.assert_exit_code(2)
    assert "openssl rand -hex 32" in process.read_stderr() and not cluster.job_directory.exists()


@pytest.mark.parametrize(
    "files",
    [
        {"job.json": '{"solver": "mine"}\n', "run-1/notes.txt": "notes\n"},
        {"job.json": '{"solver": "mine"}\n', "run-1": "notes\n"},
        {"job.json": '{"solver": "mine"}\n', "run-1/.gitkeep": ""},
        {"job.json": '{"solver": "mine", "run": 1}\n', "run-1/log-1": "notes\n"},
        {"instances.jsonl": '{"index":0,"size":8}\n'},
    ],
)
def test_new_job_refuses_user_files_that_resemble_those_of_a_job(cluster, files):
    directory = cluster.directory / "project"
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    process = cluster.run_process("n_queens", "run", "--nodes", 1, "--workers", 1, "--job-dir", directory, 6)
    process.assert_exit_code(2)
    assert "a job would overwrite it" in process.read_stderr()
    assert read_files(directory) == {Path(name): text.encode() for name, text in files.items()}
