"""The representations of a task, each of which encodes a path of choices from 0 to 2."""

from dataclasses import dataclass

from fragment import Fragment


@dataclass(frozen=True)
class State(Fragment):
    """`body` returns the path of `state`. `child` has `EMIT(child)` for `choice`, after `path`."""

    root: str = "()"
    child: str = "EMIT((*state, choice))"


SITES = "class Site:\n    def __init__(self, index):\n        self.index = index"
BOARD = "@dataclass\nclass Board:\n    moves: list = field(default_factory=list)"

STATES = {
    "tuple": State("return state"),
    "integer": State(
        "return [int(digit) for digit in str(state)[31:]]", root="10**30", child="EMIT(state * 10 + choice)"
    ),
    "frozenset": State(
        "return [choice for _, choice in sorted(state)]",
        root="frozenset()",
        child="EMIT(state | {(len(path), choice)})",
    ),
    "named_tuple": State(
        "return state.moves",
        "Walk = collections.namedtuple('Walk', 'moves label', defaults=['start'])",
        root="$M.Walk(())",
        child="EMIT(state._replace(moves=(*state.moves, choice)))",
    ),
    "linked_slots": State(
        "return [*self.get_path(state.parent), state.choice] if state else []",
        """
        class Link:
            __slots__ = ("parent", "choice")
            def __init__(self, parent, choice):
                self.parent, self.choice = parent, choice
        """,
        root="None",
        child="EMIT($M.Link(state, choice))",
    ),
    "enums": State(
        "return [[$M.Turn.LEFT, $M.Turn.AHEAD, $M.Turn.RIGHT].index(turn) for turn in state]",
        "Turn = enum.Enum('Turn', 'LEFT AHEAD RIGHT')",
        child="EMIT((*state, $M.Turn(choice + 1)))",
    ),
    "search_instances": State(
        "return [self.site_indices[site] for site in state]",
        SITES,
        """
        self.sites = [$M.Site(index) for index in range(3)]
        self.site_indices = {site: site.index for site in self.sites}
        """,
        child="EMIT((*state, self.sites[choice]))",
    ),
    "global_instances": State(
        "return [$M.SITES.index(site) for site in state]",
        SITES + "\nSITES = [Site(index) for index in range(3)]",
        child="EMIT((*state, $M.SITES[choice]))",
    ),
    "cached_instances": State(
        "return [self.orbitals.index(orbital) * orbital.norm for orbital in state]",
        "class Orbital:\n    @functools.cached_property\n    def norm(self):\n        return 1",
        "self.orbitals = [$M.Orbital() for _ in range(3)]",
        child="EMIT((*state, self.orbitals[choice]))",
    ),
    "search_functions": State(
        "return [self.operators.index(function) for function in state]",
        attributes="self.operators = [lambda x, power=power: x**power for power in range(3)]",
        child="EMIT((*state, self.operators[choice]))",
    ),
    "classes": State(
        "return [$M.GATES.index(type(gate)) for gate in state]",
        "GATES = [type(name, (), {}) for name in ('Not', 'And', 'Or')]",
        child="EMIT((*state, $M.GATES[choice]()))",
    ),
    "closure": State("return state()", root="lambda: ()", child="EMIT(lambda c=choice: (*state(), c))"),
    "loop_closure": State(
        "return state()", root="lambda: ()", child="EMIT(lambda: (*path, choice))"
    ),
    "copied_array": State(
        "return state[state >= 0].tolist()",
        root="np.full(8, -1, np.int8)",
        child="child = state.copy()\nchild[len(path)] = choice\nEMIT(child)",
    ),
    "array_subclass": State(
        "return state.moves",
        "class Lattice(np.ndarray):\n    moves = ()",
        root="np.zeros(2).view($M.Lattice)",
        child="child = state.copy()\nchild.moves = (*path, choice)\nEMIT(child)",
        refusal="Lattice|moves",
    ),
    "copied_dataclass": State(
        "return state.moves",
        BOARD,
        "self.board = $M.Board()",
        root="self.board",
        child="child = copy.deepcopy(state)\nchild.moves.append(choice)\nEMIT(child)",
    ),
    "linked_instances": State(
        "return [next(i for i, other in enumerate(self.ring) if other is site) for site in state]",
        """
        @dataclass
        class RingSite:
            index: int
            neighbors: list = field(default_factory=list)
        """,
        """
        self.ring = [$M.RingSite(index) for index in range(3)]
        for site in self.ring:
            site.neighbors += [other for other in self.ring if other is not site]
        """,
        child="EMIT((*state, self.ring[choice]))",
    ),
    "instances_in_array": State(
        "return [list($M.PROBES).index(probe) for probe in state]",
        SITES + "\nPROBES = np.array([Site(column) for column in np.eye(3).T])",
        child="EMIT((*state, $M.PROBES[choice]))",
    ),
    "sentinels": State(
        "return [$M.MARKS.index(mark) for mark in state]",
        "MARKS = (object(), object(), ...)",
        child="EMIT((*state, $M.MARKS[choice]))",
    ),
    "partial_method": State(
        "return state.args",
        root="functools.partial(self.get_path)",
        child="EMIT(functools.partial(state, choice))",
    ),
    "generator_object": State(
        "return state[0] if state[1].getstate() == random.Random(len(state[0])).getstate() else ()",
        root="((), random.Random(0))",
        child="EMIT(((*path, choice), random.Random(len(path) + 1)))",
    ),
    # The parent changes these objects after it has passed them, as in backtracking.
    "reused_list": State(
        "return state", root="[]", child="state.append(choice)\nEMIT(state)\nstate.pop()"
    ),
    "reused_list_in_deep_tasks": State(
        "return state",
        root="[]",
        child="state.append(choice)\nEMIT(state if len(path) > 3 else state[:])\nstate.pop()",
    ),
    "reused_dict": State(
        "return state['moves'].values()",
        root="{'moves': {}}",
        child="state['moves'][len(path)] = choice\nEMIT(state)\ndel state['moves'][len(path)]",
    ),
    "reused_set": State(
        "return [number % 3 for number in sorted(state[0])]",
        root="(set(),)",
        child="state[0].add(3 * len(path) + choice)\nEMIT(state)\nstate[0].remove(3 * len(path) + choice)",
    ),
    "reused_bytearray": State(
        "return state",
        root="bytearray()",
        child="state.append(choice)\nEMIT(state)\nstate.pop()",
    ),
    "reused_array_view": State(
        "return state[1][: state[0]].tolist()",
        root="(0, np.zeros(8, int))",
        child="state[1][len(path)] = choice\nEMIT((len(path) + 1, state[1][:]))",
    ),
    "reused_dataclass": State(
        "return state.moves",
        BOARD,
        root="$M.Board()",
        child="state.moves.append(choice)\nEMIT(state)\nstate.moves.pop()",
    ),
    "reused_search_attribute": State(
        "return state.moves",
        BOARD,
        "self.board = $M.Board()",
        root="self.board",
        child="state.moves.append(choice)\nEMIT(state)\nstate.moves.pop()",
    ),
    "reused_deque": State(
        "return state",
        root="collections.deque(maxlen=9)",
        child="state.append(choice)\nEMIT(state)\nstate.pop()",
    ),
    "reused_defaultdict": State(
        "return [state[index][0] for index in sorted(state)]",
        root="collections.defaultdict(lambda: [])",
        child="state[len(path)].append(choice)\nEMIT(state)\ndel state[len(path)]",
    ),
    "reused_cyclic_instance": State(
        "return state.owner.moves",
        BOARD,
        root="(lambda board: setattr(board, 'owner', board) or board)($M.Board())",
        child="state.moves.append(choice)\nEMIT(state)\nstate.moves.pop()",
    ),
    "reused_object_array": State(
        "return state[0]",
        root="np.array([[], None], object)",
        child="state[0].append(choice)\nEMIT(state)\nstate[0].pop()",
    ),
    "reused_search_list": State(
        "return state",
        attributes="self.prefix = []",
        root="self.prefix",
        child="state.append(choice)\nEMIT(state)\nstate.pop()",
    ),
}
