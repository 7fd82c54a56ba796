"""Drives object-workload-search: it fills its objects, waits, and checks them once it is released."""

import signal
from collections import Counter
from collections.abc import Sequence

from cluster import Cluster
from processes import Document, Process, wait_until


class ObjectWorkload:
    def __init__(self, cluster: Cluster, arguments: Sequence[object], worker_count: int = 2) -> None:
        cluster.program = "object-workload-search"
        self.cluster = cluster
        self.release_file = cluster.directory / "release"
        self.arguments = [*arguments, "--release-file", self.release_file]
        self.worker_count = worker_count

    def start_nodes(self, node_count: int) -> list[Process]:
        return self.cluster.start_nodes(node_count, *self.arguments, worker_count=self.worker_count)

    def list_running_nodes(self) -> list[Process]:
        return [node for node in self.cluster.nodes if node.is_running()]

    def wait_for_updates(self) -> None:
        wait_until(self.release_file.with_suffix(".waiting").exists, "the end of the updates", 240)

    def list_shards(self) -> list[Document]:
        status = self.cluster.wait_for_members(self.list_running_nodes())
        return [shard for node in status["nodes"] for shard in node["object_shards"]]

    def measure_imbalance(self) -> float:
        """Return the bytes of the most loaded node against the mean, by the estimates in the view."""
        byte_counts: Counter[int] = Counter()
        for shard in self.list_shards():
            byte_counts.update(dict.fromkeys(shard["replicas"], shard["memory_bytes"]))
        return max(byte_counts.values()) * len(self.list_running_nodes()) / max(1, byte_counts.total())

    def suspend_job(self) -> None:
        self.cluster.signal_nodes(self.list_running_nodes()[-1:], signal.SIGINT)
        wait_until(lambda: not self.list_running_nodes(), "the suspension", 120)

    def resume_and_finish_job(self, node_count: int) -> None:
        self.release_file.touch()
        nodes = self.start_nodes(node_count)
        document = self.cluster.wait_for_result(240)
        assert (document["state"], document["statistics"]["run_count"]) == ("finished", 2), document
        for node in nodes:
            node.assert_exit_code(0)
        assert not self.cluster.list_evicted_nodes()

    def run_all_stages(self) -> None:
        """Update the objects, copy them to a learner, relocate, save, restore and read them."""
        first_nodes = self.start_nodes(2)
        self.wait_for_updates()
        self.cluster.wait_for_members([*first_nodes, *self.start_nodes(1)])
        self.cluster.remove_nodes(first_nodes[:1])
        self.suspend_job()
        self.resume_and_finish_job(2)

    def read_longest_pause_s(self) -> float:
        return max(
            float(event["statistics"]["longest_network_pause_seconds"])
            for node in self.cluster.nodes
            for name in ("left", "run_ended", "finished")
            for event in node.read_events(name)
        )
