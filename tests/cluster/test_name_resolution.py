"""A host name that resolves slowly delays only the dials to that host."""

from processes import BIN_DIRECTORY


def test_slow_seeds_delay_neither_a_join_nor_a_tool_nor_an_exit(cluster, search):
    cluster.command_prefix = ["env", f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-resolver.so'}"]
    (founder,) = search.start_job(1, "--advertise", "founder.test")
    port = founder.get_address().rpartition(":")[2]
    options = ["--token-file", cluster.job_directory / "token"]
    for host in [f"slow{index}.test" for index in range(8)] + ["fast.test"]:
        options += ["--seed", f"{host}:{port}"]
    joiner = cluster.start_node("--job-dir", cluster.directory / "private", *options)
    cluster.wait_for_progress([founder, joiner])
    cluster.run_process("lifeline", "status", *options).assert_exit_code(0)
    search.finish_job()
