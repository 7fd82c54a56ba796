"""Job A dies or shrinks, and job B takes its address, token and directories.

Every command and client of A gives A's own answer or a named error, and B is unchanged.
"""

import json
import os
import shutil
import signal
import subprocess

import pytest

from processes import wait_until

OTHER_JOB_ERROR = "another job"


class Job:
    """An `object-host` job, which runs until its stop file exists. All jobs have one token."""

    def __init__(self, cluster, name, problem_name=None):
        cluster.program = "object-host"
        self.cluster = cluster
        self.directory = cluster.directory / name
        self.stop_file = cluster.directory / f"{problem_name or name}.stop"
        self.token_option = ["--token-file", cluster.directory / "token"]
        self.token_option[1].write_text("0123456789abcdef" * 4)

    def start_node(self, address="127.0.0.1:0", *arguments):
        options = ["--job-dir", self.directory, "--listen", address, "--stop-file", self.stop_file]
        node = self.cluster.start_node(*options, *self.token_option, *arguments, worker_count=1)
        wait_until(lambda: node.pid in self.list_member_pids(), f"the join of {node}")
        return node

    def get_seed_options(self, node):
        return ["--seed", node.get_address(), *self.token_option]

    def start_seed_node(self, member, directory_name="private"):
        options = ["--job-dir", self.cluster.directory / directory_name, *self.get_seed_options(member)]
        node = self.cluster.start_node(*options, "--json", worker_count=1)
        node.wait_for_event("joined")
        return node

    def start_tool(self, command, *arguments):
        return self.cluster.start_process("lifeline", command, "--job-dir", self.directory, *arguments)

    def read_status(self):
        tool = self.start_tool("status", "--json")
        return json.loads(tool.read_stdout()) if tool.wait_for_exit() == 0 else {}

    def list_member_pids(self):
        return sorted(member["pid"] for member in self.read_status().get("nodes", []))

    def read_manifests(self):
        return {path: path.read_bytes() for path in self.directory.glob("run-*/snapshot-*/manifest")}

    def start_client(self, start_client, value, operation="create"):
        """The reply needs a snapshot. No later one is saved unless the job is changed."""
        client = start_client("--job-dir", self.directory, "--timeout-s", 10)
        client.run_operation(operation, "x", value=value)
        self.start_tool("snapshot").assert_exit_code(0)
        self.expected_manifests = self.read_manifests()
        return client

    def finish_job(self, *nodes):
        """Return the result document."""
        self.stop_file.touch()
        for node in nodes:
            node.assert_exit_code(0)
        document = json.loads((self.directory / "result.json").read_text())
        assert (document["state"], document["result"]) == ("finished", 1)
        return document

    def assert_unchanged(self, node, client, value):
        assert self.list_member_pids() == [node.pid]
        assert self.read_manifests() == self.expected_manifests
        assert client.run_operation("read", "x") == value
        self.finish_job(node)


def kill_node(node):
    node.send_signal(signal.SIGKILL)
    node.wait_for_exit()


def wait_for_connection(process, node):
    """Return once `process` has received the summary of `node`, which follows the handshake."""

    def has_received_summary():
        command = ["ss", "-HtinpO", "dst", node.get_address()]
        lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
        counts = [line.partition("data_segs_in:")[2] for line in lines if f"pid={process.pid}," in line]
        return any(count and int(count.split()[0]) >= 2 for count in counts)

    if not shutil.which("ss"):
        pytest.skip("the test needs `ss` of iproute2")
    wait_until(has_received_summary, f"the connection of {process}")


@pytest.mark.parametrize("successor", ["other_problem", "same_problem", "copy"])
def test_tools_and_clients_of_a_dead_job_leave_its_successor_alone(
    cluster, start_client, reserved_address, successor
):
    job = Job(cluster, "a")
    node = job.start_node(reserved_address)
    seed_options = [*job.get_seed_options(node), "--timeout-s", 10]
    clients = [job.start_client(start_client, 1), start_client(*seed_options)]
    assert clients[1].run_operation("read", "x") == 1
    tools = [cluster.start_process("lifeline", "wait", *seed_options)]
    wait_for_connection(tools[0], node)
    kill_node(node)
    next_job = Job(cluster, "b", problem_name="b" if successor == "other_problem" else "a")
    if successor == "copy":
        shutil.copytree(job.directory, next_job.directory)
        next_job.start_tool("restart").assert_exit_code(0)
    next_node = next_job.start_node(node.get_address())
    next_client = next_job.start_client(start_client, -1, "write" if successor == "copy" else "create")

    commands = [["status"], ["wait"], ["snapshot"], ["cancel"], ["leave", next_node.get_node_id()]]
    tools += [job.start_tool(*command, "--timeout-s", 2) for command in commands]
    clients.append(start_client("--job-dir", job.directory, "--timeout-s", 2))
    for client in clients:
        client.send_request("fetch_add", "x", value=1000)
    assert [client.read_reply().get("error") for client in clients] == ["unreachable"] * len(clients)
    for tool in tools:
        tool.assert_exit_code(1)
        assert tool.read_stdout() == ""
    assert all(OTHER_JOB_ERROR in tool.read_stderr() for tool in tools[1:])
    next_job.assert_unchanged(next_node, next_client, -1)


