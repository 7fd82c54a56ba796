"""Programs with plain tasks, rounds and global references."""

import random
from functools import partial
from typing import Any

from features import HAZARDOUS_FEATURES, SAFE_FEATURES, Feature, FeatureFactory, Inputs, make_accumulator
from program import PREAMBLE, Program
from reference_tree import Node
from value_types import RESULT_FAMILIES

TEMPLATE = """
#define EMIT_FOR(name, ...) context.emit(std::pair(std::string(name), __VA_ARGS__))

struct Problem {{
  Pacing pacing;
  static constexpr bool emits_solutions = true;
  static constexpr bool preserves_spawn_order = {preserves_spawn_order};
  {objects}

  struct Task {{ Node node; int keyed_feature = 0; {task_fields} }};
  struct Result {{ Sum<> task_count; {result_fields} }};
  struct Round {{ std::uint64_t index = 0; Result earlier; {round_fields} }};
  struct Report {{ Sum<> task_count; {report_fields} }};

  void declare_arguments(Arguments& arguments) {{ pacing.declare_arguments(arguments); }}

  Round set_up([[maybe_unused]] SetupContext& context) const {{
    Round round{{}};
    {set_up}
    return round;
  }}

  std::optional<Round> set_up_next_round(Round round, const Result& result, SetupContext&) const {{
    combine(round.earlier, result);
    return ++round.index < {round_count} ? std::optional(round) : std::nullopt;
  }}

  static Task make_task(Node node) {{
    Task task{{}};
    task.node = node;
    {make_task}
    return task;
  }}

  static Task make_keyed_task(int feature, std::uint64_t value) {{
    Task task = make_task({{value, 0}});
    task.keyed_feature = feature;
    return task;
  }}

  Task make_root(const Round& round) const {{ return make_task({{{root_id}U + (round.index << 32U), 0}}); }}

  void execute(const Task& task, Context<Problem>& context) const {{
    pacing.sleep_in_task();
    Result result{{}};
    if (task.keyed_feature != 0) {{
      [[maybe_unused]] const std::uint64_t value = task.node.id;
      {execute_keyed}
      context.add(std::move(result));
      return;
    }}
    result.task_count.add(1);
    {execute}
    context.add(std::move(result));
    for (unsigned index = 0; index < task.node.get_child_count(); ++index) {{
      context.spawn(make_task(task.node.get_child(index)));
    }}
  }}

  Report report(const Round& round, Result result, [[maybe_unused]] SetupContext& context) const {{
    combine(result, round.earlier);
    return {{result.task_count, {report_values}}};
  }}
}};

int main(int argc, char** argv) {{ return run_main<Problem>(argc, argv); }}
"""


def format_fragments(features: dict[str, Feature]) -> dict[str, str]:
    """Return the text of each field of TEMPLATE that the features fill."""
    fragments: dict[str, str] = {}
    for salt, (name, feature) in enumerate(features.items(), 2):
        reported_type = feature.reported_type or feature.result_type
        reported_value = "NAME.read(context)," if feature.reported_type else "result.NAME,"
        parts = {
            "objects": feature.object_type
            and f'static inline const GlobalRef<{feature.object_type}> NAME{{"NAME"}};',
            "task_fields": feature.task_fields,
            "result_fields": feature.result_type and f"{feature.result_type} NAME;",
            "round_fields": feature.round_fields,
            "report_fields": reported_type and f"{reported_type} NAME;",
            "report_values": reported_type and reported_value,
            "set_up": feature.set_up,
            "make_task": feature.make_task,
            "execute": f"{{ const auto bits = task.node.get_bits({salt}); {feature.execute} }}",
            "execute_keyed": feature.execute_keyed
            and f"if (task.keyed_feature == {salt}) {{ {feature.execute_keyed} }}",
        }
        for key, text in parts.items():
            text = text.replace("KEYED_TASK(", f"make_keyed_task({salt}, ")
            text = text.replace("EMIT(", 'EMIT_FOR("NAME", ').replace("NAME", name)
            fragments[key] = fragments.get(key, "") + (text and text + "\n    ")
    return fragments


def generate_task_program(generator: random.Random, hazard: str | None) -> Program:
    factories: list[FeatureFactory] = generator.sample(SAFE_FEATURES, generator.randint(2, 5))
    factories += [partial(make_accumulator, result_type=kind) for kind in generator.choice(RESULT_FAMILIES)]
    generator.shuffle(factories)
    factories = [HAZARDOUS_FEATURES[hazard], *factories[:1]] if hazard else factories
    root_id, round_count = generator.getrandbits(32), generator.choice([1, 1, 2, 3])
    trees = [list(Node(root_id + (index << 32)).iterate_subtree()) for index in range(round_count)]
    nodes = [node for tree in trees for node in tree]
    round_indices = [index for index, tree in enumerate(trees) for _ in tree]
    features = {
        f"feature_{salt}": make_feature(
            Inputs(generator, [node.get_bits(salt) for node in nodes], round_indices)
        )
        for salt, make_feature in enumerate(factories, 2)
    }

    def accepts_solutions(lines: list[Any]) -> bool:
        return all(
            feature.accepts_solutions([value for source, value in lines if source == name])
            for name, feature in features.items()
            if feature.accepts_solutions
        )

    source = TEMPLATE.format(
        **format_fragments(features),
        preserves_spawn_order=generator.choice(["true", "false"]),
        root_id=root_id,
        round_count=round_count,
    )
    expected = {name: feature.expected for name, feature in features.items() if feature.expected is not None}
    return Program(
        PREAMBLE + source, len(nodes), {"task_count": len(nodes), **expected}, [], accepts_solutions, hazard
    )
