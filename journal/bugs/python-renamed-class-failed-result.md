# A result with a class under another variable name could not be read

**Found by** the generator of Python scripts (a model wrote it), with the key `generated_named_tuple`.

**Symptom.** A module has `INDEX = namedtuple("Index", ...)`, or a class from `make_dataclass`. With an instance in the result, `run` raised an `AttributeError` after the job had finished. 0.4.0 has it too.

**Cause.** A result names a class by its module and `__qualname__`, and the reader looked only for that attribute.

**Fix.** If that fails, the reader takes the one class of that name among the variables of the user's modules. Stored names are unchanged. A class that only a container of a module holds still raises that error.

**Test.** `test_reduced_script_is_exact` in tests/python/test_generated_scripts.py.
