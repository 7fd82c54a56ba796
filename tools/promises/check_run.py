#!/usr/bin/env python3
"""Checks the record of a run of lifeline-promise-search against each promise. Exits 1 on a violation."""

from __future__ import annotations

import argparse
import sys
from pathlib import Path

from promise_checks import CHECKS, Settings, Untested, Violation
from run_record import read_run_record

MAX_PRINTED_MESSAGE_COUNT = 12


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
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