def test_clients_stay_with_a_job_whose_departed_address_another_job_takes(
    cluster, start_client, reserved_address
):
    job = Job(cluster, "a")
    nodes = [job.start_node(), job.start_node(reserved_address)]
    clients = [job.start_client(start_client, 0), start_client(*job.get_seed_options(nodes[1]))]
    assert clients[1].run_operation("read", "x") == 0
    waiter = job.start_tool("wait")
    nodes[1].send_signal(signal.SIGTERM)
    nodes[1].assert_exit_code(0)
    next_job = Job(cluster, "b")
    next_node = next_job.start_node(nodes[1].get_address())
    next_client = next_job.start_client(start_client, -1)
    # A client asks its next contact for routes every 500 ms.
    for count in range(200):
        assert clients[count % 2].run_operation("fetch_add", "x", value=1) == count
        assert clients[0].read_reply(timeout_s=0.02) is None
    next_job.assert_unchanged(next_node, next_client, -1)
    document = job.finish_job(nodes[0], waiter)
    assert json.loads(waiter.read_stdout()) == document


@pytest.mark.parametrize("problem_name", ["a", "b"])
def test_seed_node_that_outlives_its_job_does_not_join_the_next(
    cluster, start_client, reserved_address, problem_name
):
    job = Job(cluster, "a")
    founder = job.start_node(reserved_address)
    seed_node = job.start_seed_node(founder)
    kill_node(founder)
    next_job = Job(cluster, "b", problem_name)
    next_node = next_job.start_node(founder.get_address())
    next_client = next_job.start_client(start_client, -1)
    assert seed_node.wait_for_exit(120) in (1, 75)
    assert OTHER_JOB_ERROR in seed_node.read_stderr() and seed_node.read_stdout() == ""
    assert len(seed_node.read_events("joined")) == 1
    next_job.assert_unchanged(next_node, next_client, -1)


@pytest.mark.parametrize("earlier_end", ["finished", "killed"])
def test_seed_node_takes_nothing_from_the_directory_of_an_earlier_job(cluster, earlier_end):
    earlier_job = Job(cluster, "private")
    earlier_node = earlier_job.start_node()
    documents = [earlier_job.finish_job(earlier_node)] if earlier_end == "finished" else []
    kill_node(earlier_node)
    for name in ("a", "b"):
        job = Job(cluster, name)
        founder = job.start_node()
        seed_node = job.start_seed_node(founder)
        documents.append(job.finish_job(founder, seed_node))
        file_name = "result.json" if earlier_end == "finished" else f"result-{documents[-1]['job_id']}.json"
        for text in (seed_node.read_stdout(), (earlier_job.directory / file_name).read_text()):
            assert json.loads(text)["job_id"] == documents[-1]["job_id"]
    paths = earlier_job.directory.glob("*result*.json*")
    kept_ids = [json.loads(path.read_text())["job_id"] for path in paths]
    assert sorted(kept_ids) == sorted(document["job_id"] for document in documents)
    if earlier_end == "killed":
        earlier_job.finish_job(earlier_job.start_node())


def test_processes_of_a_job_whose_directory_is_reused_stop(cluster, start_client):
    job = Job(cluster, "a")
    node = job.start_node("127.0.0.1:0", "--snapshot-interval-s", 0.01)
    waiter = job.start_tool("wait")
    wait_for_connection(waiter, node)
    for process in (node, waiter):
        process.send_signal(signal.SIGSTOP)
    job.directory.rename(cluster.directory / "deleted")
    next_job = Job(cluster, "a")
    next_node = next_job.start_node()
    next_client = next_job.start_client(start_client, -1)
    for process, message in ((node, "job id differs"), (waiter, OTHER_JOB_ERROR)):
        process.send_signal(signal.SIGCONT)
        process.assert_exit_code(1)
        assert message in process.read_stderr()
    next_job.assert_unchanged(next_node, next_client, -1)


