"""Makes the home of 20,000 objects leave under 10^6 client operations, and checks the history."""

from __future__ import annotations

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

OBJECT_COUNT = 20_000
OPERATION_COUNT = 1_000_000
SECONDS_AROUND_LEAVE = 3.0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--seed", required=True)
    parser.add_argument("--token-file", required=True)
    parser.add_argument("--home", required=True, help="the id of a member")
    options = parser.parse_args()
    location = ["--seed", options.seed, "--token-file", options.token_file]
    load = [str(options.bin_directory / "object-load"), "--objects", str(OBJECT_COUNT), *location]
    subprocess.run([*load, "--home", options.home, "create"], check=True)
    with tempfile.TemporaryDirectory() as history, tempfile.NamedTemporaryFile() as start_file:
        load += ["--history", history, "--operations", str(OPERATION_COUNT), "--start-file", start_file.name]
        with subprocess.Popen([*load, "--home", options.home, "drive"]) as driver:
            time.sleep(SECONDS_AROUND_LEAVE)
            leave = subprocess.run([options.bin_directory / "lifeline", "leave", options.home, *location])
            time.sleep(SECONDS_AROUND_LEAVE)
            start_file.close()
        subprocess.run([*load, "--home", options.home, "check"], check=True)
    if leave.returncode != 0 or driver.returncode != 0:
        raise SystemExit(f"exit codes: leave {leave.returncode}, load {driver.returncode}")


if __name__ == "__main__":
    main()
