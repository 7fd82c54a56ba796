#!/usr/bin/env python3
"""Print the time from the last task to result.json. The arguments are a command `APP run ...`."""

import json
import re
import resource
import subprocess
import sys
import tempfile
from pathlib import Path

STATISTICS_SIZE = 4096  # They follow the result, which may be too large to parse here.


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([*sys.argv[1:], "--job-dir", directory], stdout=subprocess.DEVNULL, check=True)
        path = Path(directory) / "result.json"
        status = path.stat()
        with path.open("rb") as file:
            file.seek(max(0, status.st_size - STATISTICS_SIZE))
            (statistics_text,) = re.findall(rb'"statistics":({.*?})', file.read())
    statistics = json.loads(statistics_text)
    peak_mib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024
    # The change time is that of the link, which follows the sync.
    done_s = (status.st_ctime_ns - statistics["last_task_unix_time_ns"]) / 1e9
    figures = {
        "done_s": round(done_s, 2),
        "elapsed_s": round(statistics["elapsed_seconds"], 2),
        "busy_share": round(statistics["busy_worker_seconds"] / statistics["granted_worker_seconds"], 3),
        "file_size": status.st_size,
        "largest_process_mib": peak_mib,
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
