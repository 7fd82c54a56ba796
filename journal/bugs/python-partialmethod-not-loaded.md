# A `partialmethod` could not be loaded on Python 3.15

Found by the generator of Python scripts, with seed 63.

- **Symptom.** "cannot load the search: TypeError: _partial_new() missing 1 required positional argument".
- **Cause.** The class has a `__new__` that needs the function, so `pickle` itself cannot load an instance.
- **Fix.** It has a reduction that bypasses `__new__`.
- **Cost.** None.
- **Test.** `test_reduced_script_is_exact` with `descriptor`, in `make test-newest-python`
