"""The parts from which a search with plain tasks is assembled."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from value_types import (
    COMPOUND_TYPES,
    HAZARDOUS_RESULT_TYPES,
    HAZARDOUS_TYPES,
    RESULT_FAMILIES,
    UNORDERED_TYPES,
    ResultType,
    draw_type,
)


@dataclass
class Feature:
    """C++ fragments. NAME becomes the unique name of the feature, and EMIT writes a line with that name."""

    task_fields: str = ""
    round_fields: str = ""
    set_up: str = ""  # Has `round` and `context`.
    make_task: str = ""  # Has `task`, whose `node` is set.
    execute: str = ""  # Has `task`, `context`, `result`, and the feature's own random `bits`.
    execute_keyed: str = ""  # The same for a task from KEYED_TASK(value), without `bits`. Has `value`.
    result_type: str = ""  # Of the field NAME of the result.
    object_type: str = ""  # Of the global reference NAME.
    reported_type: str = ""  # Of the object's value, if the report has that in place of a result field.
    expected: Any = None
    accepts_solutions: Callable[[list[Any]], bool] | None = None


@dataclass
class Inputs:
    generator: random.Random
    values: list[int]  # The feature's `bits` in every task of every round.
    round_indices: list[int]  # Of each of `values`.


def make_result_field(inputs: Inputs, result_type: ResultType | None = None) -> Feature:
    result_type = result_type or inputs.generator.choice(inputs.generator.choice(RESULT_FAMILIES))
    return Feature(
        result_type=result_type.name,
        execute=f"auto& target = result.NAME; {result_type.statement}",
        expected=result_type.compute_expected(inputs.values),
    )


def make_accumulator(inputs: Inputs, result_type: ResultType) -> Feature:
    return Feature(
        object_type=f"Accumulator<{result_type.name}>",
        reported_type=result_type.name,
        execute=f"{result_type.name} target{{}}; {result_type.statement} NAME.add(context, target);",
        expected=result_type.compute_expected(inputs.values),
    )


def make_payload(inputs: Inputs, type_name: str = "") -> Feature:
    """Count the tasks whose field has survived its transfers."""
    type_name = type_name or draw_type(inputs.generator, 3, COMPOUND_TYPES + UNORDERED_TYPES)
    return Feature(
        task_fields=f"{type_name} NAME;",
        make_task=f"task.NAME = make_sample<{type_name}>(task.node.id);",
        result_type="Sum<>",
        execute=f"result.NAME.add(task.NAME == make_sample<{type_name}>(task.node.id, 1) ? 1U : 0U);",
        expected=len(inputs.values),
    )


def make_constants(inputs: Inputs) -> Feature:
    """Two constants of different types have one encoding."""
    first, second = inputs.generator.sample(["std::vector<int>", "std::set<int>", "std::list<int>"], 2)
    return Feature(
        round_fields=f"GlobalRef<Constant<{first}>> NAME_first; GlobalRef<Constant<{second}>> NAME_second;",
        set_up="round.NAME_first = {context, {2, 3, 5}}; round.NAME_second = {context, {2, 3, 5}};",
        result_type="Sum<>",
        execute="""const auto& first = context.get_round().NAME_first.get_value(context);
            const auto& second = context.get_round().NAME_second.get_value(context);
            result.NAME.add(first.size() == 3 && std::ranges::equal(first, second) ? 1U : 0U);""",
        expected=len(inputs.values),
    )


def make_claims(inputs: Inputs) -> Feature:
    """Count the distinct keys, each of which several tasks build in different ways."""
    part = draw_type(inputs.generator, 2, COMPOUND_TYPES + 4 * UNORDERED_TYPES)
    return Feature(
        object_type=f"Table<Fields<std::uint8_t, {part}>, std::uint64_t>",
        result_type="Sum<>",
        execute=f"""if (bits % 4 == 0) {{
            const auto index = static_cast<std::uint8_t>(bits / 4 % 60);
            const auto part = make_sample<{part}>(index, bits >> 20);
            result.NAME.add(NAME.claim(context, {{index, part}}, task.node.id) ? 1U : 0U);
          }}""",
        expected=len({bits // 4 % 60 for bits in inputs.values if bits % 4 == 0}),
    )


def make_keyed_spawns(inputs: Inputs) -> Feature:
    """Of the tasks with one key, which their parents build in different ways, one that is cheapest counts."""
    part = draw_type(inputs.generator, 2, COMPOUND_TYPES + 4 * UNORDERED_TYPES)
    cost_type = inputs.generator.choice(["", "int", "std::uint64_t", "double"])
    spawn = "spawn_unique(key, KEYED_TASK(index + 1U))"
    if cost_type:
        cost = f"static_cast<{cost_type}>(bits / 1024 % 3)"
        spawn = f"spawn_if_better(key, {cost}, KEYED_TASK(bits / 1024 % 3 == 0 ? index + 1U : 0U))"
    round_keys = {
        (round_index, bits // 4 % 60)
        for round_index, bits in zip(inputs.round_indices, inputs.values)
        if bits % 4 == 0 and (not cost_type or bits // 1024 % 3 == 0)
    }
    return Feature(
        result_type="Sum<>",
        execute=f"""if (bits % 4 == 0) {{
            const auto index = static_cast<std::uint8_t>(bits / 4 % 60);
            const Fields<std::uint8_t, {part}> key{{index, make_sample<{part}>(index, bits >> 20)}};
            context.{spawn};
          }}""",
        execute_keyed="result.NAME.add(value * value);",
        expected=sum((index + 1) ** 2 for _, index in round_keys),
    )


def make_memo(inputs: Inputs) -> Feature:
    value_type = draw_type(inputs.generator)
    return Feature(
        object_type=f"Table<std::uint64_t, {value_type}>",
        result_type="Sum<>",
        execute=f"""if (bits % 4 == 0) {{
            const auto value = make_sample<{value_type}>(bits % 200);
            const bool is_equal = NAME.get_or_insert(context, bits % 200, value) == value;
            result.NAME.add(is_equal ? 1U : 0U);
          }}""",
        expected=sum(bits % 4 == 0 for bits in inputs.values),
    )


def make_cache(inputs: Inputs) -> Feature:
    """A task finds no earlier visit of itself, and under an equal key only that key's value."""
    part = draw_type(inputs.generator, 2, COMPOUND_TYPES + UNORDERED_TYPES)
    value_type, max_bytes = draw_type(inputs.generator), inputs.generator.choice([2000, 2**24])
    return Feature(
        result_type="Sum<>",
        execute=f"""static const Cache<std::uint64_t, int> visits("NAME");
          static const Cache<Fields<std::uint8_t, {part}>, {value_type}> memo("NAME", {max_bytes}U);
          const auto index = static_cast<std::uint8_t>(bits % 200);
          const Fields<std::uint8_t, {part}> key{{index, make_sample<{part}>(index, bits >> 20)}};
          const auto value = make_sample<{value_type}>(index);
          const bool is_equal = memo.find(context, key).value_or(value) == value;
          memo.insert(context, key, value);
          result.NAME.add(visits.update_min(context, task.node.id, 0) && is_equal ? 1U : 0U);""",
        expected=len(inputs.values),
    )


