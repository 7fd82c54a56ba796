#!/usr/bin/env python3
"""Checks the record of a run of lifeline-promise-search against each promise. Exits 1 on a violation.

1. The task count, checksum, accumulators, claims, spawned keys, map entries, optimum and witness are exact,
   and the job has needed no restart.
2. Each round ends 0 to 5 s after its last task. Every node that was not killed exits 0.
3. No client gets a stale value or an error, or waits for over 15 s. Each increment applies once.
4. A silent node is evicted within two leases, and no healthy one is. No id acts after its eviction or is
   admitted twice. Some message must have been rejected.
5. All workers of a node are busy within 2 s of its start, unless it is itself silenced. The task time is at
   least 85% of the granted time, from each start to the exit.

Each node must also stay below 64 MiB, and grow by at most 4 MiB and 16 descriptors. With --map-size, the
memory includes the result and is only printed. With over 64 nodes, the descriptors can exceed the limit
without a leak, since the owner of an object shard has a connection to every member.
"""

from __future__ import annotations

import argparse
import sys
from pathlib import Path

from promise_checks import CHECKS, Settings, Untested, Violation
from run_record import read_run_record

MAX_PRINTED_MESSAGE_COUNT = 12


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directories", nargs="+", type=Path, help="the output directory of each machine")
    parser.add_argument("--lease-ms", type=float, default=2000, help="the job's lease")
    parser.add_argument("--clock-tolerance-ms", type=float, default=0, help="between the machines' clocks")
    parser.add_argument(
        "--excuse-silence",
        action="store_true",
        help="weaken promise 5: do not count the time for which a node is paused or partitioned as granted",
    )
    options = parser.parse_args()
    record = read_run_record(options.directories)
    settings = Settings(options.lease_ms / 1000, options.clock_tolerance_ms / 1000, options.excuse_silence)
    statuses = []
    for check in CHECKS:
        messages = sorted(check(record, settings), key=lambda message: isinstance(message, Violation))
        types = set(map(type, messages))
        statuses.append("FAIL" if Violation in types else "UNTESTED" if Untested in types else "PASS")
        print(f"{statuses[-1]}: {check.__doc__}")
        for message in messages[:MAX_PRINTED_MESSAGE_COUNT]:
            print(f"    {'violation: ' if isinstance(message, Violation) else ''}{message}")
        if len(messages) > MAX_PRINTED_MESSAGE_COUNT:
            print(f"    and {len(messages) - MAX_PRINTED_MESSAGE_COUNT} more")
    print(f"{statuses.count('PASS')} of {len(statuses)} checks passed")
    sys.exit(1 if "FAIL" in statuses else 0)


if __name__ == "__main__":
    main()
