#!/usr/bin/env python3
"""Generate Python searches from seeds, run them with lifeline, and compare with the plain recursion."""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from script_writer import FAMILIES, Plan, ScriptWriter

TOOL_DIRECTORY = Path(__file__).resolve().parent
RUN_TIMEOUT_S = 120
# An aliased task can make a tree infinite, and a submitted job would outlive its script.
JOB_TIME_LIMIT_S = 40
LAUNCH_ARGUMENTS = {
    "file": ["main.py"],
    "module": ["-m", "main"],
    "stdin": ["-"],
    "optimized": ["-O", "main.py"],
}
CLUSTER_OPTIONS: dict[str, dict[str, Any]] = {
    "two_nodes": {"nodes": 2, "workers": 1},
    "one_worker": {"workers": 1},
    "three_workers": {"workers": 3},
    "crash": {"nodes": 3, "workers": 1, "schedule": ["150ms crash 1 newest"]},
}
SUSPENSION_OPTIONS = {"workers": 1, "time_limit_s": 0.2}
REPETITION_OPTIONS = {"workers": 2}
OTHER_JOB_PATTERN = r"InputError: .*(job_dir|job directory|holds|another|other|differ)"


@dataclass(frozen=True)
class Outcome:
    """`verdict` is "exact", "refused" or "wrong". `symptom` is equal for faults of one kind."""

    verdict: str
    symptom: str = ""
    details: str = ""


