"""A pipelining client of campaign-search, which records its calls, and the random workloads."""

import subprocess
import time

from campaign_history import CLIENT_LIMIT, LEAF_COUNT, SHARED_OBJECT_COUNT, TASK_LIMIT, TASK_OWNER, Call

from processes import BIN_DIRECTORY, wait_until

REGISTER_OPERATIONS = ["read", "write", "fetch_add", "update_min", "update_max", "compare_exchange"]


class CampaignClient:
    def __init__(self, cluster, client_index, generator):
        command = [BIN_DIRECTORY / "campaign-search", "client", cluster.job_directory]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.client_index = client_index
        self.generator = generator
        self.calls = []
        self.answered_batch_count = 0
        self.round_index = 0
        self.register_count = 0

    def run_batch(self, calls):
        """Return whether every call has a known outcome."""
        start_time = time.time()
        lines = [f"{call.operation} {call.name} {call.first} {call.second}\n" for call in calls]
        self.process.stdin.write("".join(lines) + "flush - 0 0\n")
        self.process.stdin.flush()
        for call in calls:
            reply = self.process.stdout.readline().split()
            assert reply, f"client {self.client_index} has exited with {self.process.wait()}"
            call.client_index, call.sequence_number = self.client_index, len(self.calls)
            call.start_time, call.end_time = start_time, time.time()
            call.result, call.error = (None, reply[1]) if reply[0] == "error" else (int(reply[0]), None)
            self.calls.append(call)
            if call.name == "round" and not call.error:
                self.round_index = call.result
        is_answered = not any(call.is_outcome_unknown() for call in calls)
        self.answered_batch_count += is_answered
        return is_answered

    def wait_for_positive_value(self, name):
        """The reads are not recorded."""
        return wait_until(lambda: self.run_batch([Call("read", name)]) and self.calls.pop().result, name)

    def make_logged_call(self, node_ids):
        """Return a call that depends on no task, so its reply needs only the log."""
        generator = self.generator
        if self.register_count == 0 or generator.random() < 0.02:
            self.register_count += 1
            home = generator.choice(node_ids) if node_ids and generator.random() < 0.2 else 0
            return Call("create", f"private/{self.client_index}/{self.register_count - 1}", 10, home)
        if generator.random() < 0.03:
            size = generator.choice([10, 5000, 5000, 100_000, 1_500_000 * (generator.random() < 0.1)])
            return Call("padded_increment", f"blob/{generator.randrange(2)}", size)
        if generator.random() < 0.1:
            return Call("add", f"total/{generator.randrange(SHARED_OBJECT_COUNT)}", 1)
        index = max(0, self.register_count - 1 - int(generator.expovariate(0.1)))
        operation = generator.choice(REGISTER_OPERATIONS)
        return Call(operation, f"private/{self.client_index}/{index}", *generator.choices(range(20), k=2))

    def make_shared_call(self, _node_ids):
        """Return a call on an object that tasks or set-up code update."""
        generator = self.generator
        index = generator.randrange(SHARED_OBJECT_COUNT)
        round_index = max(0, self.round_index - generator.choice([0, 0, 0, 1]))
        leaf = round_index * LEAF_COUNT + generator.randrange(LEAF_COUNT)
        owner = TASK_OWNER + 1 + self.client_index
        counter_names = [f"counter/{index}", f"reset/{round_index}", f"scratch/{round_index}"]
        counter_name = generator.choice(counter_names)
        total_name = generator.choice([f"total/{index}", f"late/{round_index}"])
        return generator.choice(
            [
                Call("read", "round"),
                Call("read", generator.choice(["sink", counter_name, f"peak/{index}", f"limit/{leaf}"])),
                Call("fetch_add", counter_name, 1),
                Call("fetch_add", "source", 1),
                Call("add", total_name, 1),
                Call("read_total", total_name),
                Call("update_max", f"peak/{index}", leaf),
                Call(generator.choice(["update_record", "read_record"]), "best", leaf),
                Call("compare_exchange", f"limit/{leaf}", TASK_LIMIT, CLIENT_LIMIT),
                Call("erase", f"set/{leaf // 16}", leaf),
                Call(generator.choice(["find", "get_or_insert"]), "entries", leaf, owner),
                Call("claim", "claims", leaf, owner),
            ]
        )

    def close(self):
        self.process.kill()
        self.process.communicate()


def list_final_calls(names, round_count):
    """Return a read of each object in `names`, and of everything that the tasks have stored."""
    leaves = range(round_count * LEAF_COUNT)
    names = {*names, "source", "sink", "claim_count", *(f"limit/{leaf}" for leaf in leaves)}
    names |= {f"{family}/{index}" for family in ("counter", "total") for index in range(SHARED_OBJECT_COUNT)}
    operations = {"best": "read_record", "blob": "padded_increment"}
    operations |= dict.fromkeys(["total", "late", "claim_count"], "read_total")
    calls = [
        Call(operations.get(family, "read"), name)
        for name in sorted(names)
        if (family := name.split("/")[0]) not in ("set", "entries", "claims")
    ]
    for leaf in leaves:
        calls += [Call("erase", f"set/{leaf // 16}", leaf), Call("find", "entries", leaf)]
        calls.append(Call("claim", "claims", leaf, TASK_OWNER))
    return calls
