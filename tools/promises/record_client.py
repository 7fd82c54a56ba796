#!/usr/bin/env python3
"""Increments and reads shared counters through `lifeline client`, and prints each request and reply.

Usage: record_client.py [OPTIONS] -- lifeline client --job-dir DIR

Each output line is a request or a reply with `unix_time_ns` added. A request is printed before it is sent,
so the history stays valid if this process is killed. The recording ends with the job.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import itertools
import json
import random
import time
from collections.abc import Iterator
from typing import Any

PIPELINE_DEPTH = 64


def print_message(message: dict[str, Any]) -> None:
    print(json.dumps({"unix_time_ns": time.time_ns(), **message}), flush=True)


def generate_requests(counter_count: int, generator: random.Random) -> Iterator[dict[str, Any]]:
    """Yield the creation of each counter, and then requests for counters with a Zipf distribution."""
    names = [f"counter/{index}" for index in range(counter_count)]
    yield from ({"op": "create", "name": name, "value": 0} for name in names)
    weights = list(itertools.accumulate(1 / (index + 1) for index in range(counter_count)))
    while True:
        [name] = generator.choices(names, cum_weights=weights)
        yield {"name": name, **generator.choice([{"op": "read"}, {"op": "fetch_add", "value": 1}])}


async def send_requests(
    writer: asyncio.StreamWriter, window: asyncio.Semaphore, options: argparse.Namespace
) -> None:
    requests = generate_requests(options.counter_count, random.Random(options.random_seed))
    for request_id, request in enumerate(requests):
        if request_id == options.counter_count:  # Wait for the replies to all creations.
            for _ in range(PIPELINE_DEPTH):
                await window.acquire()
            for _ in range(PIPELINE_DEPTH):
                window.release()
        await window.acquire()
        print_message({"id": request_id, **request})
        writer.write(json.dumps({"id": request_id, **request}).encode() + b"\n")
        await writer.drain()
        await asyncio.sleep(1 / options.requests_per_second)


async def record_history(options: argparse.Namespace) -> None:
    pipe = asyncio.subprocess.PIPE
    client = await asyncio.create_subprocess_exec(*options.command, stdin=pipe, stdout=pipe)
    assert client.stdin and client.stdout
    window = asyncio.Semaphore(PIPELINE_DEPTH)
    sender = asyncio.create_task(send_requests(client.stdin, window, options))
    async for line in client.stdout:
        reply = json.loads(line)
        print_message(reply)
        window.release()
        if reply.get("error") in ("job_ended", "unreachable"):
            sender.cancel()
            client.stdin.close()
    sender.cancel()
    with contextlib.suppress(asyncio.CancelledError, ConnectionError):
        await sender
    await client.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--counter-count", type=int, default=32)
    parser.add_argument("--requests-per-second", type=float, default=200)
    parser.add_argument("--random-seed", type=int)
    parser.add_argument("command", nargs="+")
    asyncio.run(record_history(parser.parse_args()))


if __name__ == "__main__":
    main()
