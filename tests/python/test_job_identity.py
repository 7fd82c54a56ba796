"""A call gets the answer of its own search, code and options, whatever its job directory holds."""

import json
import os
import shutil
import signal
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import lifeline
from processes import wait_until
from support import Calls, Leaves, get_throttle_path, list_job_processes, start_node, wait_for_busy_members

LEAF_COUNT = 2**10
# It suspends its job after the first leaf if the environment has SUSPEND.
SCRIPT = """
import functools, importlib, json, os, pathlib, signal, sys, time
import lifeline
{statements}

class Weights(lifeline.Search):
    def make_root(self):
        return 0

    def execute(self, level, context):
        if level == 10:
            {task_statement}
            context.add({weight})
            if "SUSPEND" in os.environ:
                time.sleep(0.1)
                if not os.path.exists(os.environ["SUSPEND"]):
                    os.mkdir(os.environ["SUSPEND"])
                    os.kill(int(os.environ["CALLER_PID"]), signal.SIGINT)
        for _ in range(2 * (level < 10)):
            context.spawn(level + 1)

signal.signal(signal.SIGINT, signal.default_int_handler)
os.environ["CALLER_PID"] = str(os.getpid())
try:
    print(lifeline.run(Weights(), job_dir="job", workers=1, compare_with_caller=False).result)
except lifeline.Interrupted:
    print("suspended")
except Exception as error:
    print(type(error).__name__, error)
"""
RESUMER = "import lifeline, sys; print(lifeline.Job(sys.argv[1]).resume(workers=1).result)"


def run_python(directory, *arguments, **variables):
    process = subprocess.run(
        [sys.executable, "-B", *arguments],
        cwd=directory,
        env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1", **variables},
        capture_output=True,
        errors="replace",
        timeout=120,
    )
    return process.stdout.strip() or process.stderr


def write_script(directory, weight, statements="", task_statement="pass"):
    source = SCRIPT.format(statements=statements, task_statement=task_statement, weight=weight)
    write_files(directory, {"script.py": source})


def write_files(directory, texts):
    for name, text in texts.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(textwrap.dedent(text))


def suspend_job(directory):
    assert run_python(directory, "script.py", SUSPEND=str(directory / "has-run-a-leaf")) == "suspended"


def format_model(weight):
    return f"def get_weight():\n    return {weight}\n"


@pytest.fixture
def project(tmp_path):
    """It has a suspended job, whose tasks use a module and a data file."""
    directory = tmp_path / "project"
    write_files(directory, {"model.py": format_model(1), "plots.py": "", "scale.txt": "1"})
    write_script(directory, "model.get_weight() * int(open('scale.txt').read())", "import model, plots")
    suspend_job(directory)
    return directory


class Indices(lifeline.BranchAndBound):
    goal, value_type = "maximize", int

    def make_root(self):
        return 1

    def make_children(self, index):
        wait_until(lambda: not get_throttle_path().exists(), "the end of the throttle")
        return [2 * index, 2 * index + 1] if index < 8 else []

    def get_value(self, index):
        return index

    def get_bound(self, index):
        return 100

    def evaluate_witness(self, index):
        return index


def call_at_once(start_job, searches, job_directory):
    def call_with(search):
        try:
            return start_job(search, job_dir=job_directory, workers=1, compare_with_caller=False).result
        except lifeline.InputError:
            return "refused"

    with ThreadPoolExecutor() as executor:
        return list(executor.map(call_with, searches))


@pytest.mark.parametrize(
    "start_job", [lifeline.run, lambda *search, **options: lifeline.submit(*search, **options).wait(60)]
)
def test_one_of_concurrent_searches_gets_its_answer_and_the_other_is_refused(tmp_path, start_job):
    for attempt in range(3):
        outcomes = call_at_once(start_job, [Leaves(3), Leaves(4)], tmp_path / f"job-{attempt}")
        assert outcomes in ([8, "refused"], ["refused", 16])
        assert lifeline.Job(tmp_path / f"job-{attempt}").resume().result in outcomes


def test_concurrent_solvers_do_not_swap_answers(tmp_path):
    solvers = [lifeline.Knapsack([profit], [1], 1) for profit in (3, 4)]
    outcomes = call_at_once(lifeline.run, solvers, tmp_path / "job")
    assert [getattr(outcome, "optimum", outcome) for outcome in outcomes] in ([3, "refused"], ["refused", 4])


