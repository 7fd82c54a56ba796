"""The memory of a node is proportional to the state that it holds, and fits its limit."""

import json
import subprocess

import pytest
from known_issue import (
    HAS_TRIGGER,
    TRIGGER_OPTIONS,
    assert_promise,
    get_single_cpu_prefix,
    mark_known_issue,
    poll_condition,
    select_typed_search,
    wait_for_blocked_task,
)

from processes import BIN_DIRECTORY, wait_until


def list_object_shards(status):
    return [shard for member in status["nodes"] for shard in member["object_shards"]]


def get_object_bytes(status):
    return sum(shard["memory_bytes"] for shard in list_object_shards(status))


def test_bag_of_one_long_range_needs_little_memory(cluster):
    select_typed_search(cluster, "range_count")
    cluster.command_prefix += get_single_cpu_prefix()
    node = cluster.start_node(2 * 10**9, *TRIGGER_OPTIONS, worker_count=2)

    def is_above_limit():
        try:
            return node.read_peak_memory_mib() > 128
        except (StopIteration, OSError):  # The node has exited.
            return False

    poll_condition(lambda: is_above_limit() or not node.is_running(), 120)
    assert_promise(not is_above_limit(), "a bag of 16 bytes takes over 128 MiB")
    assert cluster.wait_for_result()["result"] == 2 * 10**9


def test_chosen_home_of_one_integer_stays_within_its_memory_limit(cluster, start_client):
    limit_mib, state_mib = 64, 72
    cluster.program = "scripted-search"
    nodes = cluster.start_nodes(3, "chosen_home", "--count", state_mib, "--replicas", 2, worker_count=1)
    cluster.wait_for_members(nodes)
    first_home = cluster.start_node(worker_count=0)
    cluster.wait_for_members([*nodes, first_home])
    (cluster.directory / "home").write_text(str(first_home.get_node_id()))
    (cluster.directory / "start").touch()
    wait_for_blocked_task(cluster)
    cluster.wait_for_status(lambda status: get_object_bytes(status) >= state_mib << 20, "the shard's size")
    cluster.remove_nodes([first_home])
    cluster.command_prefix = ["prlimit", f"--rss={limit_mib << 20}"]
    small_node = cluster.start_node(worker_count=0)
    cluster.command_prefix = []
    cluster.wait_for_members([*nodes, small_node])
    home = {"home": small_node.get_node_id()} if HAS_TRIGGER else {}
    start_client().send_request("create", "small", value=1, **home)
    is_above_limit = poll_condition(lambda: small_node.read_peak_memory_mib() > limit_mib, 10)
    assert_promise(not is_above_limit, f"the node takes over {limit_mib} MiB")


def test_table_of_set_up_code_keeps_its_size_when_shards_split(cluster):
    """The 64 object shards split from 17 nodes and 2 MiB each on. An entry is documented as 40 bytes."""
    entry_count = 4_000_000
    cluster.program = "scripted-search"
    arguments = ["table", "--count", entry_count, "--replicas", 1, *TRIGGER_OPTIONS]
    nodes = cluster.start_nodes(1, *arguments, worker_count=1)
    (cluster.directory / "start").touch()
    wait_for_blocked_task(cluster)
    cluster.wait_for_members(nodes + cluster.start_nodes(16, worker_count=0))
    cluster.wait_for_status(lambda status: len(list_object_shards(status)) >= 128, "the split of all shards")

    def get_entry_size():
        return get_object_bytes(cluster.wait_for_members(cluster.nodes)) / entry_count

    has_grown = poll_condition(lambda: get_entry_size() > 120, 3)
    assert_promise(not has_grown, f"an entry takes {get_entry_size():.0f} bytes")


def start_fallible_add(cluster, failing_indices):
    """Return three nodes, of which the first is the home of an `add` that those at `failing_indices` fail."""
    cluster.program = "scripted-search"
    for index in range(3):
        cluster.command_prefix = ["env", "FAIL_ALLOCATION=1"] if index in failing_indices else []
        cluster.start_node("fallible_add", "--count", 1, worker_count=1)
        cluster.wait_for_members(cluster.nodes)
    assert cluster.nodes[0].get_node_id() == 1
    cluster.wait_for_stable_members(cluster.nodes)
    (cluster.directory / "start").touch()
    return cluster.nodes


