# The comparison with the caller missed lost identities, views and keys

Found by a model that tested dc1d2e01.

- **Symptom.** 21,845 self-avoiding walks for 3,389 with sites from a `functools.cache`; 0 for 5,120 with an array and its view in a task; varying counts of `numpy.nan` and of frozen dataclasses with `eq=False`; a wrong count of keys under NumPy's print options.
- **Cause.** The first N tasks of two different trees have the same sum if each adds 1. The plain recursion ran only if two other ways of passing differed, and began with a copy of the root. No way of passing pickled the tasks. Keys were discarded.
- **Fix.** A summary counts the tasks that were left out, and the distinct keys. Tasks with arrays of one base are compared with the plain recursion from the original root. The compared tasks are pickled, as by a steal, unless they have only integers. Frozen instances of a `cached_property` equal their copies, like mutable ones.
- **Cost.** These searches are refused, not solved. A link that only late tasks need is still missed. Searches whose tasks have strings or floats take two more forks at their start.
- **Test.** tests/python/test_lost_links.py, in which `test_link_that_only_a_late_task_needs_is_refused` is an expected failure.