def test_concurrent_calls_of_one_script_share_the_job(tmp_path):
    write_script(tmp_path, "len(NAMES) // 4", "NAMES = set('abcd')")
    with ThreadPoolExecutor() as executor:
        outputs = executor.map(lambda seed: run_python(tmp_path, "script.py", PYTHONHASHSEED=seed), "123")
    assert list(outputs) == [str(LEAF_COUNT)] * 3


def test_call_that_has_started_no_job_leaves_the_directory_free(tmp_path):
    with pytest.raises(lifeline.InputError, match="--workers"):
        lifeline.run(Indices(), job_dir=tmp_path / "job", workers=0)
    assert lifeline.run(Leaves(3), job_dir=tmp_path / "job", workers=1).result == 8
    assert lifeline.Job(tmp_path / "job").resume().result == 8


def test_copied_project_is_refused_with_an_edited_module_and_resumes_without(project, tmp_path):
    copy = shutil.copytree(project, tmp_path / "copy")
    for _ in ("suspended", "finished"):
        write_files(copy, {"model.py": format_model(3)})
        assert f"other source code in {copy}/model.py" in run_python(copy, "script.py")
        write_files(copy, {"model.py": format_model(1)})
        write_files(project, {"model.py": "raise ValueError", "scale.txt": "5"})
        assert run_python(copy, "script.py") == str(LEAF_COUNT)


@pytest.mark.parametrize("arguments", [["script.py"], ["-P", "-c", RESUMER, "job"]], ids=["run", "resume"])
def test_moved_project_resumes(project, tmp_path, arguments):
    assert run_python(project.rename(tmp_path / "moved"), *arguments) == str(LEAF_COUNT)


def test_job_that_has_moved_alone_keeps_its_working_directory(project, tmp_path):
    write_files(tmp_path / "other", {"scale.txt": "5", "model.py": format_model(3)})
    (project / "job").rename(tmp_path / "other/job")
    assert run_python(tmp_path / "other", "-c", RESUMER, "job") == str(LEAF_COUNT)


def test_unused_module_may_change_until_the_job_has_finished(project):
    write_files(project, {"plots.py": "COLOR = 'red'"})
    assert run_python(project, "script.py") == str(LEAF_COUNT)


def test_call_on_an_incomplete_copy_destroys_nothing(project):
    (project / "job/job.json").rename(project / "job.json")
    assert "job.json" in run_python(project, "script.py")
    (project / "job.json").rename(project / "job/job.json")
    assert run_python(project, "script.py") == str(LEAF_COUNT)


@pytest.mark.parametrize(
    "task_statement, edited_name",
    [
        ("import energy as model", "energy.py"),
        ("from package import front as model", "package/back.py"),
        ("model = importlib.import_module('ener' + str(level)[:0] + 'gy')", "energy.py"),
    ],
    ids=["direct", "indirect", "computed"],
)
def test_module_that_only_a_task_imports_cannot_change(tmp_path, task_statement, edited_name):
    front = "def get_weight():\n    from .back import get_weight\n    return get_weight()\n"
    write_files(tmp_path, {"package/__init__.py": "", "package/front.py": front})
    write_files(tmp_path, {edited_name: format_model(1)})
    write_script(tmp_path, "model.get_weight()", "", task_statement)
    suspend_job(tmp_path)
    for _ in ("suspended", "finished"):
        write_files(tmp_path, {edited_name: format_model(1000)})
        assert f"{tmp_path}/{edited_name}" in run_python(tmp_path, "script.py")
        write_files(tmp_path, {edited_name: format_model(1)})
        if json.loads(run_tool("status", "--json", tmp_path))["state"] == "failed":
            run_tool("restart", tmp_path)
        assert run_python(tmp_path, "script.py") == str(LEAF_COUNT)


def run_tool(*arguments):
    *words, project_directory = arguments
    tool_path = Path(lifeline.__file__).parent / "bin/lifeline"
    command = [tool_path, *words, "--job-dir", project_directory / "job"]
    return subprocess.run(command, capture_output=True, check=True).stdout


def test_module_that_the_job_has_no_hash_of_is_refused_by_name(tmp_path):
    write_files(tmp_path, {"energy.py": format_model(1)})
    write_script(tmp_path, "1", "", "exec('import energy')")
    assert "no hash of the module energy" in run_python(tmp_path, "script.py")


