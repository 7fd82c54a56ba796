"""A time limit that expires while the nodes load the search suspends the job."""

import pytest

from support import run_script

SCRIPT = """
import json, pathlib, sys
import lifeline

class Root(lifeline.Search):
    def make_root(self):
        return 0

    def execute(self, task, context):
        context.add(7)

def solve(**options):
    options.update(job_dir=pathlib.Path(__file__).with_name("job"), workers=1)
    if sys.argv[1] == "run":
        return lifeline.run(Root(), **options)
    return lifeline.submit(Root(), **options).wait()

first, second = solve(time_limit_s=0.001), solve()
print(json.dumps([first.state, first.result, first.task_count, second.result]))
"""


@pytest.mark.parametrize("call", ["run", "submit"])
def test_time_limit_before_first_run_suspends_job(tmp_path, call):
    assert run_script(tmp_path / "script.py", SCRIPT, call) == ["suspended", None, 0, 7]