@pytest.mark.parametrize("copy_option", ["-a", "-al"])
def test_copy_of_a_running_job_reaches_no_member(cluster, start_client, copy_option):
    job = Job(cluster, "a")
    node = job.start_node()
    client = job.start_client(start_client, 1)
    copy = Job(cluster, "copy", problem_name="a")
    node.send_signal(signal.SIGSTOP)
    subprocess.run(["cp", copy_option, job.directory, copy.directory], check=True)
    node.send_signal(signal.SIGCONT)
    copy_client = start_client("--job-dir", copy.directory, "--timeout-s", 2)
    copy_client.send_request("write", "x", value=2)
    copy_node = cluster.start_node("--job-dir", copy.directory, *job.token_option)
    copy_node.assert_exit_code(1)
    assert "seems to be a copy" in copy_node.read_stderr()
    assert copy_client.read_reply().get("error") == "unreachable"
    copy.start_tool("cancel").assert_exit_code(0)
    assert copy.read_status()["state"] == "cancelled"
    joiner = job.start_node()
    joiner.send_signal(signal.SIGTERM)
    joiner.assert_exit_code(0)
    wait_until(lambda: job.list_member_pids() == [node.pid], "the leave of the joiner")
    job.assert_unchanged(node, client, 1)


def test_job_id_survives_a_restart_and_changes_in_a_copy(cluster):
    job = Job(cluster, "a")
    node = job.start_node()
    node.send_signal(signal.SIGINT)
    node.assert_exit_code(75)
    first_id = json.loads((job.directory / "job.json").read_text())["job_id"]
    copy = Job(cluster, "copy", problem_name="a")
    shutil.copytree(job.directory, copy.directory)
    job.directory = job.directory.rename(cluster.directory / "other-path")
    node, copy_node = job.start_node(), copy.start_node()
    assert job.finish_job(node)["job_id"] == first_id
    copy_id = copy.finish_job(copy_node)["job_id"]
    assert copy_id != first_id and copy_id.split("-")[0] == first_id.split("-")[0]


def test_launcher_whose_directory_is_reused_prints_no_result(cluster):
    job = Job(cluster, "a")
    launcher = cluster.start_process(cluster.program, "run", "--job-dir", "a", "--stop-file", job.stop_file)
    [pid] = wait_until(job.list_member_pids, "the launcher's node")
    os.kill(pid, signal.SIGSTOP)
    job.directory.rename(cluster.directory / "moved")
    next_job = Job(cluster, "a", problem_name="b")
    document = next_job.finish_job(next_job.start_node())
    os.kill(pid, signal.SIGCONT)
    launcher.assert_exit_code(1)
    assert launcher.read_stdout() == "" and "different problem" in launcher.read_stderr()
    assert next_job.finish_job() == document


def test_node_joins_from_the_directory_after_only_seed_nodes_have_remained(cluster):
    job = Job(cluster, "a")
    founder = job.start_node()
    seed_node = job.start_seed_node(founder)
    contacts_path = job.directory / "run-1/contacts.json"
    wait_until(lambda: seed_node.get_address() in contacts_path.read_text(), "the seed node as a contact")
    founder.send_signal(signal.SIGTERM)
    founder.assert_exit_code(0)
    copy = Job(cluster, "copy", problem_name="a")
    shutil.copytree(job.directory, copy.directory)
    cluster.start_node("--job-dir", copy.directory, *job.token_option).assert_exit_code(1)
    assert job.finish_job(job.start_node(), seed_node)["statistics"]["run_count"] == 1


def test_job_that_has_moved_on_to_seed_nodes_is_not_taken_for_suspended(cluster):
    job = Job(cluster, "a")
    node = job.start_node()
    for name in ("first", "second"):
        successor = job.start_seed_node(node, name)
        wait_until((job.directory / "run-1/has-seed-members").exists, "the record of a seed node")
        node.send_signal(signal.SIGTERM)
        node.assert_exit_code(0)
        node = successor
    for tool in [job.start_tool(command, "--timeout-s", 7) for command in ("wait", "cancel")]:
        tool.assert_exit_code(1)
    assert not (job.directory / "result.json").exists()
    job.stop_file.touch()
    node.assert_exit_code(0)


def test_seed_node_ignores_the_end_that_a_restart_has_taken_back(cluster, search):
    def start_members():
        (founder,) = cluster.start_busy_nodes(1, *search.get_arguments())
        options = ["--seed", founder.get_address(), "--token-file", cluster.job_directory / "token"]
        seed_node = cluster.start_node("--job-dir", "private", *options)
        seed_node.wait_for_event("first_task")
        return founder, seed_node

    cancelled_nodes = start_members()
    cluster.run_tool("cancel").assert_exit_code(0)
    for node in cancelled_nodes:
        node.assert_exit_code(1)
    cluster.run_tool("restart").assert_exit_code(0)
    founder, _ = start_members()
    cluster.remove_nodes([founder])
    cluster.job_directory = cluster.directory / "private"
    search.accelerate()
    search.release_final_task()
    cluster.nodes[-1].assert_exit_code(0)
    assert cluster.read_result()["result"] == search.get_result()
