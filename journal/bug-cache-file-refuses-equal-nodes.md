# A cache of `make_search` got equal nodes refused

- **Found by.** A model that tested the [comparison of files](bug-k10-private-derived-data.md).
- **Symptom.** The founder read an input and wrote a cache. Every joiner read both and was refused, and so was the node that resumed the job.
- **Cause.** One sum covered all files, and only a node that had read none was exempt.
- **Fix.** Contents are compared only between nodes that have read the same names. A name omits its directory and its digits, and is empty for a removed file.
- **Not chosen.** Admitting a node whose files are a subset or a superset still refuses one that reads the cache in place of the input. A comparison for each file does not
  fit the 64 bits of the view and of snapshots.
- **Cost.** A node that reads other names than the job's first node is not compared in any file. One difference in 65,536 is missed, and one set of other names in 65,536 is refused.
- **Test.** `test_node_that_loads_a_cache_of_the_input_is_admitted`
