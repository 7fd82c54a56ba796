"""The job directory is on an ext4 image that fills up, blocks every write, or loses its unsynced writes."""

import contextlib
import errno
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from processes import wait_until

IMAGE_SIZE_BYTES = 32 << 20


@contextlib.contextmanager
def run_holder(command):
    """Run `command`, which prints a line when it is ready and undoes its effect at the end of its input."""
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=True) as holder:
        assert holder.stdout.readline(), f"{command} failed"
        yield holder


@contextlib.contextmanager
def use_image(cluster, image_path):
    """Put the job directory on the image. The mount has its own namespace, so it cannot be left behind."""
    mount_point = image_path.with_suffix(".mount")
    mount_point.mkdir()
    script = 'mount -o loop "$0" "$1" && echo && exec cat'
    with run_holder(["unshare", "--mount", "sh", "-c", script, image_path, mount_point]) as holder:
        cluster.job_directory = Path(f"/proc/{holder.pid}/root{mount_point}/job")
        yield


@pytest.fixture(name="disk")
def create_disk(cluster):
    if not os.access("/dev/loop-control", os.W_OK) or not shutil.which("mkfs.ext4"):
        pytest.skip("a disk image needs root, loop devices and e2fsprogs")
    image_path = cluster.directory / "disk.image"
    subprocess.run(["mkfs.ext4", "-q", "-m0", image_path, f"{IMAGE_SIZE_BYTES >> 10}k"], check=True)
    with use_image(cluster, image_path):
        yield image_path


def fill_disk(path):
    with pytest.raises(OSError) as error, open(path, "wb", buffering=0) as file:
        while file.write(bytes(1024)):
            pass
    assert error.value.errno == errno.ENOSPC


def list_events(nodes, name):
    return [event for node in nodes for event in node.read_events(name)]


def test_frozen_disk_delays_the_snapshot_and_not_the_job(cluster, search, disk):
    nodes = search.start_job(6, "--snapshot-interval-s", 1)
    script = 'fsfreeze --freeze "$0" && echo && cat; fsfreeze --unfreeze "$0"'
    with run_holder(["sh", "-c", script, cluster.job_directory.parent]):
        time.sleep(15)
        cluster.wait_for_progress(nodes)
    cluster.take_snapshot()
    cluster.wait_for_progress(nodes)
    search.finish_job()
    assert list_events(nodes, "evicted") == []


def test_full_disk_fails_the_snapshot_and_not_the_job(cluster, search, disk):
    nodes = search.start_job(5, "--snapshot-interval-s", 1)
    cluster.take_snapshot()
    filler_path = cluster.job_directory.parent / "filler"
    fill_disk(filler_path)
    wait_until(lambda: list_events(nodes, "snapshot_failed"), "a failed snapshot")
    assert "No space left on device" in list_events(nodes, "snapshot_failed")[-1]["detail"]
    time.sleep(8)  # Longer than a joiner accepts an unchanged contact file.
    cluster.kill_nodes([nodes.pop(0)])
    nodes.append(cluster.start_node())
    cluster.wait_for_progress(nodes)
    filler_path.unlink()
    cluster.take_snapshot()
    search.finish_job()


def test_node_joins_on_a_full_disk_after_all_earlier_contacts_have_left(cluster, search, disk):
    old_nodes = search.start_job(1)
    filler_path = cluster.job_directory.parent / "filler"
    fill_disk(filler_path)
    wait_until(lambda: "No space left on device" in old_nodes[0].read_stderr(), "a failed refresh")
    nodes = cluster.start_busy_nodes(2)
    cluster.remove_nodes(old_nodes)
    nodes.append(cluster.start_node("--join-timeout-s", 10))
    nodes[-1].wait_for_event("joined")
    filler_path.unlink()
    search.finish_job()


def test_result_is_not_lost_on_a_full_disk(cluster, search, disk):
    nodes = search.start_job(3)
    fill_disk(cluster.job_directory.parent / "filler")
    search.accelerate()
    search.release_final_task()
    for node in nodes:
        node.wait_for_exit()
        assert str(search.get_result()["square_sum"]) in node.read_stdout()
        assert cluster.has_ended() or "No space left on device" in node.read_stderr()


