"""The workers of a node share nothing that the import of a module has created."""

import pytest

from support import run_script

# Two tasks meet, so they run in two workers at once. Each returns what `model.observe` gives it.
SCRIPT = """
    import json, os, sys, time
    import lifeline
    import model

    class Pair(lifeline.Search):
        def make_root(self):
            return None

        def execute(self, index, context):
            if index is None:
                context.spawn_unique(0, 0)
                context.spawn_unique(1, 1)
                return
            observation = model.observe()
            open(os.path.join(os.environ["TMPDIR"], f"worker-{os.getpid()}"), "w").close()
            while len([name for name in os.listdir(os.environ["TMPDIR"]) if name.startswith("worker-")]) < 2:
                if context.should_split():
                    return context.spawn(index)
                time.sleep(0.005)
            context.add({(observation, model.importer_pid() == os.getpid()): 1})

    document = lifeline.run(Pair(), workers=2, process_state=sys.argv[1:], compare_with_caller=False)
    print(json.dumps([key for key, count in document.result.items() for _ in range(count)]))
"""


def observe_workers(directory, statements, expression, *process_state):
    """Return the value of `expression` in each of two workers, and whether they have imported the module."""
    (directory / "model.py").write_text(
        "import functools, mmap, multiprocessing, os, numpy.random\n"
        "importer_pid = functools.cache(lambda: os.getpid())\n"
        "importer_pid()\n"
        f"{statements}\n"
        f"observe = functools.cache(lambda: {expression})\n"
    )
    observations, import_flags = zip(*run_script(directory / "script.py", SCRIPT, *process_state))
    return list(observations), all(import_flags)


def test_each_worker_has_its_own_file_offset(tmp_path):
    statement = "table = functools.cache(lambda: open(__file__, 'rb', buffering=0)); table()"
    assert observe_workers(tmp_path, statement, "table().read(6).decode()")[0] == ["import"] * 2


def test_each_worker_has_its_own_lock(tmp_path):
    statement = "lock = functools.cache(lambda: multiprocessing.get_context('fork').Lock()); lock()"
    assert observe_workers(tmp_path, statement, "lock().acquire(False)")[0] == [True] * 2


def test_workers_are_forked_if_they_would_share_only_an_output_file(tmp_path):
    statement = "log = functools.cache(lambda: open(__file__ + '.log', 'a')); log()"
    assert observe_workers(tmp_path, statement, "0") == ([0, 0], False)


@pytest.mark.parametrize(
    ("statement", "is_seeded"),
    [
        ("", False),
        ("numpy.random.random()", False),
        ("numpy.random.seed()", False),
        ("numpy.random.seed(1)", True),
        ("numpy.random.seed(1); numpy.random.random()", True),
        ("numpy.random.set_state(numpy.random.RandomState(1).get_state())", True),
        ("numpy.random.set_bit_generator(numpy.random.PCG64(1))", True),
    ],
)
def test_workers_draw_equal_numbers_only_with_a_seed(tmp_path, statement, is_seeded):
    (first, second), _ = observe_workers(tmp_path, statement, "numpy.random.random()")
    assert (first == second) == is_seeded


def test_each_worker_creates_its_own_process_state(tmp_path):
    statement = "generator = numpy.random.default_rng()"
    (first, second), _ = observe_workers(tmp_path, statement, "generator.random()", "model.generator")
    assert first != second
