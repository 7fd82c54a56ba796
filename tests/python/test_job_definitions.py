"""Every process that opens a job uses the job's classes, whatever it calls the script and has redefined."""

from support import run_script

SEARCH = """
    import dataclasses, enum, json, multiprocessing, pathlib, subprocess, sys, time
    import lifeline

    @dataclasses.dataclass(frozen=True)
    class Site:
        index: int

    class Phase(enum.Enum):
        SOLID = "solid"

    def get_weight():
        return 7

    class Waiting(lifeline.Search):
        def make_root(self):
            return 0

        def execute(self, task, context):
            entries = lifeline.Table("settings").find_all(context, [Site(index) for index in range(4)])
            if None in entries:
                time.sleep(0.05)
                context.spawn(task + 1)
            else:
                context.add([int(entry == (Phase.SOLID, Site(3), get_weight)) for entry in entries])

    def store_entry(index):
        client = lifeline.Job(pathlib.Path(__file__).parent / "job").connect()
        entry = Phase.SOLID, Site(3), get_weight
        assert lifeline.Table("settings").get_or_insert(client, Site(index), entry) == entry

    if __name__ == "__main__" and len(sys.argv) > 1:
        store_entry(1)
    elif __name__ == "__main__":
        directory = pathlib.Path(__file__).parent
        job = lifeline.submit(Waiting(), job_dir=directory / "job", workers=1, time_limit_s=60)
        try:
            store_entry(0)
            subprocess.run([sys.executable, __file__, "client"], check=True)
            source = "import search; search.store_entry(2)"
            subprocess.run([sys.executable, "-c", source], cwd=directory, check=True)
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                pool.apply(store_entry, [3])
        finally:
            print(json.dumps(job.wait(100).result))
"""


def test_keys_and_values_of_other_processes_have_the_classes_of_the_script(tmp_path):
    assert run_script(tmp_path / "search.py", SEARCH) == [1] * 4


def test_result_keeps_its_classes_after_they_are_redefined(tmp_path):
    source = """
        import dataclasses, enum, json, sys, lifeline

        class Counts(lifeline.Search):
            def make_root(self):
                return 0

            def execute(self, task, context):
                context.add([{Phase.SOLID}, {Cell(width=2, height=9)}])

        def define_classes(members, fields):
            cell = dataclasses.make_dataclass("Cell", fields, frozen=True)
            cell.__module__ = "__main__"
            return enum.Enum("Phase", members), cell

        Phase, Cell = first_classes = define_classes("SOLID LIQUID", ["width", "height"])
        lifeline.run(Counts(), workers=1, job_dir=sys.argv[1])
        Phase, Cell = define_classes("GLASS SOLID", ["height", "width"])
        lifeline.run(Counts(), workers=1)
        (phase,), (cell,) = lifeline.Job(sys.argv[1]).wait().result
        print(json.dumps([phase.name, cell.width, (type(phase), type(cell)) == first_classes]))
    """
    assert run_script(tmp_path / "script.py", source, tmp_path / "job") == ["SOLID", 2, True]


def test_keys_return_as_their_own_class_of_several_with_one_name(tmp_path):
    source = """
        import dataclasses, json, lifeline

        @dataclasses.dataclass(frozen=True, slots=True)
        class Charge:
            value: int

        def make_class():
            @dataclasses.dataclass(frozen=True)
            class Label:
                value: int
            return Label

        KEYS = [Charge(0), make_class()(0), make_class()(0)]

        class Counts(lifeline.Search):
            def make_root(self):
                return 0

            def execute(self, task, context):
                context.add({key: 1 + index for index, key in enumerate(KEYS)})

            def report(self, result):
                return result, [result.get(key) for key in KEYS]

        result, counts = lifeline.run(Counts(), workers=1).result
        print(json.dumps([[result.get(key) for key in KEYS], counts]))
    """
    assert run_script(tmp_path / "script.py", source) == [[1, 2, 3]] * 2


def test_later_process_reads_a_result_without_the_classes_of_the_script(tmp_path):
    submitter = """
        import dataclasses, enum, json, sys, typing, lifeline

        class Spin(enum.Enum):
            UP, DOWN = (0, 1), (0, -1)

        class Pair(typing.NamedTuple):
            left: int
            right: Spin

        @dataclasses.dataclass(frozen=True)
        class State:
            note: str = dataclasses.field(compare=False)
            depth: int
            pair: Pair

        class Witness(lifeline.Search):
            def make_root(self):
                return 0

            def execute(self, task, context):
                context.add({State("note", 8, Pair(255, Spin.DOWN)): 1})

        print(json.dumps(lifeline.run(Witness(), workers=1, job_dir=sys.argv[1]).state))
    """
    reader = """
        import dataclasses, json, sys, lifeline

        def read_fields():
            (state,) = lifeline.Job(sys.argv[1]).wait().result
            return [state.note, state.depth, state.pair.left, state.pair.right.name]

        fields = read_fields()

        @dataclasses.dataclass(frozen=True)
        class State:
            pair: tuple
            depth: int
            note: str

        print(json.dumps([fields, read_fields()]))
    """
    assert run_script(tmp_path / "submitter.py", submitter, tmp_path / "job") == "finished"
    assert run_script(tmp_path / "reader.py", reader, tmp_path / "job") == [["note", 8, 255, "DOWN"]] * 2
