# A cache that the founder had filled made it refuse equal nodes

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** The founder found an empty cache file and filled it. Each joiner read it, and was refused. The released version admitted them.
- **Cause.** [Empty files count](empty-input-file-disables-comparison.md), and a file is hashed when it is opened.
- **Fix.** A file that `make_search` has only seen empty, and has opened for writing, counts with its last contents. A founder that replaces a stale cache, or reads its cache back, still differs, since that looks like two inputs in one temporary file. `get_derived_data` admits those nodes.
- **Cost.** None.
- **Test.** `test_node_that_loads_a_cache_which_the_founder_has_filled_is_admitted`
