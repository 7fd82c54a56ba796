"""Drives gated-search, and remembers what its client was told."""

import signal

from line_client import LineClient

from processes import BIN_DIRECTORY, wait_until

STEP_COUNT = 5
REGISTER_NAMES = [f"x/{index}" for index in range(200)]  # They cover the object shards.
UPDATES = [
    ("fetch_add", {"value": 5}, 15),
    ("write", {"value": 20}, 20),
    ("update_min", {"value": 1}, 1),
    ("update_max", {"value": 30}, 30),
    ("compare_exchange", {"expected": 10, "value": 40}, 40),
]


class GatedJob:
    """Writes to the paths with `faulty_path_text` fail while `full_disk_path` exists."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.full_disk_path = cluster.directory / "full"
        self.faulty_path_text = "/run-"
        self.expected_values = {}
        self.client = None
        cluster.program = "gated-search"

    def start_nodes(self, node_count, *arguments):
        self.cluster.command_prefix = [
            "env",
            f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-storage.so'}",
            f"SLOW_STORAGE_FULL_PATH={self.full_disk_path}",
            f"SLOW_STORAGE_PATH_TEXT={self.faulty_path_text}",
        ] * bool(self.faulty_path_text)
        options = ["--default-problem", "--snapshot-interval-s", 3600, "--recovery-timeout-s", 6]
        options += ["--leave-timeout-ms", 3000, "--checkpoint-interval-ms", 50]
        nodes = self.cluster.start_nodes(node_count, *options, *arguments, worker_count=1)
        self.cluster.command_prefix = []
        return nodes

    def start_job(self, node_count, *arguments, expected_gate=0):
        nodes = self.start_nodes(node_count, *arguments)
        self.cluster.wait_for_stable_members(nodes)
        self.client = LineClient(self.cluster, "--job-dir", self.cluster.job_directory, "--timeout-s", 120)
        wait_until(lambda: self.read_values(["gate"]) == {"gate": expected_gate}, "the register `gate`")
        return nodes

    def read_values(self, names):
        """Return the value or the error for each name."""
        names_by_id = {self.client.send_request("read", name): name for name in names}
        replies = [self.client.read_reply() for _ in names_by_id]
        return {names_by_id[reply["id"]]: reply.get("value", reply.get("error")) for reply in replies}

    def run_steps(self, step_count):
        self.client.run_operation("write", "gate", value=step_count)
        wait_until(lambda: self.read_values(["done"]) == {"done": step_count}, f"{step_count} steps")
        self.expected_values["done"] = step_count

    def update_register(self, name, operation, fields, expected_value):
        self.client.run_operation(operation, name, **fields)
        self.expected_values[name] = expected_value

    def update_client_registers(self, **create_fields):
        """Apply each kind of update to registers that the job does not use."""
        for name in REGISTER_NAMES:
            self.client.send_request("create", name, value=10, **create_fields)
        assert all(self.client.read_reply()["ok"] for _ in REGISTER_NAMES)
        for index, name in enumerate(REGISTER_NAMES):
            self.update_register(name, *UPDATES[index % len(UPDATES)])

    def update_job_objects(self):
        """Update what set-up code, tasks of an earlier round and tasks of the current round have stored."""
        self.run_steps(4)
        self.update_register("budget", "fetch_add", {"value": 7}, 1007)
        self.update_register("peak", "fetch_add", {"value": 7}, 507)
        self.update_register("limit/0", "write", {"value": 100}, 100)
        self.update_register("limit/1", "write", {"value": 100}, 100)
        self.cluster.run_process("gated-search", "add", self.cluster.job_directory).assert_exit_code(0)
        self.expected_values["weights"] = self.client.run_operation("read", "weights")
        self.expected_values |= {f"account/{index}": 105 for index in range(15950, 16000)}

    def stop_nodes(self, nodes, signal_number):
        self.cluster.signal_nodes(nodes[:1] if signal_number == signal.SIGINT else nodes, signal_number)
        for node in nodes:
            node.wait_for_exit()

    def assert_values_are_kept(self):
        assert self.read_values(self.expected_values) == self.expected_values

    def finish_job(self):
        """Assert the values before and after further tasks, and the exact result."""
        self.assert_values_are_kept()
        attempts = self.read_values(["attempts"])
        wait_until(lambda: self.read_values(["attempts"]) != attempts, "a further committed task")
        self.assert_values_are_kept()
        self.client.run_operation("write", "gate", value=STEP_COUNT)
        report = self.cluster.wait_for_result()["result"]
        assert report == {"step_sum": 0x0101010100, "done": STEP_COUNT, "set_up_count": 1}
