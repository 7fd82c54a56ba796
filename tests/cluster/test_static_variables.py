"""A skeleton needs no `get_derived_data` only if its `make_search` is known to set no static variable."""

import subprocess

import pytest

from processes import BIN_DIRECTORY


@pytest.fixture(autouse=True)
def select_search(cluster):
    cluster.program = "undeclared-search"
    (cluster.directory / "weight").write_text("2")
    (cluster.directory / "finish").touch()


def assert_declaration_is_required(process, cause):
    process.assert_exit_code(2)
    assert cause in process.read_stderr()
    assert "auto get_derived_data() const" in process.read_stderr()


@pytest.mark.parametrize("storage", ["global", "internal", "member", "local", "heap", "mapped", "nested"])
def test_error_names_the_static_variable(cluster, storage):
    assert_declaration_is_required(cluster.start_node(storage), f"{storage}_weight")


POINTER_STORAGES = ["middle", "one_based", "mapped_middle", "mapped_one_based", "array_new", "stack"]
VARIABLE_BY_STORAGE = {
    **dict.fromkeys(POINTER_STORAGES, "weight_pointer` has changed"),
    "matrix": "row_pointers` has changed",
    "thread_local": "thread_weight`, of which each worker has its own",
    "thread_local_vector": "thread_weights`, of which each worker has its own",
    "specialization": "specialized_weight` has changed",
    "mmap": "weight_pointer` points to memory that `malloc` has not returned",
}


@pytest.mark.parametrize("storage", VARIABLE_BY_STORAGE)
def test_write_of_make_search_through_any_pointer_is_refused(cluster, monkeypatch, storage):
    monkeypatch.setenv("WEIGHT_STORAGE", storage)
    process = cluster.run_process("interior-pointer-search", "sequential")
    assert_declaration_is_required(process, VARIABLE_BY_STORAGE[storage])


@pytest.mark.parametrize("command", ["sequential", "run"])
@pytest.mark.parametrize("storage", [*POINTER_STORAGES, "matrix"])
def test_memory_that_make_search_only_reads_needs_no_declaration(cluster, monkeypatch, storage, command):
    monkeypatch.setenv("WEIGHT_STORAGE", storage)
    monkeypatch.setenv("IS_READ_ONLY", "1")
    options = ["--workers", "1"] if command == "run" else []
    cluster.run_process("interior-pointer-search", command, *options).assert_exit_code(0)


def test_variable_with_the_name_of_one_in_a_dependency_is_checked(cluster):
    assert_declaration_is_required(cluster.start_node("namesake"), "`stopped`")


@pytest.mark.parametrize("command", ["sequential", "check", "run"])
def test_every_command_requires_the_declaration(cluster, command):
    assert_declaration_is_required(cluster.run_process(cluster.program, command, "global"), "`global_weight`")


def test_joiner_that_sets_a_static_variable_does_not_fail_the_job(cluster):
    (cluster.directory / "weight").write_text("0")
    cluster.start_node("global", worker_count=0).wait_for_event("joined")
    (cluster.directory / "weight").write_text("2")
    assert_declaration_is_required(cluster.start_node(), "`global_weight`")
    (cluster.directory / "weight").write_text("0")
    cluster.start_node()
    assert cluster.wait_for_result()["result"] == 0


def test_variables_of_the_runtime_and_of_streams_are_ignored(cluster):
    cluster.wait_for_members(cluster.start_nodes(6, "field", worker_count=0))
    cluster.start_node()
    assert cluster.wait_for_result()["result"] == 2 * 8191


@pytest.fixture(name="stripped_program")
def strip_program(cluster):
    path = cluster.directory / "stripped"
    subprocess.run(["strip", "-o", path, BIN_DIRECTORY / cluster.program], check=True)
    return str(path)


COMMANDS = [["sequential"], ["run", "--nodes", 2, "--workers", 1], ["node", "--job-dir=job", "--workers=1"]]


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("storage", ["global", "local", "heap", "nested"])
def test_stripped_executable_that_sets_a_variable_requires_the_declaration(
    cluster, stripped_program, command, storage
):
    process = cluster.run_process(stripped_program, *command, storage)
    assert_declaration_is_required(process, "of this stripped executable has changed")


@pytest.mark.parametrize("command", COMMANDS)
def test_stripped_skeleton_without_derived_data_runs(cluster, stripped_program, command):
    process = cluster.run_process(stripped_program, *command, "field")
    process.assert_exit_code(0)
    assert process.read_stdout() == f"{2 * 8191}\n"
