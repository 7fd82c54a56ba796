"""Programs with the habits of a ported recursion: global variables, and a `main` with options of its own."""

import itertools
import random

from program import PREAMBLE, Program

STATE_COUNT = 255

# A definition, the statement that stores `value`, and the expression that reads it.
FIELD = "a field"
STORAGES = {
    FIELD: ("", "weight = value", "weight"),
    "a global number": ("long stored;", "stored = value", "stored"),
    "a global array": ("long stored[100];", "stored[77] = value", "stored[77]"),
    "a sized global vector": ("std::vector<long> stored(9);", "stored[8] = value", "stored[8]"),
    "a global map": ("std::map<int, long> stored{{1, 0}};", "stored.at(1) = value", "stored.at(1)"),
    "a singleton": (
        "std::vector<long>& get_stored() { static std::vector<long> stored(1); return stored; }",
        "get_stored()[0] = value",
        "get_stored()[0]",
    ),
    "a thread_local variable": ("thread_local long stored;", "stored = value", "stored"),
}

# How the value of `--weight` reaches its storage, and the error if that is not a field.
PARSER_ERROR = "has changed in a parser of the arguments or in `validate`"
WRITERS = {"a parser": PARSER_ERROR, "validate": PARSER_ERROR, "main": None}

TEMPLATE = """
{definition}

struct Problem {{
  using Task = unsigned;
  using Result = long;

  Pacing pacing;
  long argument = 0;
  long weight = 0;

  void declare_arguments(Arguments& arguments) {{
    pacing.declare_arguments(arguments);
    arguments.add_parser("--weight", "The weight of a state", [this](std::string_view text) {{
      static const std::map<std::string, long, std::less<>> named_weights{{{{"unit", 1}}}};
      const long value = argument = named_weights.contains(text) ? 1 : parse_number<long>(text);
      {parser_statement};
    }});
  }}
  void validate() {{ const long value = argument; {validate_statement}; }}

  static Task make_root() {{ return 1; }}
  void execute(Task index, Context<Problem>& context) const {{
    pacing.sleep_in_task();
    context.add(({expression}) * index);
    for (unsigned child = 2 * index; child <= std::min(2 * index + 1, {state_count}U); ++child) {{
      context.spawn(Task{{child}});
    }}
  }}
}};

int main(int argc, char** argv) {{
  {main_statement};
  return run_main<Problem>(argc, argv);
}}
"""

MAIN_STATEMENT = """if (const std::string_view word = argv[argc - 1]; word.starts_with("--weight=")) {{
    const long value = parse_number<long>(word.substr(word.find('=') + 1));
    {statement};
    --argc;
  }}"""


def generate_ported_program(seed: int) -> Program:
    """Seeds take the combinations in turn. `main` has no problem object, and no worker's thread."""
    combinations = [
        (storage, writer)
        for storage, writer in itertools.product(STORAGES, WRITERS)
        if writer != "main" or storage not in (FIELD, "a thread_local variable")
    ]
    storage, writer = combinations[seed % len(combinations)]
    definition, statement, expression = STORAGES[storage]
    weight = random.Random(seed).randint(2, 10**9)
    source = PREAMBLE + TEMPLATE.format(
        definition=definition,
        parser_statement=statement if writer == "a parser" else "",
        validate_statement=statement if writer == "validate" else "",
        main_statement=MAIN_STATEMENT.format(statement=statement) if writer == "main" else "",
        expression=expression,
        state_count=STATE_COUNT,
    )
    program = Program(source, STATE_COUNT, weight * sum(range(STATE_COUNT + 1)), [f"--weight={weight}"])
    if storage != FIELD and WRITERS[writer]:
        program.hazard = f"{writer} writes {storage}"
        program.required_start_error = WRITERS[writer]
    return program
