# A subclass of a set was refused at random

**Found by** the generator of Python scripts (a model wrote it), with the fragment `set_subclass`.

**Symptom.** A search with an instance of `class Cluster(frozenset)` that held strings got an `InputError`: in 0.4.0 at the second run on its directory, and since the verification of the transfer at the first.

**Cause.** Its reduction lists the elements in iteration order, which depends on the hash seed, and the description compared that list.

**Fix.** The description has the elements as a set. Unlike a built-in set, a subclass does not keep its order on the nodes, as in 0.4.0. Only the comparison with the caller can notice a search that depends on it.

**Test.** `test_reduced_script_is_exact` in tests/python/test_generated_scripts.py.
