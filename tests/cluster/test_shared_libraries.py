"""The program's fingerprint covers its code, its data and its shared libraries, except the platform's."""

import json
import shutil
import subprocess

import pytest

from processes import BIN_DIRECTORY

LIBRARY_NAME = "libleaf-value.so"


@pytest.fixture(name="start_node")
def create_node_starter(cluster):
    """Return a function that starts a node with a copy of one build of the library, in its own directory."""
    cluster.program = "lifeline-library-search"

    def start_node(build, *variables, name=LIBRARY_NAME):
        directory = cluster.directory / f"libraries-{len(cluster.nodes)}"
        directory.mkdir()
        shutil.copy(BIN_DIRECTORY / f"libleaf-value-{build}.so", directory / name)
        cluster.command_prefix = ["env", f"LEAF_LIBRARY={directory / name}", *variables]
        return cluster.start_node(cluster.directory / "release")

    return start_node


@pytest.mark.parametrize("build_id", ["sha1", "none", "0x0123456789abcdef"])
def test_node_with_another_build_of_a_library_is_refused(cluster, start_node, build_id):
    nodes = [start_node(f"1-{build_id}"), start_node(f"1-{build_id}")]
    cluster.wait_for_members(nodes)
    other_node = start_node(f"2-{build_id}")
    other_node.assert_exit_code(1, timeout_s=10)
    assert "different program" in other_node.read_stderr()
    (cluster.directory / "release").touch()
    assert cluster.wait_for_result()["result"] == 1


@pytest.mark.parametrize(
    "name, variables",
    [
        ("libc-2.28.so", []),
        ("libssl.so.1.1", []),
        ("libsite.so.4", ["LIFELINE_IGNORED_LIBRARIES=libother.so|libsite.so*"]),
        ("libssl.so.1.1", ["LIFELINE_IGNORED_LIBRARIES=libunbalanced["]),
    ],
)
def test_node_with_another_build_of_an_ignored_library_joins(cluster, start_node, name, variables):
    cluster.wait_for_members([start_node(build, *variables, name=name) for build in ("1-sha1", "2-sha1")])
    cluster.kill_processes()


def read_program_fingerprint(cluster, program_path):
    process = cluster.run_process(program_path, "sequential", 1, "--json")
    process.assert_exit_code(0)
    return json.loads(process.read_stdout())["fingerprints"]["program"]


def test_changed_executable_with_the_same_build_id_and_size_has_another_fingerprint(cluster):
    original_path = BIN_DIRECTORY / "lifeline-leaf-search"
    changed_path = shutil.copy(original_path, cluster.directory / "changed")
    contents = original_path.read_bytes()
    changed_path.write_bytes(contents.replace(b"search in one thread", b"search in ONE thread"))
    assert changed_path.read_bytes() != contents
    assert read_program_fingerprint(cluster, changed_path) != read_program_fingerprint(cluster, original_path)


def test_stripped_executable_has_the_same_fingerprint(cluster):
    original_path, stripped_path = BIN_DIRECTORY / "lifeline-leaf-search", cluster.directory / "stripped"
    subprocess.run(["strip", "-o", stripped_path, original_path], check=True)
    assert stripped_path.stat().st_size < original_path.stat().st_size
    expected_fingerprint = read_program_fingerprint(cluster, original_path)
    assert read_program_fingerprint(cluster, stripped_path) == expected_fingerprint
