"""Correct programs with one wrong or missing declaration, which the compiler must refuse."""

import dataclasses
import random
import re
from collections.abc import Callable
from functools import partial

from program import Program
from skeleton_programs import generate_branch_and_bound, generate_decision, generate_enumeration
from task_programs import generate_task_program
from value_programs import generate_value_program

# Each turns the declaration of a const member function into one that the library cannot call.
DEFECTS: dict[str, Callable[[str], str]] = {
    "not const": lambda declaration: f"{declaration};",
    "private": lambda declaration: f"private: {declaration} const; public:",
    "for rvalues": lambda declaration: f"{declaration} const&&;",
    "with another parameter": lambda declaration: re.sub(r"\(.*", "(Pacing&, auto) const;", declaration),
    "without a result": lambda declaration: re.sub(r"^\S+", "void", declaration) + " const;",
    "overloaded": lambda declaration: f"{declaration}; {declaration} volatile;",
}

# The program that can have the member, the text that follows its position, and its declaration.
OPTIONAL_MEMBERS = [
    (generate_task_program, "void execute(", "Round set_up(SetupContext&)"),
    (generate_branch_and_bound, "static auto get_witness(", "std::nullopt_t find_initial_solution()"),
    (generate_enumeration, "static void visit(", "std::optional<int> get_solution(const State&)"),
    (generate_task_program, "int keyed_feature = 0;", "std::uint64_t get_priority()"),
    (generate_decision, "static bool is_solution(", "int get_key(const State&)"),
    (generate_task_program, "void execute(", "Report report(const Round&, const Result&)"),
    (generate_task_program, "void execute(", "std::optional<Round> set_up_next_round(Round, Result, auto&)"),
    (generate_task_program, "void execute(", "bool stops_at_target()"),
    (generate_branch_and_bound, "static auto get_witness(", "double get_display_value(Value)"),
    (generate_enumeration, "Sum<> state_count;", "int report()"),
    (generate_enumeration, "auto make_search(", "int get_derived_data()"),
    (generate_enumeration, "static void visit(", "int get_derived_data()"),
]


def misdeclare_member(member_index: int, generator: random.Random) -> Program:
    generate_program, successor, declaration = OPTIONAL_MEMBERS[member_index]
    program = generate_program(generator, None)
    name = re.split("[ (]", declaration)[1]
    defect = generator.choice(list(DEFECTS))
    source = program.source.replace(f" {name}(", f" original_{name}(")
    source = source.replace(successor, f"{DEFECTS[defect](declaration)} {successor}")
    return dataclasses.replace(
        program, source=source, hazard=f"{name}, {defect}", required_error=f"the member `{name}` must"
    )


def return_value_from_execute(generator: random.Random) -> Program:
    program = generate_task_program(generator, None)
    wrapper = "int execute(const Task& task, auto& context) const { run_task(task, context); return 1; }"
    source = program.source.replace("void execute(", f"{wrapper}\n  void run_task(")
    return dataclasses.replace(
        program, source=source, hazard="a value from execute", required_error="`execute` must return void"
    )


def omit_pointer_freedom(generator: random.Random) -> Program:
    """The task's class derives from a declared class, whose declaration does not cover it."""
    program = generate_value_program(generator.getrandbits(32), has_padding=False)
    field = generator.choice(["std::uint32_t index = 0;", "[[gnu::packed]] const int* position = nullptr;"])
    source = re.sub(
        r"(Layout\d+) payload;", rf"struct Derived : \1 {{ Derived() {{}} {field} }} payload;", program.source
    )
    return dataclasses.replace(
        program, source=source, hazard="an undeclared class", required_error="lifeline::is_pointer_free"
    )


def generate_declaration_program(seed: int) -> Program:
    """Seeds take the declarations in turn."""
    factories: list[Callable[[random.Random], Program]] = [omit_pointer_freedom, return_value_from_execute]
    factories += [partial(misdeclare_member, index) for index in range(len(OPTIONAL_MEMBERS))]
    return factories[seed % len(factories)](random.Random(seed))
