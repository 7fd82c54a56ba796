"""The kinds of search, which use the methods that script_writer.py gives to every search."""

from dataclasses import dataclass

from fragment import Fragment


@dataclass(frozen=True)
class Kind(Fragment):
    """`body` has the methods, in which a line `CHILDREN` runs `emit` for each `child` of `state`."""

    base_class: str = "Search"
    emit: str = "context.spawn(child)"
    # An expression of `result` and `search`.
    answer: str = "search.read_totals(result)"
    # Paths with equal lengths and sums are one state.
    merges_paths: bool = False


EXECUTE = "def execute(self, state, context):\n    context.add(self.make_addend(state))\n    CHILDREN\n"
CHILDREN = "def make_children(self, state):\n    CHILDREN\n"
VISIT = CHILDREN + "def visit(self, state):\n    return self.make_addend(state)\n"
VISIT_RANK = CHILDREN + "def visit(self, state):\n    return self.get_rank(state)\n"
GET_KEY = "def get_key(self, state):\n    return self.make_state_key(state)\n"
WITNESS = CHILDREN + "def get_witness(self, state):\n    return self.make_item(self.get_rank(state))\n"
FOLD = CHILDREN + "def get_initial_value(self, state):\n    return self.get_rank(state)\n"
FINISH_VALUE = "def finish_value(self, state, total):\n    return total * (len(self.get_path(state)) + 1)\n"
OPTIMIZATION = f"""{WITNESS}
def get_value(self, state):
    return self.make_objective(self.get_rank(state)) if len(self.get_path(state)) == self.depth else None
def get_bound(self, state):
    return 2**62 if self.goal == "maximize" else -(2**62)
"""
ROUNDS = """
def set_up(self, context):
    return (1, 0)
def set_up_next_round(self, round, result, context):
    return (2, result["rank"]) if round[0] == 1 else None
def execute(self, state, context):
    context.add({**self.make_addend(state), "rank": self.get_rank(state) + context.get_round()[1]})
    CHILDREN
"""
WORKER = """
def make_worker(self):
    return {"lock": threading.Lock(), "evaluate": self.make_addend}
def execute(self, state, worker, context):
    with worker["lock"]:
        context.add(worker["evaluate"](state))
    CHILDREN
"""
ACCUMULATOR = """
def execute(self, state, context):
    lifeline.Accumulator("totals").add(context, self.make_addend(state))
    CHILDREN
def report(self, result, context):
    return lifeline.Accumulator("totals").read(context)
"""
CONFIGURED_WORKER = """
def make_worker(self):
    os.environ["WORKER_SHIFT"] = "5"
def visit(self, state):
    return self.get_rank(state) + int(os.environ.get("WORKER_SHIFT", 0))
"""
FRACTIONAL_BOUND = """
goal, value_type = "maximize", int
def get_value(self, state):
    return 2**60 + self.get_rank(state) % 101
def get_bound(self, state):
    return 2**60 + Fraction(201, 2)
"""
CHANGING_SET_UP = "def set_up(self, context):\n    self.offset += 1\n    return 0\n"
OPTIMUM = "(result.optimum, result.witness)"


def make_skeleton(base_class: str, body: str, answer: str, merges_paths: bool = False) -> Kind:
    return Kind(body, base_class=base_class, emit="yield child", answer=answer, merges_paths=merges_paths)


KINDS = {
    "search": Kind(EXECUTE),
    "spawn_order": Kind("preserves_spawn_order = True\n" + EXECUTE),
    "priority": Kind(EXECUTE + "def get_priority(self, state):\n    return sum(self.get_path(state))"),
    "report": Kind(EXECUTE + "def report(self, result):\n    return {**result, 'rank': -result['rank']}"),
    "worker": Kind(WORKER),
    "rounds": Kind(ROUNDS),
    "changing_set_up": Kind(EXECUTE + CHANGING_SET_UP, refusal="set_up|offset"),
    "accumulator": Kind(ACCUMULATOR),
    "unique": Kind(
        EXECUTE, emit="context.spawn_unique(self.make_state_key(child), child)", merges_paths=True
    ),
    "unique_count": make_skeleton("Enumeration", VISIT_RANK + GET_KEY, "result", merges_paths=True),
    "enumeration": make_skeleton("Enumeration", VISIT, Kind.answer),
    "keyed_enumeration": make_skeleton("Enumeration", VISIT + GET_KEY, Kind.answer, merges_paths=True),
    "configured_worker": make_skeleton("Enumeration", CHILDREN + CONFIGURED_WORKER, "result"),
    "fold": make_skeleton("Fold", FOLD + FINISH_VALUE, "result"),
    "memoized_fold": make_skeleton("Fold", FOLD + GET_KEY, "result", merges_paths=True),
    "decision": make_skeleton(
        "Decision",
        WITNESS + "def is_solution(self, state):\n    return self.get_path(state) == (1, 0, 1, 1, 0)",
        "(result.is_found, result.witness)",
    ),
    "minimization": make_skeleton("BranchAndBound", OPTIMIZATION, OPTIMUM),
    "maximization": make_skeleton("BranchAndBound", "goal = 'maximize'\n" + OPTIMIZATION, OPTIMUM),
    "keyed_minimization": make_skeleton("BranchAndBound", OPTIMIZATION + GET_KEY, OPTIMUM, merges_paths=True),
    "fractional_bound": make_skeleton("BranchAndBound", WITNESS + FRACTIONAL_BOUND, "result.optimum"),
    "best_solutions": Kind(
        OPTIMIZATION,
        base_class="BranchAndBound",
        emit="yield child",
        answer="[solution.value for solution in result.solutions]",
        options="best=$K,",
    ),
}
