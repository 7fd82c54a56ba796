"""Run a branch-and-bound, and print the seconds since its start, the proven bound, the incumbent's value and
the task count whenever its stored progress changes.

usage: record_bound.py PROGRAM ARGUMENT...    (the arguments of `PROGRAM run`, without --job-dir)
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def record_progress(program: str, arguments: list[str], job_directory: Path) -> None:
    start_time = time.monotonic()
    command = [program, "run", "--job-dir", str(job_directory), *arguments]
    progress_path, previous_text = job_directory / "progress.json", ""
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
        while launcher.poll() is None:
            time.sleep(0.01)
            text = progress_path.read_text() if progress_path.exists() else ""
            if text != previous_text:
                progress, previous_text = json.loads(text), text
                bound, value = progress.get("proven_bound"), progress.get("incumbent", {}).get("value")
                elapsed_s = time.monotonic() - start_time
                print(f"{elapsed_s:.2f}", bound, value, progress["task_count"], flush=True)
    print(f"{time.monotonic() - start_time:.2f} exit code {launcher.returncode}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        record_progress(sys.argv[1], sys.argv[2:], Path(directory) / "job")
