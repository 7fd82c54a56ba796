"""A backup that is extracted over its job takes back no reply without `lifeline restart`."""

from known_issue import HAS_TRIGGER, assert_promise, mark_known_issue

from processes import wait_until


@mark_known_issue("no other file has the size of the latest log", True)
def test_backup_that_replaces_all_newer_logs_is_noticed(cluster, gated_job, start_client):
    nodes = gated_job.start_job(1)
    gated_job.update_register("x", "create", {"value": 1}, 1)
    backup = {path: path.read_bytes() for path in cluster.job_directory.glob("run-1/log-*")}
    gated_job.update_register("x", "write", {"value": 2}, 2)
    cluster.kill_nodes(nodes)
    for path, contents in backup.items() if HAS_TRIGGER else ():
        path.write_bytes(contents)
    (node,) = gated_job.start_nodes(1)
    wait_until(lambda: not node.is_running() or node.read_events("founded"), "a refusal or a new run")
    if node.is_running():
        gated_job.client.close()
        gated_job.client = start_client()
        value = gated_job.read_values(["x"])["x"]
        assert_promise(value == 2, f"the register is {value}", value == 1)
    else:
        assert "`lifeline restart`" in node.read_stderr()
