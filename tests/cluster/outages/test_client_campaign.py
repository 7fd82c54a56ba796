"""Clients, tasks and set-up code share objects of every kind under random faults. No reply is taken back.

LIFELINE_FAULT_SEED and LIFELINE_FAULT_DURATION_S select other and longer campaigns. With
LIFELINE_FAULT_NODE_FACTOR=4, the job has four times as many nodes.
"""

import concurrent.futures
import contextlib
import os
import random
import re
import signal
import threading
import time
from collections import Counter

from campaign_client import CampaignClient, list_final_calls
from campaign_history import Call, check_totals, group_calls, list_violations

from processes import BIN_DIRECTORY, wait_until

SEED = int(os.environ.get("LIFELINE_FAULT_SEED", 1))
DURATION_S = float(os.environ.get("LIFELINE_FAULT_DURATION_S", 15))
NODE_FACTOR = int(os.environ.get("LIFELINE_FAULT_NODE_FACTOR", 1))
MAX_NODE_COUNT = 9 * NODE_FACTOR
RECOVERY_TIMEOUT_S = 4
CLIENT_COUNT = 4
BATCH_SIZE = 1000  # Its replies must fit into a pipe.


class Campaign:
    def __init__(self, cluster):
        cluster.program = "campaign-search"
        self.cluster = cluster
        self.generator = random.Random(SEED)
        self.full_disk_path = cluster.directory / "full"
        self.faulty_path_text = self.generator.choice(["/run-", "/log-", "/snapshot-"])
        self.options = ["--default-problem", "--recovery-timeout-s", RECOVERY_TIMEOUT_S]
        self.options += ["--leave-timeout-ms", 3000, "--lease-ms", self.generator.choice([1000, 2000])]
        self.options += ["--snapshot-interval-s", self.generator.choice([0.2, 3600])]
        self.options += ["--checkpoint-interval-ms", self.generator.choice([50, 800])]
        self.options += ["--replicas", self.generator.choice([1, 2, 3, 3, 3])]
        self.clients, self.futures, self.node_ids = [], [], []
        self.stop_event = threading.Event()
        self.stop_intervals = []  # Of cancellations and suspensions, which may fail pending calls.
        self.fault_counts = Counter()

    def start_nodes(self, node_count):
        self.cluster.command_prefix = [
            "env",
            f"LD_PRELOAD={BIN_DIRECTORY / 'libslow-storage.so'}",
            f"SLOW_STORAGE_FULL_PATH={self.full_disk_path}",
            f"SLOW_STORAGE_PATH_TEXT={self.faulty_path_text}",
            *["SLOW_STORAGE_BYTES_PER_SECOND=2000000"] * (self.generator.random() < 0.2),
        ]
        nodes = self.cluster.start_nodes(node_count, *self.options, worker_count=1)
        self.cluster.command_prefix = []
        return nodes

    def list_running_nodes(self):
        return [node for node in self.cluster.nodes if node.is_running()]

    def choose_nodes(self, max_count):
        nodes = self.list_running_nodes()
        return self.generator.sample(nodes, min(len(nodes), self.generator.randint(1, max_count)))

    def sleep_randomly(self, max_duration_s):
        time.sleep(max_duration_s * self.generator.random() ** 2)

    @staticmethod
    def signal_nodes(nodes, signal_number):
        for node in nodes:
            node.send_signal(signal_number)

    def kill_nodes(self, nodes):
        self.signal_nodes(nodes, signal.SIGKILL)
        self.wait_for_exits(nodes)

    @staticmethod
    def wait_for_exits(nodes):
        for node in nodes:
            node.wait_for_exit()

    @contextlib.contextmanager
    def allow_unknown_outcomes(self):
        """A client learns of the end late, and of the next run only when it finds a member of that."""
        start_time = time.time()
        yield
        self.wait_for_replies()
        self.stop_intervals.append((start_time, time.time()))

    def join_nodes(self):
        max_count = MAX_NODE_COUNT - len(self.list_running_nodes())
        self.start_nodes(min(self.generator.randint(1, 4 * NODE_FACTOR), max_count))

    def remove_nodes(self):
        nodes = self.choose_nodes(3)
        with self.allow_unknown_outcomes():  # The staying nodes may not have joined yet.
            self.signal_nodes(nodes, signal.SIGTERM)
            self.wait_for_exits(nodes)

    def crash_nodes(self):
        self.kill_nodes(self.choose_nodes(3))

    def crash_one_node(self):
        self.kill_nodes(self.choose_nodes(1))

    def crash_leaving_nodes(self):
        nodes = self.choose_nodes(MAX_NODE_COUNT)
        with self.allow_unknown_outcomes():
            self.signal_nodes(nodes, signal.SIGTERM)
            self.sleep_randomly(0.3)
            self.kill_nodes(nodes)

    def pause_nodes(self):
        nodes = self.choose_nodes(3)
        self.signal_nodes(nodes, signal.SIGSTOP)
        self.sleep_randomly(5)
        if self.generator.random() < 0.3:
            self.crash_one_node()
        self.signal_nodes(nodes, signal.SIGCONT)

    def pause_client(self):
        client = self.generator.choice(self.clients)
        client.process.send_signal(signal.SIGSTOP)
        self.generator.choice([self.crash_nodes, self.kill_all_nodes, self.kill_successors])()
        self.start_nodes(1)
        self.sleep_randomly(6)
        client.process.send_signal(signal.SIGCONT)

    def kill_all_nodes(self):
        self.kill_nodes(self.list_running_nodes())

    def kill_successors(self):
        self.kill_all_nodes()
        for _ in range(self.generator.randint(1, 3)):
            nodes = self.start_nodes(self.generator.randint(1, 4))
            wait_until(lambda: any(node.read_events("founded") for node in nodes), "a new run")
            self.sleep_randomly(0.5)
            self.kill_nodes(nodes)

    def supersede_paused_run(self):
        nodes = self.list_running_nodes()
        self.signal_nodes(nodes, signal.SIGSTOP)
        successors = self.start_nodes(self.generator.randint(1, 2))
        wait_until(lambda: any(node.read_events("founded") for node in successors), "a new run")
        self.sleep_randomly(1.5)
        if self.generator.random() < 0.3:
            self.kill_nodes(successors)
        self.signal_nodes(nodes, signal.SIGCONT)

    def fill_disk(self):
        self.full_disk_path.touch()
        self.sleep_randomly(2)
        self.generator.choice([self.join_nodes, self.crash_nodes, self.pause_nodes, self.kill_all_nodes])()
        self.sleep_randomly(2)
        self.full_disk_path.unlink()

    def suspend_job(self):
        self.wait_for_replies()
        nodes = self.list_running_nodes()
        with self.allow_unknown_outcomes():
            self.signal_nodes(nodes, self.generator.choice([signal.SIGINT, signal.SIGTERM]))
            self.wait_for_exits(nodes)

    def cancel_and_restart_job(self):
        self.wait_for_replies()
        self.cluster.wait_for_members(self.list_running_nodes())
        with self.allow_unknown_outcomes():
            self.cluster.run_tool("cancel").assert_exit_code(0)
            self.wait_for_exits(self.list_running_nodes())
            restart = self.cluster.run_tool("restart")
            restart.assert_exit_code(0)
            assert restart.read_stderr() == ""

    def restart_job(self):
        """`lifeline restart` finds no damage, so it must accept no loss."""
        nodes = self.list_running_nodes()
        self.signal_nodes(nodes, self.generator.choice([signal.SIGKILL, signal.SIGSTOP]))
        self.cluster.run_tool("restart", "--timeout-s", 0.5)
        self.start_nodes(2)
        self.sleep_randomly(2)
        self.signal_nodes(nodes, signal.SIGCONT)

    def watch_job(self):
        """The progress estimate runs sampled tasks."""
        options = ["--watch", "--job-dir", self.cluster.job_directory]
        watcher = self.cluster.start_process("lifeline", "status", *options)
        time.sleep(2)
        self.kill_nodes([watcher])

    def ensure_running_node(self):
        if not self.list_running_nodes():
            self.start_nodes(self.generator.choice([1, 3, 5, 7]) * NODE_FACTOR)

    def wait_for_replies(self):
        expected_counts = {client: client.answered_batch_count + 2 for client in self.clients}

        def have_replies():
            for future in self.futures:
                assert not future.done(), future.result()
            assert not self.cluster.has_ended(), self.cluster.read_result()
            self.ensure_running_node()
            return all(client.answered_batch_count >= count for client, count in expected_counts.items())

        wait_until(have_replies, "two further batches of each client")

    def inject_faults(self):
        faults = [self.join_nodes] * 5 + [self.crash_one_node, self.crash_nodes, self.pause_nodes] * 2
        faults += [self.remove_nodes, self.crash_leaving_nodes, self.pause_client, self.kill_all_nodes]
        faults += [self.kill_successors, self.supersede_paused_run, self.fill_disk, self.suspend_job]
        faults += [self.cancel_and_restart_job, self.restart_job, self.watch_job]
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            fault = self.generator.choice(faults)
            print(f"{time.time():.3f} {fault.__name__} with {len(self.list_running_nodes())} nodes")
            self.fault_counts[fault.__name__] += 1
            fault()
            self.ensure_running_node()
            if self.generator.random() < 0.7:
                self.wait_for_replies()
                joins = (event for node in self.list_running_nodes() for event in node.read_events("joined"))
                self.node_ids = [event["node_id"] for event in joins]
            self.sleep_randomly(1.5)
        self.wait_for_replies()

    def run_workload(self, client, make_call):
        while not self.stop_event.is_set():
            calls = [make_call(self.node_ids) for _ in range(client.generator.choice([1, 4, 16, 64]))]
            time.sleep(client.generator.choice([0, 0.005, 0.03]) if client.run_batch(calls) else 0.5)

    def run_clients_under_faults(self):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            for index, client in enumerate(self.clients):
                make_call = client.make_logged_call if index % 2 == 0 else client.make_shared_call
                self.futures.append(executor.submit(self.run_workload, client, make_call))
            try:
                self.inject_faults()
                self.stop_event.set()
                wait_until(lambda: all(future.done() for future in self.futures), "the last replies")
            except BaseException:
                self.stop_event.set()
                for client in self.clients:
                    client.process.kill()
                raise

    def read_final_values(self, client):
        """End the rounds, kill all nodes, and read every object in the next run."""
        assert client.run_batch([Call("write", "gate", 1)])
        round_count = client.wait_for_positive_value("idle")
        self.kill_all_nodes()
        self.start_nodes(1)
        calls = list_final_calls({call.name for call in self.list_calls()}, round_count)
        for index in range(0, len(calls), BATCH_SIZE):
            assert client.run_batch(calls[index:index + BATCH_SIZE])
        client.run_batch([Call("write", "gate", 2)])

    def list_calls(self):
        return [call for client in self.clients for call in client.calls]

    def write_history(self):
        lines = (f"{call}\n" for call in sorted(self.list_calls(), key=lambda call: call.end_time))
        (self.cluster.directory / "history.txt").write_text("".join(lines))

    def assert_outcomes_are_known(self):
        for call in filter(Call.is_outcome_unknown, self.list_calls()):
            assert call.error == "job_ended", call
            assert any(start <= call.end_time <= end for start, end in self.stop_intervals), call

    def assert_no_node_has_failed(self):
        """A node that is signalled during its start has no handler yet."""
        expected_exit_codes = (0, 75, -signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT)
        for node in self.cluster.nodes:
            exit_code, stderr = node.wait_for_exit(), node.read_stderr()
            if exit_code == 1:  # The coordinator of a lost run exits if it cannot write `end.json`.
                assert re.search(r"was cancelled|\.end\.json\S* No space left", stderr), stderr
            else:
                assert exit_code in expected_exit_codes, stderr


def test_random_faults_take_back_no_reply(cluster):
    campaign = Campaign(cluster)
    cluster.wait_for_members(campaign.start_nodes(5 * NODE_FACTOR))
    with contextlib.ExitStack() as stack:
        for index in range(CLIENT_COUNT):
            client = CampaignClient(cluster, index, random.Random(f"{SEED}/{index}"))
            campaign.clients.append(stack.enter_context(contextlib.closing(client)))
        stack.callback(campaign.write_history)
        client.wait_for_positive_value("round")  # A restart can take back what `status` shows.
        campaign.run_clients_under_faults()
        campaign.read_final_values(client)
    document = cluster.wait_for_result()
    calls = campaign.list_calls()
    errors = Counter(call.error for call in calls if call.error)
    print(f"{len(calls)} calls, {dict(errors)}, {dict(campaign.fault_counts)}, {document['result']}")
    groups = group_calls(calls)
    violations = list_violations(groups)
    assert not violations, "\n".join(violations[:10])
    check_totals(groups, document["result"])
    campaign.assert_outcomes_are_known()
    campaign.assert_no_node_has_failed()
