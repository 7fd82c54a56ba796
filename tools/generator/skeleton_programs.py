"""Programs that use one of the three skeletons."""

import random
from collections.abc import Callable
from typing import Any

from program import PREAMBLE, Program
from reference_tree import Node
from value_types import COMPOUND_TYPES, RESULT_FAMILIES, UNORDERED_TYPES, draw_type

UNORDERED_CHILDREN = "children in the order of an unordered_set"
NARROWED_VALUE = "a value that is narrowed to Value"
NAN_VALUE = "a NaN objective"

CHILD_TREE = """
  struct State {{
    Node node;
    std::vector<int> path;
    int cost = 0;
    Payload payload;
    {index_container}<unsigned> child_indices;
    unsigned child_count = 0;
  }};

  State make_state(Node node, std::vector<int> path, int cost) const {{
    pacing.sleep_in_task();
    State state{{node, std::move(path), cost, make_sample<Payload>(node.id), {{}}, 0}};
    for (unsigned index = 0; index < node.get_child_count(); ++index) {{
      state.child_indices.insert(index);
    }}
    return state;
  }}

  State make_root() const {{ return make_state({{{root_id}U, 0}}, {{}}, 0); }}

  bool make_next_child(State& parent, State& child) const {{
    // A damaged payload drops the subtree, which the oracle notices.
    if (parent.child_count == parent.child_indices.size() ||
        !(parent.payload == make_sample<Payload>(parent.node.id, 1))) {{
      return false;
    }}
    const unsigned index = *std::next(parent.child_indices.begin(), parent.child_count++);
    const Node node = parent.node.get_child(index);
    child = make_state(node, parent.path, parent.cost + static_cast<int>(node.get_bits(1) % 100));
    child.path.push_back(static_cast<int>(index));
    return true;
  }}
"""

MOVE_TREE = """
  struct State {{
    Node node;
    std::vector<int> path;
    int cost = 0;
  }};
  struct Move {{
    unsigned index = 0;
    Payload payload;
  }};
  struct Cursor {{
    {index_container}<unsigned> child_indices;
    unsigned child_count = 0;
    Payload payload;
  }};

  static State make_root() {{ return {{{{{root_id}U, 0}}, {{}}, 0}}; }}

  Cursor make_cursor(const State& state) const {{
    pacing.sleep_in_task();
    Cursor cursor{{{{}}, 0, make_sample<Payload>(state.node.id)}};
    for (unsigned index = 0; index < state.node.get_child_count(); ++index) {{
      cursor.child_indices.insert(index);
    }}
    return cursor;
  }}

  static bool make_next_move(const State& state, Cursor& cursor, Move& move) {{
    // A damaged payload drops or changes the subtree, which the oracle notices.
    if (cursor.child_count == cursor.child_indices.size() ||
        !(cursor.payload == make_sample<Payload>(state.node.id, 1))) {{
      return false;
    }}
    move = {{*std::next(cursor.child_indices.begin(), cursor.child_count++), cursor.payload}};
    return true;
  }}

  static Node apply_move(State& state, const Move& move) {{
    const Node parent = state.node;
    state.node = parent.get_child(move.payload == make_sample<Payload>(parent.id, 1) ? move.index : 99);
    state.cost += static_cast<int>(state.node.get_bits(1) % 100);
    state.path.push_back(static_cast<int>(move.index));
    return parent;
  }}

  static void undo_move(State& state, const Move&, Node parent) {{
    state.path.pop_back();
    state.cost -= static_cast<int>(state.node.get_bits(1) % 100);
    state.node = parent;
  }}
"""

TEMPLATE = """
struct Space {{
  using Payload = {payload_type};

  Pacing pacing;
{tree}
  {members}
}};

struct Problem {{
  Space space;
  {options}

  void declare_arguments(Arguments& arguments) {{
    space.pacing.declare_arguments(arguments);
    {declare_options}
  }}
  auto make_search() const {{ return {search}; }}
}};

int main(int argc, char** argv) {{ return run_main<Problem>(argc, argv); }}
"""

# The C++ expression of a witness, and its JSON.
WITNESSES: list[tuple[str, Callable[[Node], Any]]] = [
    ("state.path", lambda node: list(node.path)),
    ("state.node.id", lambda node: node.id),
    ("std::pair(std::to_string(state.node.id), state.cost)", lambda node: [str(node.id), node.cost]),
]


def format_source(generator: random.Random, root: Node, members: str, search: str, **overrides: str) -> str:
    fields = {"index_container": "std::set", "options": "", "declare_options": "", **overrides}
    payload_type = draw_type(generator, 3, COMPOUND_TYPES + UNORDERED_TYPES)
    tree = generator.choice([CHILD_TREE, MOVE_TREE]).format(root_id=root.id, **fields)
    return PREAMBLE + TEMPLATE.format(
        payload_type=payload_type, tree=tree, members=members, search=search, **fields
    )


