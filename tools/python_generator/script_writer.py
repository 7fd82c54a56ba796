"""Draws the choices of a script from a seed, and writes its files."""

import random
import re
import textwrap
from collections.abc import Mapping
from dataclasses import dataclass, replace

from class_inputs import CLASS_INPUTS
from data_inputs import DATA_INPUTS
from fragment import Fragment
from result_values import ADDENDS, DRAWS, ITEMS, KEYS, OBJECTIVES
from search_kinds import KINDS
from task_states import STATES

INPUTS = {**CLASS_INPUTS, **DATA_INPUTS}
CATALOGS: dict[str, Mapping[str, Fragment]] = {
    "kind": KINDS,
    "state": STATES,
    "key": KEYS,
    "item": ITEMS,
    "addend": ADDENDS,
    "draw": DRAWS,
    "objective": {name: fragment for name, (fragment, _) in OBJECTIVES.items()},
}
# The file of the definitions, the script's import statement, and the qualifier of their names.
LOCATIONS = {
    "script": ("main.py", "", ""),
    "module": ("model.py", "import model", "model."),
    "star_import": ("common.py", "from common import *", ""),
    "package": ("project/physics.py", "from project import physics", "physics."),
    "late_module": ("late_module.py", "", ""),
}
CALLS = {
    "run": "document = lifeline.run(search, OPTIONS)",
    "submit": "document = lifeline.submit(search, OPTIONS).wait()",
    "reopen": "document = lifeline.submit(search, OPTIONS).wait()\n"
    "document = lifeline.Job('job').wait() if document.state == 'finished' else document",
    "instances": "document = lifeline.run([search, Problem(offset=1)], OPTIONS)",
    "thread": "with concurrent.futures.ThreadPoolExecutor() as pool:\n"
    "    document = pool.submit(lifeline.run, search, OPTIONS).result()",
}
# The first of each is the simplest.
SETTINGS = {
    "scope": ("top_level", "main_guard", "function", "imported"),
    "call": tuple(CALLS),
    "launch": ("file", "module", "stdin", "optimized"),
    "cluster": ("two_nodes", "one_worker", "three_workers", "crash"),
    "history": ("finished", "edited_first", "suspended", "moved", "copied"),
    "annotations": ("evaluated", "postponed"),
}
IMPORTS = {
    **{
        rf"\b{name}\.": f"import {name}"
        for name in """abc argparse array collections concurrent.futures contextlib copy dataclasses datetime
        decimal enum functools json logging math operator os pathlib random re sys threading time types
        typing weakref""".split()
    },
    r"@dataclass": "from dataclasses import dataclass, field",
    r"\bDecimal\b": "from decimal import Decimal",
    r"\bFraction\b": "from fractions import Fraction",
    r"\bnp\.": "import numpy as np",
}
COMMON_METHODS = """
def get_path(self, state):
    return tuple(self.decode_state(state))
def get_code(self, state):
    path = self.get_path(state)
    return {code}
def get_rank(self, state):
    code = self.get_code(state)
    return ({terms} + code + 1) * 389 % 1009 * 2048 + code
def make_state_key(self, state):
    path = self.get_path(state)
    return self.make_key(len(path) * 16 + sum(path), sum(path[::2]))
"""
TOTALS_METHODS = """
def make_addend(self, state):
    rank = self.get_rank(state)
    key, item = self.make_key(rank % 19, rank // 19), self.make_item(rank)
    return {
        "rank": rank,
        "sum": self.make_summand(rank),
        "counts": {key: 1},
        "keys": {key},
        "draws": {self.make_draw(rank)},
        "items": (lifeline.Minimum(item), lifeline.Maximum(item), lifeline.TopK(3, item, least=True)),
    }
def read_totals(self, result):
    keys = [self.make_key(number, 0) for number in range(19)]
    return {
        **result,
        "counts": [len(result["counts"]), *map(result["counts"].get, keys)],
        "keys": [len(result["keys"]), *(key in result["keys"] for key in keys)],
        "draws": len(result["draws"]),
    }
"""
VALUE_METHODS = {
    "key": "make_key(self, number, variant)",
    "item": "make_item(self, rank)",
    "addend": "make_summand(self, rank)",
    "draw": "make_draw(self, rank)",
    "objective": "make_objective(self, rank)",
}
ORIGINAL_PARAMETER, EDITED_PARAMETER = "3", "4"


