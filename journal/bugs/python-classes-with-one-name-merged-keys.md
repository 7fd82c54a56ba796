# Keys of two classes with one name were merged

**Found by** a model that fixed python-renamed-class-failed-result.md, and confirmed by the generator's key `factory_dataclasses`.

**Symptom.** A factory in a module makes two dataclasses. Their instances with equal fields were one key, so `get_key` dropped states: 19,077,850 for 37,898,012, without an error. 0.4.0 has it too.

**Cause.** Nodes compare a class by its module and `__qualname__`. Only the classes that come with the search get a suffix if these are ambiguous.

**Fix.** A `TypeError` names the class and the remedy, a `__qualname__` of its own. Naming such a class by its variable was rejected: which variable a process finds first depends on the modules that it has imported so far, and two names for one class would split its keys. Classes that a worker creates later are not checked against each other. It costs one cached lookup for each instance of a class in a key.

**Test.** `test_keys_of_two_classes_with_one_name_are_not_merged` in tests/python/test_generated_scripts.py.
