"""A solver library cannot catch the signal by which a workload manager ends all processes of a job."""

import ctypes
import os
import signal
import subprocess
from pathlib import Path

import lifeline
import pytest
from processes import wait_until

from support import Calls

# `solve` returns 1 once the file `release` exists, or 0 after a SIGTERM.
SOURCE = """
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t is_interrupted;

static void interrupt(int signal_number) { is_interrupted = 1; }

int solve(int uses_sigaction, const char *pid_path, const char *release_path) {
  struct sigaction action = {.sa_handler = interrupt};
  if (uses_sigaction) {
    sigaction(SIGTERM, &action, NULL);
  } else {
    signal(SIGTERM, interrupt);
  }
  fclose(fopen(pid_path, "w"));
  while (!is_interrupted && access(release_path, F_OK) != 0) {
    usleep(5000);
  }
  return !is_interrupted;
}
"""


def call_solver(uses_sigaction, context):
    directory = Path(os.environ["TMPDIR"])
    paths = [bytes(directory / name) for name in (f"solver-{os.getpid()}", "release")]
    context.add(ctypes.CDLL(str(directory / "libsolver.so")).solve(uses_sigaction, *paths))


@pytest.mark.parametrize("binding", ["lazy", "now"])
@pytest.mark.parametrize("uses_sigaction", [False, True])
def test_solver_that_a_task_loads_does_not_catch_sigterm(tmp_path, binding, uses_sigaction):
    command = ["cc", "-shared", "-fPIC", f"-Wl,-z,relro,-z,{binding}", "-xc", "-", "-o", "libsolver.so"]
    subprocess.run(command, input=SOURCE, text=True, check=True, cwd=tmp_path)
    search = Calls(call_solver, [uses_sigaction])
    job = lifeline.submit(search, job_dir=tmp_path / "job", workers=1, compare_with_caller=False)
    (pid_path,) = wait_until(lambda: list(tmp_path.glob("solver-*")), "the start of the solver")
    os.kill(int(pid_path.name.removeprefix("solver-")), signal.SIGTERM)
    (tmp_path / "release").touch()
    assert job.wait(120).result == 1