def make_bound(inputs: Inputs, uses_register: bool = False) -> Feature:
    """A shared bound without a witness filters the solutions. The finder of the optimum crashes."""
    generator = inputs.generator
    value_type = "std::int64_t" if uses_register else generator.choice(["int", "std::int64_t", "double"])
    goal, better, select = generator.choice([("Minimum", "<", min), ("Maximum", ">", max)])
    optimum = select(bits % 1000000007 for bits in inputs.values)
    feature = Feature(
        object_type=f"{goal}Record<{value_type}>", result_type=f"{goal}<{value_type}>", expected=optimum
    )
    bound, update = "get_cached_bound", generator.choice(["propose", "update"])
    if uses_register:
        bound, update = "read", f"update_{goal[:3].lower()}"
        feature.object_type = "Register<std::int64_t>"
        feature.set_up = f"NAME.create(context, {2**40 if select is min else -1});"
    feature.execute = f"""const auto value = static_cast<{value_type}>(bits % 1000000007);
          if (value {better} NAME.{bound}(context)) {{
            NAME.{update}(context, value);
            if (value == {optimum}) {{ pacing.crash_once(); }}
            result.NAME.add(value);
            EMIT(value);
          }}"""
    feature.accepts_solutions = lambda lines: optimum in lines
    return feature


def make_solutions(inputs: Inputs) -> Feature:
    expected = sorted([bits, f'"{bits % 10}\\\n'] for bits in inputs.values if bits % 3 == 0)
    return Feature(
        execute="""if (bits % 3 == 0) {
            EMIT(std::pair(bits, '"' + std::to_string(bits % 10) + "\\\\\\n"));
          }""",
        accepts_solutions=lambda lines: sorted(lines) == expected,
    )


def make_first_visit_count(inputs: Inputs) -> Feature:
    """Exactly one task finds the register at its initial value."""
    return Feature(
        object_type="Register<std::int64_t>",
        set_up="NAME.create(context, 1);",
        result_type="Sum<>",
        execute="""if (bits % 64 == 0 && NAME.update_min(context, 0) > 0) {
            pacing.crash_once();
            result.NAME.add(1);
          }""",
        expected=1,
    )


def make_client_count(inputs: Inputs) -> Feature:
    return Feature(
        object_type="Register<std::int64_t>",
        reported_type="std::int64_t",
        set_up="NAME.create(context, 0);",
        execute=f"""if (bits == {inputs.values[-1]}U) {{
            Client client({{.job_directory = "job"}});
            NAME.fetch_add(client, 1);
            pacing.crash_once();
          }}""",
        expected=1,
    )


FeatureFactory = Callable[[Inputs], Feature]
SAFE_FEATURES: list[FeatureFactory] = [
    make_result_field,
    make_payload,
    make_constants,
    make_claims,
    make_memo,
]
SAFE_FEATURES += [make_bound, make_solutions, make_cache, make_keyed_spawns]
HAZARDOUS_FEATURES: dict[str, FeatureFactory] = {
    **{name: partial(make_payload, type_name=f"std::vector<{name}>") for name in HAZARDOUS_TYPES},
    **{name: partial(make_result_field, result_type=kind) for name, kind in HAZARDOUS_RESULT_TYPES.items()},
    "a register as the bound": partial(make_bound, uses_register=True),
    "the previous value of update_min": make_first_visit_count,
    "a client in a task": make_client_count,
}