def test_later_import_of_a_module_by_the_script_is_compared_with_that_of_a_task(tmp_path):
    write_files(tmp_path, {"energy.py": "SCALE = 1"})
    for statements, expected in [
        ("", str(LEAF_COUNT)),
        ("import energy", str(LEAF_COUNT)),
        ("import energy; energy.SCALE = 2", "another value of energy.SCALE"),
    ]:
        write_script(tmp_path, "energy.SCALE", statements, "import energy")
        assert expected in run_python(tmp_path, "script.py")


def compile_library(path, source):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path], input=source, text=True, check=True)


@pytest.mark.parametrize(
    "statements, task_statement",
    [("from kernel import library", "pass"), ("import ctypes", "library = ctypes.CDLL('./libenergy.so')")],
    ids=["import", "task"],
)
def test_rebuilt_library_needs_accept_build(tmp_path, statements, task_statement):
    kernel = "import ctypes, glob\nlibrary = ctypes.CDLL(glob.glob('./*.s?')[0])"
    write_files(tmp_path, {"kernel.py": kernel})
    write_script(tmp_path, "library.get_weight()", statements, task_statement)
    compile_library(tmp_path / "libenergy.so", "int get_weight() { return 1; }")
    suspend_job(tmp_path)
    compile_library(tmp_path / "libenergy.so", "int weight = 1; int get_weight() { return weight; }")
    assert "libenergy.so has changed" in run_python(tmp_path, "script.py")
    assert "--accept-build" in run_python(tmp_path, "-c", RESUMER, "job")
    run_tool("restart", "--accept-build", tmp_path)
    assert run_python(tmp_path, "script.py") == str(LEAF_COUNT)
    compile_library(tmp_path / "libenergy.so", "int get_weight() { return 2; }")
    assert "libenergy.so has changed" in run_python(tmp_path, "script.py")


def write_weight(directory, weight):
    compile_library(directory / "libenergy.so", f"int get_weight() {{ return {weight}; }}")
    (directory / "weight.py").write_text(f"WEIGHT = {weight}" + " " * weight)


@pytest.mark.parametrize(
    "expression, file_name",
    [
        ("ctypes.CDLL(glob.glob('./*.s?')[0]).get_weight()", "libenergy.so"),
        ("runpy.run_path(glob.glob('w*.py')[0])['WEIGHT']", "weight.py"),
        ("(names := {}, exec(open(glob.glob('w*.py')[0]).read(), names))[0]['WEIGHT']", "weight.py"),
    ],
    ids=["library", "runpy", "exec"],
)
def test_changed_file_that_only_a_task_finds_is_refused(tmp_path, expression, file_name):
    write_script(tmp_path, expression, "import ctypes, glob, runpy")
    write_weight(tmp_path, 1)
    suspend_job(tmp_path)
    write_weight(tmp_path, 2)
    assert f"another version of {tmp_path / file_name}" in run_python(tmp_path, "script.py")
    assert "another version of" in run_python(tmp_path, "-c", RESUMER, "job")
    write_weight(tmp_path, 1)
    assert run_python(tmp_path, "script.py") == str(LEAF_COUNT)
    write_weight(tmp_path, 2)
    assert "InputError" in run_python(tmp_path, "script.py")


def test_file_that_a_task_generates_is_no_part_of_the_job(tmp_path):
    statement = "pathlib.Path('weight.py').write_text(f'WEIGHT = 1  # {time.time()}')"
    write_script(tmp_path, "runpy.run_path('weight.py')['WEIGHT']", "import runpy", statement)
    suspend_job(tmp_path)
    assert run_python(tmp_path, "script.py") == str(LEAF_COUNT)


@pytest.mark.parametrize("directory_name", ["own", "site-packages"])
def test_imported_script_without_a_guard_is_refused_by_name(tmp_path, directory_name):
    source = """
        import glob, os, lifeline
        open(f"import-{os.getpid()}", "w").close()
        assert len(glob.glob("import-*")) < 6

        class Root(lifeline.Search):
            def make_root(self):
                return 0

            def execute(self, task, context):
                context.add(1)

        print(lifeline.run(Root(), workers=1).result)
    """
    write_files(tmp_path / directory_name, {"unguarded.py": source})
    output = run_python(tmp_path, "-c", f"import sys; sys.path.append('{directory_name}'); import unguarded")
    assert "InputError" in output and "import of the module unguarded starts this job" in output
    assert len(list(tmp_path.glob("import-*"))) == 1
    assert run_python(tmp_path, f"{directory_name}/unguarded.py") == "1"


