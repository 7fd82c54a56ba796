# Reads of graphs, `rcParams` and `is` between local variables were refused

Found by models that wrote a materials scientist's scripts.

- **Symptom.** An `InputError` for set-up code or a list's `make_root` that read a graph, a structure or a sparse matrix, for the same call after such a read, for a changed font size, and for `a is b` on sites or enum members.
- **Cause.** A cache counted as data, each named setting of a library was compared, and a local variable could be any object.
- **Fix.** [The caches of three libraries are known, and the nodes adopt `rcParams`](../python-repeated-root.md#known-caches). [A local variable has the values of its assignments](../python-every-task.md#the-identity-of-a-changed-object). Other libraries and parameters are still refused.
- **Cost.** Each description computes the filled public caches of those objects again.
- **Test.** `tests/python/test_known_libraries.py`, `test_identity_test_of_two_variables_with_other_objects_is_accepted`
