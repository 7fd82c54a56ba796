# A cache of `make_search` got equal nodes refused

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** The founder read an input and wrote a cache. Every joiner read both and was refused, and so was the node that resumed the job.
- **Cause.** One sum covered all files, and only a node that had read none was exempt.
- **Fix.** [Each name is compared by itself](missing-input-file-is-not-compared.md), and a file that `make_search` creates is no input.
- **Failed attempt.** Comparing 16 bits of the contents only between nodes with the same names. A node with one other name was then not compared in any file.
- **Not chosen.** Admitting a node whose files are a subset or a superset still refuses one that reads the cache in place of the input.
- **Cost.** A node that creates a missing file with default values is not compared in that file.
- **Test.** `test_node_that_loads_a_cache_of_the_input_is_admitted`
