"""Packs one machine's logs, with less detail until they fit.

Usage: pack_logs.py LOG_DIRECTORY MACHINE_INDEX OUTPUT_FILE MAX_BYTES
"""

import json
import lzma
import sys
from collections import Counter
from pathlib import Path
from typing import Any

MACHINE_FILES = ["samples", "start_time", "run_plan.log", "control", "plan.toml"]
EVENT_LIMIT_FACTORS = {"view_changed": 40, "evicted": 10}


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def summarize_result(path: Path) -> dict[str, Any] | None:
    if not path.exists():
        return None
    document = json.loads(path.read_text())
    result = document.get("result")
    if isinstance(result, dict) and "instances" in result:
        lines = result.pop("instances")
        result["weighted_sum"] = sum((line["index"] + 1) * line["result"]["leaf_count"] for line in lines)
    return {key: document.get(key) for key in ["state", "result", "error", "statistics"]}


def pack_run(path: Path, event_limit: int, has_views: bool) -> dict[str, Any]:
    events = []
    counts: Counter[str] = Counter()
    for event in read_json_lines(path / "events.jsonl"):
        name = event["event"]
        counts[name] += 1
        if name == "view_changed":
            event.pop("detail", None)
        is_selected = has_views or name != "view_changed"
        if is_selected and counts[name] <= event_limit * EVENT_LIMIT_FACTORS.get(name, 1):
            event["unix_time_ms"] = event.pop("unix_time_ns") // 1_000_000
            events.append(event)
    lines = (path / "output").read_text(errors="replace").splitlines()
    return {
        "events": events,
        "counts": counts,
        "processes": read_json_lines(path / "processes.jsonl"),
        "result": summarize_result(path / "result.json"),
        "output": "\n".join(line[:400] for line in lines if not line.startswith("{"))[-150 * event_limit:],
    }


def pack_machine(directory: Path, machine_index: int, max_size: int) -> bytes:
    paths = [directory / name for name in MACHINE_FILES]
    document: dict[str, Any] = {path.name: path.read_text() for path in paths if path.exists()}
    run_paths = [path for path in (directory / "runs").iterdir() if (path / "output").exists()]
    for event_limit, has_views in [(12, machine_index % 10 == 7), (8, False), (3, False), (1, False)]:
        document["runs"] = {path.name: pack_run(path, event_limit, has_views) for path in run_paths}
        packed = lzma.compress(json.dumps(document, separators=(",", ":")).encode())
        if len(packed) <= max_size:
            break
    return packed


if __name__ == "__main__":
    print(Path(sys.argv[3]).write_bytes(pack_machine(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[4]))))
