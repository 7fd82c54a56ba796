"""Usage: main.py MODULE.SCENARIO NFS_VERSION. Calls the scenario with the server and five client machines."""

import importlib
import os
import sys
import traceback

from machines import Machine, Server, run_shell

module_name, function_name = sys.argv[1].split(".")
exit_code = 0
try:
    check_scenario = getattr(importlib.import_module(module_name), function_name)
    check_scenario(Server(), [Machine(sys.argv[2]) for _ in range(5)])
except Exception:
    traceback.print_exc()
    run_shell("tail -n 5 /tmp/*.log; cp /tmp/*.log /tmp/*.events /output || true")
    exit_code = 1
os._exit(exit_code)  # A normal exit would wait for the threads that read from the remaining processes.
