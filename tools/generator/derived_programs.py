"""Programs whose `make_search` derives a table, with and without the declaration that the table needs."""

import itertools
import random

from program import PREAMBLE, Program

STATE_COUNT = 255

# The members of a class `Data` that holds the weights, and whether the library can list them.
STORAGES = {
    "a public field": ("Weights weights; const Weights& get() const { return weights; }", True),
    "a private field": (
        "explicit Data(Weights values) : weights_(values) {} const Weights& get() const { return weights_; }"
        " private: Weights weights_; public:",
        False,
    ),
    "a shared pointer": (
        "explicit Data(Weights values) : weights(std::make_shared<Weights>(values)) {}"
        " const Weights& get() const { return *weights; } std::shared_ptr<Weights> weights;",
        False,
    ),
    "a static variable": (
        "explicit Data(Weights values) { weights = values; } static const Weights& get() { return weights; }"
        " static inline Weights weights;",
        True,
    ),
}

# A type that holds the table, and the expression of that table.
HOLDERS = [
    ("Data", "holder"),
    ("std::optional<Data>", "(*holder)"),
    ("std::vector<Data>", "holder[0]"),
    ("std::variant<int, Data>", "std::get<1>(holder)"),
]

TASK_MEMBERS = """using Task = unsigned;
  static Task make_root() { return 1; }
  void execute(Task index, Context<Search>& context) const {
    context.add(get_weight(index));
    for (unsigned child = 2 * index; child <= std::min(2 * index + 1, state_count); ++child) {
      context.spawn(Task{child});
    }
  }"""

SPACE_MEMBERS = """struct State { unsigned index = 1, child_count = 0; };
  static State make_root() { return {}; }
  static bool make_next_child(State& parent, State& child) {
    child = {2 * parent.index + parent.child_count, 0};
    return child.index <= state_count && parent.child_count++ < 2;
  }
  void visit(const State& state, Result& result) const { result += get_weight(state.index); }"""

TEMPLATE = """
using Weights = std::vector<std::uint64_t>;
constexpr unsigned state_count = {state_count};

struct Data {{
  {table_members}
}};

struct Search {{
  using Result = std::uint64_t;
  Pacing pacing;
  {holder_type} holder;
  Result get_weight(unsigned index) const {{
    pacing.sleep_in_task();
    return {table}.get()[index % {weight_count}];
  }}
  {search_members}
}};

struct Problem {{
  Pacing pacing;
  void declare_arguments(Arguments& arguments) {{ pacing.declare_arguments(arguments); }}
  auto make_search() const {{ return {skeleton}(Search{{pacing, {{Data(Weights{{{weights}}})}}}}); }}
  {problem_members}
}};

int main(int argc, char** argv) {{ return run_main<Problem>(argc, argv); }}
"""


def generate_derived_program(seed: int) -> Program:
    """Seeds take the combinations in turn. A declared program has only the declarations that it needs."""
    generator = random.Random(seed)
    combinations = list(itertools.product([True, False], STORAGES, [True, False]))
    is_skeleton, storage, is_declared = combinations[seed % len(combinations)]
    table_members, is_listable = STORAGES[storage]
    is_static = storage == "a static variable"
    # The library lists the fields of a struct only if each has a default constructor.
    holder_type, table = generator.choice(HOLDERS if storage == "a public field" else HOLDERS[1:])
    weights = [generator.getrandbits(40) for _ in range(generator.randint(1, 9))]
    problem_members = ""
    if is_declared and not is_listable:
        table_members += " auto get_derived_data() const { return std::tie(get()); }"
    if is_declared and (is_static or not is_skeleton):
        variables = "Data::weights" if is_static else ""
        problem_members = f"auto get_derived_data() const {{ return std::tie({variables}); }}"
    source = PREAMBLE + TEMPLATE.format(
        state_count=STATE_COUNT,
        table_members=table_members,
        holder_type=holder_type,
        table=table,
        weight_count=len(weights),
        weights=", ".join(map(str, weights)),
        search_members=SPACE_MEMBERS if is_skeleton else TASK_MEMBERS,
        skeleton="Enumeration" if is_skeleton else "",
        problem_members=problem_members,
    )
    expected_sum = sum(weights[index % len(weights)] for index in range(1, STATE_COUNT + 1))
    program = Program(source, STATE_COUNT, expected_sum)
    if is_declared or (is_listable and is_skeleton and not is_static):
        return program
    program.hazard = f"undeclared data in {storage}"
    if not is_listable:
        program.required_error = "cannot compare a value of the search"
    elif not is_skeleton:
        program.required_error = "must compare the static variables"
    else:
        program.required_start_error = "the static variable `Data::weights` has changed"
    return program