def test_add_that_no_replica_can_allocate_fails_the_job(cluster):
    start_fallible_add(cluster, {0, 1, 2})
    document = cluster.wait_for_result()
    assert document["state"] == "failed" and "std::bad_alloc" in document["error"]


def test_backup_that_alone_cannot_allocate_an_add_exits(cluster, start_client):
    home, backup, failing_backup = start_fallible_add(cluster, {2})
    failing_backup.assert_exit_code(1)
    cluster.wait_for_stable_members([home, backup])
    cluster.remove_nodes([home])
    assert start_client().run_operation("read", "sum") == {"sum": 1}
    (cluster.directory / "release").touch()
    assert cluster.wait_for_result()["result"] == 1


@mark_known_issue("the memory of the requests in transit has no bound that follows the limit", False)
def test_table_that_is_filled_at_full_speed_fits_while_nodes_join(cluster):
    """The founder is the primary of every object shard until the joiners have their copies."""
    limit_mib, key_count = 200, 1500 if HAS_TRIGGER else 15
    cluster.program = "shared-state-search"
    cluster.command_prefix = ["prlimit", f"--rss={limit_mib << 20}"]
    arguments = ["--value-size", 100_000, "--key-count", key_count, "--sleep-us", 100]
    cluster.wait_for_members(cluster.start_nodes(1, *arguments, worker_count=4))
    nodes = cluster.nodes[:1] + cluster.start_nodes(11, worker_count=4)
    cluster.wait_for_members(nodes)
    cluster.wait_for_status(
        lambda status: sum(node["object_count"] for node in status["nodes"]) >= key_count * 0.8, "the table"
    )
    peak_mib = max(node.read_peak_memory_mib() for node in nodes)
    assert peak_mib < 1.5 * limit_mib, "the updates are not paced"
    assert_promise(peak_mib < limit_mib, f"a node takes {peak_mib:.0f} MiB")


@mark_known_issue("the placement of replicas ignores `ulimit -d` and `ulimit -v`", False)
@pytest.mark.parametrize("resource, limit_mib", [("data", 192), ("as", 448)])
def test_joiners_with_a_mapping_limit_get_only_the_replicas_that_fit(cluster, resource, limit_mib):
    """Without the trigger, the joiners also have a limit on resident memory, which placement reads."""
    cluster.program = "shared-state-search"
    cluster.start_busy_nodes(1, "--value-size", 100_000, "--key-count", 3000, "--sleep-us", 5000)
    cluster.wait_for_status(lambda status: status["nodes"][0]["object_count"] == 3000, "a table of 300 MB")
    cluster.command_prefix = ["prlimit", f"--{resource}={limit_mib << 20}", f"--stack={8 << 20}", "--core=0"]
    cluster.command_prefix += [] if HAS_TRIGGER else [f"--rss={64 << 20}"]
    joiners = cluster.start_nodes(2, worker_count=2)
    errors = poll_condition(lambda: [node.read_stderr() for node in joiners if not node.is_running()], 10)
    assert_promise(not errors, f"a joiner has exited: {errors}")


def test_reads_of_many_names_end_no_node_with_a_data_limit(cluster):
    """The reads raise the resident memory to 50 MiB. Without the trigger, the stacks are small."""
    stack_mib = 8 if HAS_TRIGGER else 1
    limit_options = [f"--data={128 << 20}", f"--stack={stack_mib << 20}", "--core=0"]
    cluster.command_prefix = ["prlimit", *limit_options, *get_single_cpu_prefix()]
    node = cluster.start_node("threads", "--count", 0, worker_count=1, program="scripted-search")
    (cluster.directory / "start").touch()
    wait_for_blocked_task(cluster)
    request_path = cluster.directory / "requests"
    requests = ({"id": index, "op": "read", "name": f"name-{index}"} for index in range(200_000))
    request_path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    command = [BIN_DIRECTORY / "lifeline", "client", "--job-dir", cluster.job_directory]
    with request_path.open() as request_file:
        client = subprocess.Popen(command, stdin=request_file, stdout=subprocess.DEVNULL)
    try:
        wait_until(lambda: client.poll() is not None or not node.is_running(), "an exit", timeout_s=180)
    finally:
        client.kill()
        client.wait()
    if client.returncode != 0:
        node.wait_for_exit()
    assert_promise(node.is_running(), f"the node has exited: {node.read_stderr()}")