def generate_enumeration(generator: random.Random, hazard: str | None) -> Program:
    root = Node(generator.getrandbits(32))
    nodes = list(root.iterate_subtree())
    result_type = generator.choice(generator.choice(RESULT_FAMILIES))
    members = f"""struct Result {{ Sum<> state_count; {result_type.name} summary; }};
  static void visit(const State& state, Result& result) {{
    result.state_count.add(1);
    const std::uint64_t bits = state.node.get_bits(2);
    auto& target = result.summary;
    {result_type.statement}
  }}
  static std::optional<std::vector<int>> get_solution(const State& state) {{
    return state.node.depth == Node::max_depth ? std::optional(state.path) : std::nullopt;
  }}"""
    index_container = "std::unordered_set" if hazard else "std::set"
    expected_lines = [list(node.path) for node in nodes if node.is_deepest()]
    return Program(
        format_source(generator, root, members, "Enumeration(space)", index_container=index_container),
        len(nodes),
        {
            "state_count": len(nodes),
            "summary": result_type.compute_expected([node.get_bits(2) for node in nodes]),
        },
        accepts_solutions=lambda lines: sorted(lines) == expected_lines,
        hazard=hazard,
    )


def generate_decision(generator: random.Random, hazard: str | None) -> Program:
    root = Node(generator.getrandbits(32))
    nodes = list(root.iterate_subtree())
    expression, get_witness = generator.choice(WITNESSES)
    solution = generator.choice([None, generator.choice(nodes)])
    members = f"""static bool is_solution(const State& state) {{
    return state.node.id == {solution.id if solution else 0}U;
  }}
  static auto get_witness(const State& state) {{ return {expression}; }}"""
    expected = {"is_found": solution is not None, "witness": solution and get_witness(solution)}
    return Program(
        format_source(generator, root, members, "Decision(space)"), len(nodes), expected, hazard=hazard
    )


def choose_mode(
    generator: random.Random, solutions: list[tuple[float, Any]], sign: int
) -> tuple[list[str], Any]:
    """Return the options and the expected result. `solutions` holds each cost and witness, best first."""
    best_cost, best_witness = solutions[0]
    optimum = sign * best_cost
    mode = generator.choice(["optimum", "deterministic", "window", "target", "missed target"])
    expected: dict[str, Any] = {
        "optimum": optimum,
        "witness": lambda actual: (best_cost, actual) in solutions,
    }
    if mode == "deterministic":
        return ["--deterministic"], {**expected, "witness": best_witness}
    if mode == "window":
        listed = [
            {"value": sign * cost, "witness": witness} for cost, witness in solutions if cost <= best_cost + 3
        ]
        expected |= {"witness": best_witness, "solutions": listed[:6], "is_truncated": len(listed) > 6}
        return ["--window=3", "--max-solutions=6"], expected
    if mode == "target":
        return [f"--target={optimum}"], {"is_found": True, "value": optimum, "witness": expected["witness"]}
    if mode == "missed target":
        return [f"--target={optimum - sign}"], {"is_found": False, "value": None, "witness": None}
    return [], expected


def generate_branch_and_bound(generator: random.Random, hazard: str | None) -> Program:
    """A solution's cost is its path's divided by 16, so that optima tie. The bound is weak, but prunes."""
    root = Node(generator.getrandbits(32))
    nodes = list(root.iterate_subtree())
    expression, get_witness = generator.choice(WITNESSES)
    goal, sign = generator.choice([("minimize", 1), ("maximize", -1)])
    value_type = generator.choice(["int", "std::int64_t", "float", "double"])
    result_type, value = "Value", f"static_cast<Value>({sign} * (state.cost / 16))"
    solutions: list[tuple[float, Any]] = [
        (node.cost // 16, get_witness(node)) for node in nodes if node.is_deepest()
    ]
    if hazard == NARROWED_VALUE:
        value_type, result_type, value = "int", "double", f"{sign} * state.cost / 16.0"
        solutions = [(node.cost / 16, get_witness(node)) for node in nodes if node.is_deepest()]
    elif hazard == NAN_VALUE:
        value_type, value = "double", f'state.cost % 2 == 0 ? std::nan("") : {value}'
        solutions = [
            (node.cost // 16, get_witness(node)) for node in nodes if node.is_deepest() and node.cost % 2
        ]
    solutions.sort()
    best_id = next(node.id for node in nodes if get_witness(node) == solutions[0][1])
    members = f"""using Value = {value_type};
  static constexpr Goal goal = Goal::{goal};
  Value get_bound(const State& state) const {{
    if (state.node.id == {best_id}U) {{ pacing.crash_once(); }}
    return static_cast<Value>({sign} * (state.cost / 40));
  }}
  static std::optional<{result_type}> get_value(const State& state) {{
    return state.node.depth == Node::max_depth ? std::optional<{result_type}>({value}) : std::nullopt;
  }}
  static auto get_witness(const State& state) {{ return {expression}; }}"""
    source = format_source(
        generator,
        root,
        members,
        "BranchAndBound(space, options)",
        options="BranchAndBoundOptions<Space::Value> options;",
        declare_options="options.declare_arguments(arguments);",
    )
    arguments, expected = choose_mode(generator, solutions, sign)
    return Program(source, len(nodes) // 2, expected, arguments, hazard=hazard)