def test_module_may_run_a_solver_when_it_is_imported(tmp_path):
    source = "import lifeline\nBEST = lifeline.run(lifeline.Knapsack([3], [1], 1), workers=1).result.optimum"
    write_files(tmp_path, {"model.py": source})
    write_script(tmp_path, "model.BEST", "import model")
    assert run_python(tmp_path, "script.py") == str(3 * LEAF_COUNT)


def read_python_files(job):
    return {path.name: path.read_bytes() for path in (job.directory / "python").iterdir()}


def test_running_job_refuses_other_options_and_keeps_its_files(tmp_path):
    options = {"job_dir": tmp_path / "job", "workers": 1, "compare_with_caller": False}
    get_throttle_path().touch()
    job = lifeline.submit(Indices(), best=2, initial_solution=5, **options)
    files = read_python_files(job)
    for search, best_count, witness in [(Indices(), 3, 5), (Indices(), 2, 7), (Leaves(2), None, None)]:
        with pytest.raises(lifeline.InputError, match="Choose another directory"):
            lifeline.submit(search, best=best_count, initial_solution=witness, **options)
    assert read_python_files(job).items() >= files.items()
    same_job = lifeline.submit(Indices(), best=2, initial_solution=5, **options)
    get_throttle_path().unlink()
    assert [solution.value for solution in same_job.wait(60).result.solutions] == [15, 14]


def test_running_job_refuses_an_edited_module(tmp_path, monkeypatch):
    write_files(tmp_path, {"edited_model.py": "import support\nclass Model(support.Leaves):\n    pass\n"})
    monkeypatch.syspath_prepend(tmp_path)
    search = __import__("edited_model").Model(12)
    get_throttle_path().touch()
    job = lifeline.submit(search, job_dir=tmp_path / "job", workers=1)
    write_files(tmp_path, {"edited_model.py": "import support\nclass Model(support.Leaves):\n    size = 2\n"})
    with pytest.raises(lifeline.InputError, match="edited_model.py"):
        lifeline.submit(search, job_dir=tmp_path / "job", workers=1)
    job.cancel()
    del sys.modules["edited_model"]


def test_wait_ignores_a_foreign_result_and_names_a_damaged_one(tmp_path):
    lifeline.run(Leaves(4), job_dir=tmp_path / "small", workers=1)
    get_throttle_path().touch()
    job = lifeline.submit(Leaves(12), job_dir=tmp_path / "large", workers=1)
    result = (tmp_path / "small/result.json").read_bytes()
    for contents in (b"", result):
        (tmp_path / "large/result.json").write_bytes(contents)
        with pytest.raises(TimeoutError):
            lifeline.Job(job.directory).wait(0.3)
    get_throttle_path().unlink()
    assert job.wait(60).result == 2**12
    (tmp_path / "small/result.json").write_bytes(result.replace(b'"result":16', b'"result":17'))
    with pytest.raises(lifeline.JobError, match="result.json"):
        lifeline.Job(tmp_path / "small").wait(60)


def test_wait_does_not_return_the_result_of_a_later_job_in_its_directory(tmp_path):
    job = lifeline.submit(Leaves(2), job_dir=tmp_path / "job", workers=1)
    assert job.wait(60).result == 4
    wait_until(lambda: not list_job_processes(tmp_path), "the end of the job's processes")
    shutil.rmtree(job.directory)
    assert lifeline.run(Leaves(3), job_dir=job.directory, workers=1).result == 8
    with pytest.raises(lifeline.JobError, match="another job"):
        job.wait(60)


