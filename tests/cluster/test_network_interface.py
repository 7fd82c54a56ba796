"""--interface selects the network that nodes listen on and advertise."""

import socket

import pytest


@pytest.mark.parametrize("interface", ["lo", "127.0.0.0/8", "127.0.0.77/24"])
def test_nodes_listen_only_on_the_selected_interface(cluster, search, interface):
    cluster.listen_address = None
    nodes = search.start_job(2, "--interface", interface)
    for node in nodes:
        host, port = node.get_address().split(":")
        assert host == "127.0.0.1"
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(("127.0.0.2", int(port)))
    search.finish_job()


def test_launcher_passes_the_interface_to_its_nodes(cluster):
    process = cluster.start_process(
        "n_queens",
        "run",
        8,
        "--nodes",
        2,
        "--workers",
        1,
        "--interface",
        "lo",
        "--listen",
        "0.0.0.0:0",
        "--event-log",
        cluster.directory / "events",
    )
    process.assert_exit_code(0)
    addresses = [
        line for line in (cluster.directory / "events").read_text().splitlines() if '"listening"' in line
    ]
    assert addresses and all('"127.0.0.1:' in line for line in addresses)


@pytest.mark.parametrize("command", ["run", "node"])
@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--interface", "absent0"], "matches 'absent0'; it has lo (127.0.0.1)"),
        (["--interface", "127.1.0.0/16"], "matches '127.1.0.0/16'"),
        (["--interface", "127.0.0.0/33"], "expected a subnet"),
        (["--interface", "lo", "--advertise", "127.0.0.1"], "excludes"),
        (["--interface", "lo", "--listen", "127.0.0.2:0"], "its address is 127.0.0.1"),
    ],
)
def test_unusable_interface_is_refused(cluster, command, options, message):
    process = cluster.run_process("n_queens", command, 8, "--job-dir", cluster.job_directory, *options)
    process.assert_exit_code(2)
    assert "--interface" in process.read_stderr() and message in process.read_stderr()
