#!/usr/bin/env python3
"""Measures the error of the progress estimate of `lifeline status --watch`.

Usage: measure_estimate.py LIFELINE APP RUN_ARGUMENT...
"""

import json
import statistics
import subprocess
import sys
import tempfile


def main() -> None:
    tool, program, *arguments = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        run_command = [program, "run", "--job-dir", directory, *arguments]
        with subprocess.Popen(run_command, stdout=subprocess.DEVNULL):
            watch_command = [tool, "status", "--watch", "--json", "--job-dir", directory]
            output = subprocess.run(watch_command, check=True, capture_output=True).stdout
    *updates, final = map(json.loads, output.splitlines())
    estimates = [
        (update["task_count"] / final["task_count"], update["progress_estimate"])
        for update in updates
        if "progress_estimate" in update
    ]
    errors = [abs(actual - estimate["fraction"]) for actual, estimate in estimates if estimate["is_reliable"]]
    print(f"{len(updates)} updates, {len(estimates)} with an estimate, {len(errors)} of them reliable")
    if errors:
        print(f"error in points: median {100 * statistics.median(errors):.1f}, max {100 * max(errors):.1f}")
    for actual, estimate in estimates[:: max(len(estimates) // 8, 1)]:
        print(f"{actual:.0%}:{estimate['fraction']:.0%}{'' if estimate['is_reliable'] else '?'}", end=" ")
    print()


if __name__ == "__main__":
    main()
