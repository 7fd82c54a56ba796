"""Every release opens the files beside the snapshots in the suspended jobs that release 0.4.0 has written."""

import json

from test_sample_snapshots import unpack_archive


def resume_job(cluster, program):
    cluster.run_tool("restart", "--accept-build").assert_exit_code(0)
    options = ["--workers", 48, "--json", "--job-dir", cluster.job_directory]
    process = cluster.run_process(program, "run", *options)
    process.assert_exit_code(0)
    assert "from snapshot 1 of run 1" in process.read_stderr()
    return json.loads(process.read_stdout())


def test_sample_with_instances_appends_to_its_lines(cluster):
    """Six of the eight instances have ended, in two batches. Their tasks would wait for absent barriers."""
    unpack_archive(cluster, "version-4-instances.tar.gz")
    (cluster.directory / "barrier-2").touch()
    with open(cluster.job_directory / "instances.jsonl") as file:
        text = file.read()
        document = resume_job(cluster, "instance-search")
        text += file.read()
    assert text == (cluster.job_directory / "instances.jsonl").read_text()
    expected_lines = [
        {"index": index, "state": "finished", "result": {"optimum": index, "witness": 7}, "task_count": 15}
        for index in range(8)
    ]
    assert document["result"]["instances"] == expected_lines
    assert sorted(map(json.loads, text.splitlines()), key=lambda line: line["index"]) == expected_lines


def test_sample_of_a_branch_and_bound_shows_its_progress_and_resumes(cluster):
    unpack_archive(cluster, "version-4-bound.tar.gz")
    status = cluster.get_status()
    assert (status["state"], status["task_count"], status["proven_bound"]) == ("suspended", 1489, -3373)
    assert status["incumbent"] == {"value": 0, "witness": 2048}
    cluster.run_tool("report", "--output", cluster.directory / "report.html").assert_exit_code(0)
    assert "proven bound" in (cluster.directory / "report.html").read_text()
    document = resume_job(cluster, "lifeline-slow-bound-search")
    assert document["result"] == {"optimum": 0, "witness": 2048}
    assert document["statistics"]["task_count"] == 2 * 4096 - 1
