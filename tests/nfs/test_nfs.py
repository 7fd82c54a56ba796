"""Runs each scenario of guest/ in an emulated machine with the Linux NFS server and several NFS clients.

The guest has no network device and does not use KVM. Its clock counts instructions, so neither the emulation
nor the host's load lets a lease expire.
LIFELINE_BIN_DIR names the programs' directory (default: build/release/bin).
"""

import fcntl
import hashlib
import os
import subprocess
from pathlib import Path

import pytest

TEST_DIRECTORY = Path(__file__).resolve().parent
BIN_DIRECTORY = Path(os.environ.get("LIFELINE_BIN_DIR", TEST_DIRECTORY.parents[1] / "build/release/bin"))
GUEST_TIMEOUT_S = 1200
VERSIONS = ["4.2", "3"]

SHORT_SCENARIOS = [
    "clients.check_paused_run",
    "faults.check_file_operations",
    "faults.check_snapshot_after_machine_failure",
]
LONG_SCENARIOS = [
    "clients.check_kill_of_all_nodes",
    "faults.check_reused_path",
    "faults.check_replacement_after_machine_failure",
    "faults.check_solutions_on_slow_links",
    "faults.check_join_after_server_restart",
    "jobs.check_churn",
    "jobs.check_kill_of_all_nodes",
    "jobs.check_suspension",
    "jobs.check_paused_run",
    "jobs.check_tools",
    "memory.check_hard_limit",
    "memory.check_throttling_limit",
]


@pytest.fixture(name="image_directory", scope="session")
def build_image():
    script_path = TEST_DIRECTORY / "build_image.sh"
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
    script_hash = hashlib.sha256(script_path.read_bytes()).hexdigest()[:16]
    directory = cache_directory / "lifeline-nfs-guest" / script_hash
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / "initramfs").exists():
            subprocess.run([script_path, directory], check=True)
    return directory


def run_guest(image_directory, output_directory, scenario, version):
    """Return the scenario's exit code. `output_directory` gets the logs."""
    (output_directory / "arguments").write_text(f"{scenario} {version}")
    command = [
        "qemu-system-x86_64", "-accel", "tcg,tb-size=256", "-cpu", "Nehalem", "-icount", "shift=0",
        "-m", "2G", "-nodefaults", "-nic", "none", "-display", "none", "-no-reboot",
        "-serial", f"file:{output_directory}/kernel.log", "-serial", "stdio",
        "-kernel", image_directory / "kernel", "-initrd", image_directory / "initramfs",
        "-append", "console=ttyS0 loglevel=6 panic=-1 mitigations=off norandmaps "
                   "tsc=reliable cryptomgr.notests",
        "-virtfs", f"local,mount_tag=output,path={output_directory},security_model=none",
    ]
    for tag, path in {"usr": "/usr", "guest": TEST_DIRECTORY / "guest", "programs": BIN_DIRECTORY}.items():
        command += ["-virtfs",
                    f"local,mount_tag={tag},path={path},security_model=none,readonly=on,multidevs=remap"]
    subprocess.run(command, stdin=subprocess.DEVNULL, timeout=GUEST_TIMEOUT_S, check=True)
    return int((output_directory / "exit_code").read_text())


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("scenario", SHORT_SCENARIOS)
def test_short_scenario(image_directory, tmp_path, scenario, version):
    assert run_guest(image_directory, tmp_path, scenario, version) == 0


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("scenario", LONG_SCENARIOS)
def test_long_scenario(image_directory, tmp_path, scenario, version):
    assert run_guest(image_directory, tmp_path, scenario, version) == 0
