# A `make_root` that only read a graph was refused

Found by a model that tested dc1d2e01.

- **Symptom.** `self.graph.degree` of NetworkX, and like reads in SciPy, pymatgen and ASE, gave "`make_root` has changed `graph`". Release 0.4.0 accepted them.
- **Cause.** Those reads fill caches inside the objects.
- **Fix.** [Each worker repeats the call](../python-repeated-root.md).
- **Test.** tests/python/test_library_objects.py, whose expected failures show what remains.