@dataclass(frozen=True)
class Plan:
    """`choices` has an entry for each of CATALOGS and SETTINGS. The edit changes the first of `inputs`."""

    choices: dict[str, str]
    inputs: tuple[str, ...]
    locations: dict[str, str]

    def get_fragments(self) -> dict[str, Fragment]:
        fragments = {role: catalog[self.choices[role]] for role, catalog in CATALOGS.items()}
        return {**fragments, **{name: INPUTS[name] for name in self.inputs}}

    def get_location(self, role: str) -> str:
        fragment, location = self.get_fragments()[role], self.locations.get(role, "script")
        if "import late_module" in fragment.body:
            return "late_module"
        if fragment.needs_module and location in ("script", "star_import"):
            return "module"
        is_local = location == "script" and self.choices["scope"] == "function"
        return "module" if fragment.needs_top_level and is_local else location

    def list_simplifications(self) -> list["Plan"]:
        plans = [replace(self, inputs=tuple(n for n in self.inputs if n != name)) for name in self.inputs]
        plans += [
            replace(self, choices={**self.choices, role: default})
            for role, default in DEFAULT_CHOICES.items()
            if self.choices[role] != default
        ]
        return plans + ([replace(self, locations={})] if self.locations else [])

    def __str__(self) -> str:
        roles = [role for role, default in DEFAULT_CHOICES.items() if self.choices[role] != default]
        names = {role: f"{role}={self.choices[role]}" for role in roles} | {n: n for n in self.inputs}
        has_definitions = {role for role, fragment in self.get_fragments().items() if fragment.definitions}
        return " ".join(
            name + (f"@{self.get_location(role)}" if role in has_definitions else "")
            for role, name in names.items()
        )


DEFAULT_CHOICES = {
    **{role: next(iter(catalog)) for role, catalog in CATALOGS.items()},
    **{role: names[0] for role, names in SETTINGS.items()},
}


def draw_compatible_kind(role: str, generator: random.Random) -> str:
    """Return a kind of search that uses the fragment of `role`."""
    kinds = {"objective": ["minimization", "maximization"], "key": ["search", "unique", "unique_count"]}
    return generator.choice(kinds.get(role, ["search", "enumeration"]))


def draw_plan(seed: int) -> Plan:
    """The seeds take the inputs in turn. At most one fragment may be refused, so that it hides no other."""
    generator = random.Random(seed)
    first_input = list(INPUTS)[seed % len(INPUTS)]
    safe_inputs = [n for n, f in INPUTS.items() if not f.refusal and not f.data_file and f.is_repeatable]
    inputs = tuple(dict.fromkeys([first_input, *generator.sample(safe_inputs, generator.randint(1, 4))]))
    choices = {role: generator.choice([names[0], *names]) for role, names in SETTINGS.items()}
    for role, catalog in CATALOGS.items():
        choices[role] = generator.choice([name for name, f in catalog.items() if not f.refusal])
    if not INPUTS[first_input].refusal and generator.random() < 0.25:
        hazards = [(role, n) for role, catalog in CATALOGS.items() for n, f in catalog.items() if f.refusal]
        role, name = generator.choice(hazards)
        choices[role] = name
        if role != "kind":
            choices["kind"] = draw_compatible_kind(role, generator)
    if choices["kind"] == "accumulator" and INPUTS[first_input].refusal:
        choices["kind"] = "search"  # The comparison with the caller omits tasks that use shared objects.
    kind = KINDS[choices["kind"]]
    if choices["call"] == "instances" and (kind.merges_paths or re.search("set_up|Accumulator", kind.body)):
        choices["call"] = "run"
    locations = {
        role: generator.choice(["script", "script", "module", "star_import", "package"])
        for role in (*CATALOGS, *inputs)
    }
    return Plan(choices, inputs, locations)


def draw_single_plan(seed: int) -> Plan:
    """The seeds take the fragments in turn, one in each script, so that a failure names its cause."""
    generator = random.Random(seed)
    catalogs: dict[str, Mapping[str, Fragment]] = {"input": INPUTS}
    catalogs.update(CATALOGS)
    variants = [
        (role, name, location)
        for role, catalog in catalogs.items()
        for name, fragment in catalog.items()
        for location in ("script", "module")[: 2 if fragment.definitions and not fragment.needs_module else 1]
    ]
    role, name, location = variants[seed % len(variants)]
    choices = {**DEFAULT_CHOICES, "kind": draw_compatible_kind(role, generator)}
    choices["history"] = generator.choice(SETTINGS["history"])
    if role == "input":
        return Plan(choices, (name,), {name: location})
    return Plan({**choices, role: name}, ("constant",), {role: location})


FAMILIES = {"combined": draw_plan, "single": draw_single_plan}


def indent_block(text: str, level: int = 1) -> str:
    return textwrap.indent(text.strip("\n"), "    " * level) + "\n"


def add_imports(source: str, plan: Plan) -> str:
    lines = ["from __future__ import annotations"] if plan.choices["annotations"] == "postponed" else []
    lines += [statement for pattern, statement in IMPORTS.items() if re.search(pattern, source)]
    return "\n".join([*lines, source])