def test_power_loss_during_a_snapshot_resumes_from_a_saved_one(cluster, search, disk):
    """A copy of the image lacks what is still in the page cache of its file system."""
    nodes = search.start_job(5, "--snapshot-interval-s", 0.01)
    wait_until(lambda: len(list_events(nodes, "snapshot_saved")) >= 5, "five snapshots")

    def stop_during_snapshot():
        cluster.signal_nodes(nodes, signal.SIGCONT)
        time.sleep(0.005)
        cluster.signal_nodes(nodes, signal.SIGSTOP)
        time.sleep(0.1)
        directories = cluster.job_directory.glob("run-1/snapshot-*")
        newest = max(directories, key=lambda path: int(path.name.removeprefix("snapshot-")))
        return not (newest / "manifest").exists()

    wait_until(stop_during_snapshot, "an incomplete snapshot")
    cluster.kill_nodes(nodes)
    saved_id = max(int(event["detail"].split()[1]) for event in list_events(nodes, "snapshot_saved"))
    with use_image(cluster, shutil.copyfile(disk, disk.with_name("copy.image"))):
        new_nodes = cluster.start_busy_nodes(3)
        [event] = list_events(new_nodes, "restarted")
        assert int(re.search(r"snapshot (\d+)", event["detail"])[1]) >= saved_id
        assert list_events(new_nodes, "snapshot_damaged") == []
        search.finish_job(run_count=2)


def test_power_loss_before_the_first_snapshot_needs_no_restart_command(cluster, search, disk):
    """Only job.json and the names have reached the disk."""
    cluster.kill_nodes(search.start_job(1))
    subprocess.run(["sync", cluster.job_directory / "job.json", cluster.job_directory], check=True)
    with use_image(cluster, shutil.copyfile(disk, disk.with_name("copy.image"))):
        node = cluster.start_node(*search.get_arguments())
        wait_until(lambda: node.read_events("first_task") or not node.is_running(), "a task or an exit")
        assert node.is_running(), node.read_stderr()
        search.finish_job(run_count=2)


def test_power_loss_takes_back_no_reply(cluster, gated_job, disk):
    """After the first power loss, the second run also has to sync its claim and its first snapshot."""
    nodes = gated_job.start_job(3)
    gated_job.update_job_objects()
    gated_job.update_client_registers()
    with contextlib.ExitStack() as stack:
        for index in range(2):
            gated_job.update_register("x/0", "write", {"value": index}, index)
            cluster.kill_nodes(nodes)
            disk = shutil.copyfile(disk, disk.with_name(f"copy-{index}.image"))
            stack.enter_context(use_image(cluster, disk))
            gated_job.client.close()
            nodes = gated_job.start_job(1, expected_gate=4)
            gated_job.assert_values_are_kept()
        gated_job.finish_job()
        nodes[0].assert_exit_code(0)


def test_full_disk_delays_the_replies_and_loses_none(cluster, gated_job, disk):
    """The disk fills in the middle of a write to the log."""
    nodes = gated_job.start_job(1)
    client = gated_job.client
    client.run_operation("create", "x", value=0)
    filler_path = cluster.job_directory.parent / "filler"
    fill_disk(filler_path)

    def read_reply_after_freeing_space():
        reply = client.read_reply(timeout_s=0.1)
        if not reply and nodes[0].read_events("client_log_failed"):
            filler_path.unlink(missing_ok=True)
        return reply

    value = 0
    while filler_path.exists():
        client.send_request("fetch_add", "x", value=1)
        assert wait_until(read_reply_after_freeing_space, "a reply")["value"] == value
        value += 1
    cluster.kill_nodes(nodes)
    (node,) = gated_job.start_nodes(1)
    gated_job.expected_values["x"] = value
    gated_job.finish_job()
    node.assert_exit_code(0)


def test_node_on_a_block_level_clone_is_refused(cluster, search, disk):
    """The clone has the token, the live contacts and the same inode numbers."""
    nodes = search.start_job(3)
    job_directory = cluster.job_directory
    subprocess.run(["sync", "--file-system", job_directory], check=True)
    with use_image(cluster, shutil.copyfile(disk, disk.with_name("clone.image"))):
        clone_node = cluster.start_node()
        clone_node.assert_exit_code(1, timeout_s=20)
    assert "seems to be a copy" in clone_node.read_stderr() and not clone_node.read_events("joined")
    cluster.job_directory = job_directory
    cluster.wait_for_progress(nodes)
    search.finish_job(failed_nodes=[clone_node])


def test_tools_on_a_block_level_clone_leave_the_original_alone(cluster, search, disk, start_client):
    nodes = search.start_job(1)
    job_directory = cluster.job_directory
    start_client().run_operation("create", "x", value=1)
    subprocess.run(["sync", "--file-system", job_directory], check=True)
    with use_image(cluster, shutil.copyfile(disk, disk.with_name("clone.image"))):
        recorded_path = disk.with_suffix(".mount") / "job"
        recorded_path.mkdir()  # It stands for the original, whose mount this namespace lacks.
        client = start_client("--job-dir", cluster.job_directory, "--timeout-s", 1)
        client.send_request("write", "x", value=2)
        assert "seems to be a copy" in client.read_reply().get("message", "")
        client.process.kill()
        client.process.wait()
        cluster.run_tool("cancel", "--timeout-s", 1)
        recorded_path.rmdir()
    cluster.job_directory = job_directory
    assert start_client().run_operation("read", "x") == 1
    cluster.wait_for_progress(nodes)
    search.finish_job()