def damage_file(path, is_truncated):
    contents = bytearray(path.read_bytes() or b" ")
    contents[len(contents) * 2 // 3] ^= 1
    path.write_bytes(contents[:10] if is_truncated else contents)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_damaged_python_files_give_the_exact_answer_or_their_name(project, is_truncated):
    for path in (project / "job/python").iterdir():
        damage_file(path, is_truncated)
    assert "python/program is missing or damaged" in run_python(project, "-c", RESUMER, "job")
    assert run_python(project, "script.py") == str(LEAF_COUNT)
    assert run_python(project, "-c", RESUMER, "job") == str(LEAF_COUNT)


def test_node_refuses_damaged_locations(tmp_path):
    get_throttle_path().touch()
    job = lifeline.submit(Leaves(12), job_dir=tmp_path / "job", workers=1)
    wait_for_busy_members(job, 1)
    path = job.directory / "python/program"
    path.write_text(path.read_text().replace('"working_directory": "/', '"working_directory": "/x'))
    node = start_node(job, stderr=subprocess.PIPE, text=True)
    assert f"{path} is damaged" in node.communicate(timeout=60)[1] and node.returncode == 1
    job.cancel()


@pytest.mark.parametrize(
    "search, text, damaged_text",
    [(Calls(print, ["abc"]), b"abc", b"abd"), (lifeline.Knapsack([3], [1], 1), b"3 1", b"7 1")],
    ids=["search", "solver"],
)
def test_input_that_is_damaged_before_the_first_node_starts_is_named(tmp_path, search, text, damaged_text):
    with pytest.raises(lifeline.InputError, match="--workers"):
        lifeline.run(search, job_dir=tmp_path / "job", workers=0)
    [path] = (tmp_path / "job/python").glob("definition-*")
    path.write_bytes(path.read_bytes().replace(text, damaged_text))
    command = [tmp_path / "job/python/program", "run", "--workers=1", "--job-dir", tmp_path / "job", path]
    subprocess.run(command, capture_output=True, timeout=60)
    with pytest.raises((lifeline.JobError, lifeline.InputError), match="python/definition-.* was damaged"):
        lifeline.Job(tmp_path / "job").resume()


def test_stored_results_and_errors_are_announced(tmp_path, capsys):
    def raise_error(_, context):
        raise KeyError(1234567)

    for is_stored in (False, True):
        assert lifeline.run(Leaves(2), job_dir=tmp_path / "finished", workers=1).result == 4
        assert ("stored result" in capsys.readouterr().err) == is_stored
        with pytest.raises(KeyError):
            lifeline.run(Calls(raise_error), job_dir=tmp_path / "failed", workers=1)
        assert ("stored error" in capsys.readouterr().err) == is_stored
    lifeline.submit(Leaves(2), job_dir=tmp_path / "finished", workers=1)
    lifeline.Job(tmp_path / "finished").resume()
    assert capsys.readouterr().err.count("stored result") == 2
    [path] = (tmp_path / "failed/python").glob("exception-*")
    path.write_bytes(path.read_bytes().replace((1234567).to_bytes(4, "little"), bytes(4)))
    with pytest.raises(lifeline.TaskError, match="KeyError: 1234567"):
        lifeline.Job(tmp_path / "failed").wait(60)


def test_failures_are_noticed_while_sigchld_is_ignored(tmp_path):
    solver, options = lifeline.Knapsack([3, 4, 5], [1, 2, 3], 4), {"job_dir": tmp_path / "job", "workers": 1}
    handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        assert len(lifeline.run(solver, best=2, **options).result.solutions) == 2
        for start_job in (lifeline.run, lifeline.submit):
            with pytest.raises(lifeline.InputError, match="--best"):
                start_job(solver, best=4, **options)
            with pytest.raises(lifeline.InputError, match="--workers"):
                start_job(solver, job_dir=tmp_path / "other", workers=0)
        with pytest.raises(lifeline.JobError):
            lifeline.Job(tmp_path / "job").propose([0])
        with pytest.raises(lifeline.JobError):
            lifeline.check(Calls(lambda _, context: 1 / 0))
    finally:
        signal.signal(signal.SIGCHLD, handler)


def test_submit_works_without_file_locks(tmp_path):
    source = "#include <errno.h>\nint flock(int descriptor, int operation) { errno = ENOSYS; return -1; }"
    compile_library(tmp_path / "no_flock.so", source)
    script = """
        import lifeline
        job = lifeline.submit(lifeline.Knapsack([3, 4, 5], [1, 2, 3], 4), job_dir="job", workers=1)
        print(job.wait(60).result.optimum)
    """
    write_files(tmp_path, {"script.py": script})
    assert run_python(tmp_path, "script.py", LD_PRELOAD=str(tmp_path / "no_flock.so")) == "8"


def test_project_may_have_a_path_that_is_not_utf_8(tmp_path):
    directory = tmp_path / os.fsdecode("résultats".encode("latin-1"))
    write_files(directory, {"model.py": format_model(1)})
    write_script(directory, "model.get_weight()", "import model")
    suspend_job(directory)
    assert run_python(directory, "script.py") == str(LEAF_COUNT)
    assert lifeline.Job(directory / "job").get_status().state == "finished"