class ScriptWriter:
    def __init__(self, plan: Plan, is_edited: bool) -> None:
        self.plan, self.fragments = plan, plan.get_fragments()
        self.kind, self.state = KINDS[plan.choices["kind"]], STATES[plan.choices["state"]]
        edited_role = "kind" if self.kind.options else next(iter(plan.inputs), "")
        self.edited_role = edited_role if is_edited else None

    def expand_text(self, role: str, text: str) -> str:
        text = text.replace("$K", EDITED_PARAMETER if role == self.edited_role else ORIGINAL_PARAMETER)
        text = textwrap.dedent(text.replace("$M.", LOCATIONS[self.plan.get_location(role)][2])).strip("\n")
        return text + "\n" if text else ""

    def join_parts(self, field_name: str) -> str:
        return "".join(self.expand_text(role, getattr(f, field_name)) for role, f in self.fragments.items())

    def write_method(self, signature: str, role: str, body: str) -> str:
        return f"def {signature}:\n" + indent_block(self.expand_text(role, body))

    def write_children_loop(self) -> str:
        emit = "child = \\1\n" + self.kind.emit
        child = re.sub(r"(?m)^EMIT\((.*)\)$", emit, self.expand_text("state", self.state.child))
        return (
            "time.sleep(0.002)\npath = self.get_path(state)\n"
            "for choice in range(0 if len(path) >= self.depth else 2 + (sum(path) % 3 != 1)):\n"
        ) + indent_block(child)

    def write_class(self) -> str:
        attributes = "self.depth, self.offset = 5, offset\n" + self.join_parts("attributes")
        text = "def __init__(self, offset=0):\n" + indent_block(attributes)
        if self.kind.base_class == "BranchAndBound":
            text = f"value_type = {OBJECTIVES[self.plan.choices['objective']][1]}\n" + text
        text += self.write_method("make_root(self)", "state", f"return {self.state.root}")
        text += self.write_method("decode_state(self, state)", "state", self.state.body)
        for name in self.plan.inputs:
            text += self.write_method(f"get_{name}_term(self, code)", name, INPUTS[name].body)
        for role, signature in VALUE_METHODS.items():
            text += self.write_method(signature, role, f"return {self.fragments[role].body}")
        path_code = "sum((choice + 1) * 4**index for index, choice in enumerate(path))"
        text += COMMON_METHODS.lstrip().format(
            code="len(path) * 16 + sum(path)" if self.kind.merges_paths else path_code,
            terms=" + ".join(["self.offset", *(f"self.get_{name}_term(code)" for name in self.plan.inputs)]),
        )
        text += TOTALS_METHODS.lstrip() if "read_totals" in self.kind.answer else ""
        text += self.kind.body.lstrip().replace("    CHILDREN\n", indent_block(self.write_children_loop()))
        return f"class Problem(lifeline.{self.kind.base_class}):\n" + indent_block(text)

    def write_call(self) -> str:
        options = self.join_parts("options").replace("\n", " ")
        call = CALLS[self.plan.choices["call"]]
        call = call.replace("OPTIONS", f"job_dir='job', {options}**json.loads(sys.argv[1])")
        results = "[document.result]"
        if self.plan.choices["call"] == "instances":
            results = "[i.result if i.state == 'finished' else sys.exit(i.error) for i in instances]"
            results = results.replace("instances]", "document.result.instances]")
        return (
            f"{self.join_parts('statements')}search = Problem()\n{call}\n"
            "if document.state != 'finished':\n    sys.exit(document.state)\n"
            f"answer_format.print_answer([{self.kind.answer} for result in {results}])\n"
        )

    def write_files(self) -> dict[str, str]:
        """Return the text of each file by its relative path."""
        sources, imports = {"main.py": ""}, {"import answer_format", "import lifeline"}
        for role, fragment in self.fragments.items():
            if fragment.definitions:
                path, statement, _ = LOCATIONS[self.plan.get_location(role)]
                sources[path] = sources.get(path, "") + self.expand_text(role, fragment.definitions)
                imports.add(statement)
        definitions, call = sources["main.py"] + self.write_class(), self.write_call()
        header = "\n".join(sorted(imports)) + "\n"
        if self.plan.choices["scope"] == "imported":
            sources["problem.py"] = header + definitions
        sources["main.py"] = header + {
            "imported": "from problem import *\n" + call,
            "top_level": definitions + call,
            "main_guard": f"{definitions}if __name__ == '__main__':\n{indent_block(call)}",
            "function": f"def main():\n{indent_block(definitions + call)}main()\n",
        }[self.plan.choices["scope"]]
        files = {path: add_imports(source, self.plan) for path, source in sources.items()}
        if "project/physics.py" in files:
            files["project/__init__.py"] = ""
        if data := self.join_parts("data_file"):
            files["parameter.txt"] = data
        return files
