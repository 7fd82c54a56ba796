"""A `lifeline client` process, driven one request at a time."""

import json
import select
import subprocess

from processes import BIN_DIRECTORY, DEFAULT_TIMEOUT_S


class LineClient:
    def __init__(self, cluster, *arguments):
        """Without `arguments`, the client uses the job directory."""
        command = [*cluster.command_prefix, BIN_DIRECTORY / "lifeline", "client"]
        command += map(str, arguments or ["--job-dir", cluster.job_directory])
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.request_count = 0

    def send_request(self, operation, name, **fields):
        self.request_count += 1
        request = {"id": self.request_count, "op": operation, "name": name, **fields}
        self.process.stdin.write(json.dumps(request).encode() + b"\n")
        return request["id"]

    def read_reply(self, timeout_s=DEFAULT_TIMEOUT_S):
        """Return None if the client exits, or prints nothing within `timeout_s`."""
        is_readable, _, _ = select.select([self.process.stdout], [], [], timeout_s)
        return json.loads(self.process.stdout.readline() or "null") if is_readable else None

    def run_operation(self, operation, name, **fields):
        """Assert success, and return the reply's value."""
        self.send_request(operation, name, **fields)
        reply = self.read_reply()
        assert reply and reply["ok"] and reply["id"] == self.request_count, reply
        return reply.get("value")

    def close(self):
        self.process.kill()
        self.process.communicate()
