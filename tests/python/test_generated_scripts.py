"""A few seeds of tools/python_generator, and the generator's own ability to detect faults."""

import sys

import pytest
from conftest import BIN_DIRECTORY, REPOSITORY_DIRECTORY

sys.path.append(str(REPOSITORY_DIRECTORY / "tools/python_generator"))

from check_scripts import check_plan  # noqa: E402
from script_writer import DEFAULT_CHOICES, INPUTS, Plan, ScriptWriter, draw_plan  # noqa: E402

PACKAGE_DIRECTORY = BIN_DIRECTORY.parent / "python"
SEEDS = range(0, len(INPUTS), 11)
STALE_RESULT = """
import os, pickle
solve = run
def run(search, **options):
    if not os.path.exists("stored"):
        with open("stored", "wb") as file:
            pickle.dump(solve(search), file)
    with open("stored", "rb") as file:
        return pickle.load(file)
"""
UNEXPECTED_REFUSAL = """
def run(search, **options):
    raise TypeError("refused")
"""


@pytest.mark.parametrize("seed", SEEDS)
def test_generated_script_matches_plain_recursion(seed, tmp_path):
    plan = draw_plan(seed)
    outcome = check_plan(plan, tmp_path / "script", PACKAGE_DIRECTORY)
    assert outcome.verdict != "wrong", f"{plan}: {outcome}"


@pytest.mark.parametrize(
    "plan",
    [
        Plan(DEFAULT_CHOICES, ("set_subclass",), {}),
        Plan(DEFAULT_CHOICES, ("attribute_dict",), {}),
        Plan(DEFAULT_CHOICES, ("descriptor",), {}),
        Plan({**DEFAULT_CHOICES, "state": "classes"}, ("constant",), {"state": "module"}),
        Plan({**DEFAULT_CHOICES, "key": "generated_named_tuple"}, ("constant",), {"key": "module"}),
        Plan({**DEFAULT_CHOICES, "key": "generated_dataclass"}, ("constant",), {"key": "module"}),
    ],
    ids=str,
)
def test_reduced_script_is_exact(plan, tmp_path):
    outcome = check_plan(plan, tmp_path / "script", PACKAGE_DIRECTORY)
    assert outcome.verdict == "exact", outcome


@pytest.mark.parametrize("location, verdict", [("script", "exact"), ("module", "refused")])
def test_keys_of_two_classes_with_one_name_are_not_merged(location, verdict, tmp_path):
    choices = {**DEFAULT_CHOICES, "kind": "unique_count", "key": "factory_dataclasses"}
    plan = Plan(choices, ("constant",), {"key": location})
    outcome = check_plan(plan, tmp_path / "script", PACKAGE_DIRECTORY)
    assert outcome.verdict == verdict, outcome


@pytest.mark.parametrize(
    "defect, symptom",
    [(STALE_RESULT, "edited run: wrong answer"), (UNEXPECTED_REFUSAL, "first run: TypeError")],
    ids=["stale_result", "unexpected_refusal"],
)
def test_generator_reports_defective_package(defect, symptom, tmp_path):
    oracle_source = (REPOSITORY_DIRECTORY / "tools/python_generator/plain_recursion.py").read_text()
    (tmp_path / "lifeline.py").write_text(oracle_source + defect)
    outcome = check_plan(Plan(DEFAULT_CHOICES, ("constant",), {}), tmp_path / "script", tmp_path)
    assert (outcome.verdict, outcome.symptom) == ("wrong", symptom)


def test_every_edit_changes_one_file_of_valid_script():
    for seed in range(3 * len(INPUTS)):
        original, edited = (ScriptWriter(draw_plan(seed), flag).write_files() for flag in (False, True))
        assert sum(original[name] != edited[name] for name in original) == 1, seed
        for name in original:
            if name.endswith(".py"):
                compile(original[name], name, "exec")
