"""Draws the two plots of docs/performance.md."""

from __future__ import annotations

import argparse
import json
from pathlib import Path

from matplotlib import pyplot  # type: ignore[import]

from run_logs import read_json_lines


def plot_timeline(timeline_paths: list[Path], output_path: Path) -> None:
    """Several machines' files are merged, since a machine records only while it has a node."""
    by_time = {sample["unix_time_ns"]: sample for path in timeline_paths for sample in read_json_lines(path)}
    samples = [by_time[time] for time in sorted(by_time)]
    seconds = [(sample["unix_time_ns"] - samples[0]["unix_time_ns"]) / 1e9 for sample in samples]
    figure, (node_axes, worker_axes) = pyplot.subplots(2, sharex=True, figsize=(8, 4.5), layout="tight")
    node_axes.step(seconds, [sample["node_count"] for sample in samples], where="post")
    node_axes.set(ylabel="Nodes", ylim=0)
    for field, label in [("worker_count", "granted"), ("busy_worker_count", "busy")]:
        worker_axes.step(seconds, [sample[field] for sample in samples], where="post", label=label)
    worker_axes.set(xlabel="Seconds", ylabel="Workers", ylim=0)
    worker_axes.legend(loc="lower center", ncols=2)
    figure.savefig(output_path, dpi=100)


def plot_efficiency(points_path: Path, output_path: Path) -> None:
    """The JSON file maps the label of each series to pairs of node count and percent."""
    figure, axes = pyplot.subplots(figsize=(8, 4.5), layout="tight")
    for label, points in json.loads(points_path.read_text()).items():
        axes.plot(*zip(*points), "x--" if "simulated" in label else "o-", label=label)
    axes.set(xscale="log", xlabel="Nodes", ylabel="Efficiency (%)", ylim=(80, 100.5))
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
    figure.savefig(output_path, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    inputs = parser.add_mutually_exclusive_group(required=True)
    inputs.add_argument("--timeline", type=Path, nargs="+", help="timeline.jsonl files of one run")
    inputs.add_argument("--efficiency", type=Path, help="a file such as efficiency_points.json")
    parser.add_argument("--output", type=Path, required=True)
    options = parser.parse_args()
    if options.timeline:
        plot_timeline(options.timeline, options.output)
    else:
        plot_efficiency(options.efficiency, options.output)


if __name__ == "__main__":
    main()
