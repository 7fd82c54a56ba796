# A rebuilt and reloaded cache got equal nodes refused

- **Found by.** A model that tested [the comparison of files](missing-input-file-is-not-compared.md).
- **Symptom.** The founder found an outdated cache, rebuilt it and loaded it. Every later node was refused, also one that resumed the job.
- **Cause.** The final contents of a file counted as an output only if `make_search` had not read them.
- **Fix.** They count whenever it has read another version of the file, also if a child process wrote them.
- **Cost.** An input that is replaced between two reads of one `make_search` counts as a cache.
- **Test.** `test_node_that_loads_a_cache_which_the_founder_has_reloaded_is_admitted`
