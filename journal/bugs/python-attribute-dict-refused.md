# A dict whose items are its attributes was refused

**Found by** the generator of Python scripts (a model wrote it), with the fragment `attribute_dict`.

**Symptom.** A search with the common `self.__dict__ = self` in a subclass of `dict` got an `InputError`. 0.4.0 ran it, with items and attributes as two dicts.

**Cause.** The reduction restored the attributes into a new namespace, and the verification of the transfer rightly saw the difference.

**Fix.** The reduction restores the alias. It costs one `isinstance` for an instance of a user's class that is not plain.

**Test.** `test_reduced_script_is_exact` in tests/python/test_generated_scripts.py.