class ScriptRunner:
    def __init__(self, plan: Plan, directory: Path, package_directory: Path) -> None:
        self.plan, self.directory, self.package_directory = plan, directory, package_directory
        self.project_directory = directory / "work"
        self.expected_answers: dict[bool, str] = {}
        self.project_directory.mkdir(parents=True)
        (directory / "oracle").mkdir()
        shutil.copy(TOOL_DIRECTORY / "plain_recursion.py", directory / "oracle/lifeline.py")
        shutil.copy(TOOL_DIRECTORY / "answer_format.py", self.project_directory)

    def write_project(self, is_edited: bool) -> None:
        for name, text in ScriptWriter(self.plan, is_edited).write_files().items():
            path = self.project_directory / name
            path.parent.mkdir(exist_ok=True)
            if path.exists() and path.read_text() == text:
                continue
            previous_time = path.stat().st_mtime if path.exists() else None
            path.write_text(text)
            if previous_time is not None:  # Python validates cached bytecode by the time in seconds.
                os.utime(path, (previous_time + 2, previous_time + 2))

    def run_script(self, import_path: Path, options: dict[str, Any]) -> tuple[str, str]:
        """Return the answer, which is empty after a failure, and the diagnostics."""
        command = [sys.executable, *LAUNCH_ARGUMENTS[self.plan.choices["launch"]], json.dumps(options)]
        environment = {**os.environ, "PYTHONPATH": str(import_path), "TMPDIR": str(self.directory)}
        with open(self.project_directory / "main.py") as source, subprocess.Popen(
            command,
            cwd=self.project_directory,
            env=environment,
            stdin=source,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
            start_new_session=True,
        ) as process:
            try:
                answer, diagnostics = process.communicate(timeout=RUN_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                return "", f"TimeoutError: no end after {RUN_TIMEOUT_S} s"
        with open(self.directory / "log.txt", "a") as log:
            log.write(f"PYTHONPATH={import_path} {command}\n{answer}{diagnostics}\n")
        return (answer if process.returncode == 0 else ""), diagnostics

    def check_run(self, step: str, options: dict[str, Any], refusals: list[str]) -> Outcome:
        is_edited = step == "edited"
        self.write_project(is_edited)
        if is_edited not in self.expected_answers:
            self.expected_answers[is_edited], diagnostics = self.run_script(self.directory / "oracle", {})
            if not self.expected_answers[is_edited]:
                return Outcome("wrong", "the plain recursion fails", diagnostics[-500:])
        expected = self.expected_answers[is_edited]
        answer, diagnostics = self.run_script(
            self.package_directory, {"time_limit_s": JOB_TIME_LIMIT_S, **options}
        )
        if answer == expected or ("time_limit_s" in options and diagnostics.endswith("suspended\n")):
            return Outcome("exact")
        if answer:
            start = max(0, len(os.path.commonprefix([answer, expected])) - 40)
            details = f"expected {expected[start:start + 120]}, got {answer[start:start + 120]}"
            return Outcome("wrong", f"{step} run: wrong answer", details)
        message = extract_error_message(diagnostics)
        if any(re.search(pattern, message, re.DOTALL) for pattern in refusals):
            return Outcome("refused", details=message)
        return Outcome("wrong", f"{step} run: {message.partition(':')[0][:60]}", message[:600])

    def check_history(self) -> Outcome:
        """Run the script, and then on the same job directory the unchanged and the edited one."""
        fragments, history = self.plan.get_fragments().values(), self.plan.choices["history"]
        refusals = [fragment.refusal for fragment in fragments if fragment.refusal]
        options = CLUSTER_OPTIONS[self.plan.choices["cluster"]]
        outcome = self.check_run("first", SUSPENSION_OPTIONS if history == "suspended" else options, refusals)
        if outcome.verdict != "exact":
            return outcome
        if history == "moved":
            self.project_directory = self.project_directory.rename(self.directory / "moved")
        elif history == "copied":
            self.project_directory = shutil.copytree(self.project_directory, self.directory / "copy")
        is_repeatable = all(fragment.is_repeatable for fragment in fragments)
        steps = [
            ("unchanged", REPETITION_OPTIONS, refusals + ([] if is_repeatable else [OTHER_JOB_PATTERN])),
            ("edited", REPETITION_OPTIONS, refusals + [OTHER_JOB_PATTERN]),
        ]
        for step in steps[::-1] if history in ("edited_first", "suspended") else steps:
            outcome = self.check_run(*step)
            if outcome.verdict == "wrong":
                return outcome
        return Outcome("exact")


def extract_error_message(diagnostics: str) -> str:
    """Return the last exception without its traceback, whose source lines would match any name."""
    last_traceback = diagnostics.rpartition("Traceback (most recent call last):\n")[2]
    return "\n".join(line for line in last_traceback.splitlines() if not line.startswith("  "))


def check_plan(plan: Plan, directory: Path, package_directory: Path) -> Outcome:
    """Keep `directory` only if the outcome is wrong."""
    outcome = ScriptRunner(plan, directory, package_directory).check_history()
    if outcome.verdict != "wrong":
        shutil.rmtree(directory)
    return outcome


def reduce_plan(plan: Plan, outcome: Outcome, directory: Path, package_directory: Path) -> Plan:
    """Apply each simplification that keeps the symptom. `directory` gets the files of the simplest plan."""
    index, trial_directory = 0, directory.with_name(directory.name + "_trial")
    while index < len(candidates := plan.list_simplifications()):
        if check_plan(candidates[index], trial_directory, package_directory).symptom == outcome.symptom:
            plan = candidates[index]
            shutil.rmtree(directory)
            trial_directory.rename(directory)
        else:
            index += 1
            shutil.rmtree(trial_directory, ignore_errors=True)
    return plan


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for the scripts that fail")
    parser.add_argument(
        "--package-directory",
        type=Path,
        default=TOOL_DIRECTORY.parents[1] / "build/release/python",
        help="the directory that contains the package lifeline",
    )
    parser.add_argument("--family", choices=list(FAMILIES), default="combined")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=8)
    parser.add_argument("--jobs", type=int, default=4, help="concurrent scripts")
    parser.add_argument("--reduce", action="store_true", help="simplify each script that fails")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)

    def check_seed(seed: int) -> str:
        plan = FAMILIES[options.family](seed)
        paths = options.output_directory.resolve() / f"seed_{seed}", options.package_directory.resolve()
        outcome = check_plan(plan, *paths)
        if outcome.verdict == "wrong" and options.reduce:
            plan = reduce_plan(plan, outcome, *paths)
        fault = f"\n  {outcome.symptom}: {' '.join(outcome.details.split())}" if outcome.symptom else ""
        sys.stdout.write(f"seed {seed}: {outcome.verdict} ({plan}){fault}\n")
        sys.stdout.flush()
        return outcome.verdict

    with ThreadPoolExecutor(options.jobs) as pool:
        counts = Counter(pool.map(check_seed, range(options.first_seed, options.first_seed + options.count)))
    print(f"{counts['exact']} exact, {counts['refused']} refused, {counts['wrong']} wrong")
    return 1 if counts["wrong"] else 0


if __name__ == "__main__":
    sys.exit(main())
