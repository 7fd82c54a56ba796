# A moved task had a copy of a module's class

**Found by** the generator of Python scripts (a model wrote it), with the state `classes`.

**Symptom.** A module has `GATES = [type(name, (), {}) for name in NAMES]`. In a task that had moved, `type(gate)` was not in `GATES`, so a lookup failed, and `isinstance` would have been false. 0.4.0 has it too.

**Cause.** The index of a module's objects skipped every class, as if its name found it. A pickle has such a class by value.

**Fix.** A class of a module that its name does not find is indexed, as such a function already was, and a task refers to it.

**Test.** `test_reduced_script_is_exact` in tests/python/test_generated_scripts.py.
