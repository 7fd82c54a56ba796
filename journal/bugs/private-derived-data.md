# Nodes with different private data were admitted

- **Found by.** A model that read e13a3b1.
- **Symptom.** `make_search` read a file, or an environment variable, into a private field. A node with another value was admitted, and the result was wrong.
- **Cause.** C++20 cannot list private fields, so the search's fingerprint omits them.
- **Fix.** The executable wraps `getenv`, and `fopen`, which `std::ifstream` uses too. If the search has a value that cannot be listed, its fingerprint covers
  the variables and the files that `make_search` has read. [Each name of a file](missing-input-file-is-not-compared.md) is compared by itself.
  Absolute paths, and the variables of workload managers, OpenMP, CUDA and locales, differ on healthy nodes, and are
  omitted. Such a search never has the fingerprint 0, which takes no part in the agreement: a founder without the variable would have admitted every joiner.
- **Failed attempts.** Two more have their own files: [a removed file](removed-input-file-is-not-compared.md) and [a cache](cache-file-refuses-equal-nodes.md).
  Hashing each file when it was opened also read it for a search that had `get_derived_data`, so a large database had no remedy.
- **Open.** Other sources: `open`, a directory listing, a thread that `make_search` has not started, a static initializer, a clock.
  Reasoned, not built: hashing the object's memory, or all that it points to, includes addresses,
  padding and unused capacity, and would refuse equal nodes. Wrapping `open` would read all of a table that is only mapped. `get_derived_data` covers all of these.
- **Cost.** Each such file is read once more, and such a job takes one more view. A program whose nodes read different files or variables without effect needs
  `get_derived_data`.
- **Test.** `test_node_with_other_private_derived_data_changes_no_result`, `test_node_with_other_environment_in_private_fields_changes_no_result`,
  `test_nodes_with_an_equal_file_and_other_machine_variables_are_admitted`, and the expected failure
  `test_node_with_another_directory_listing_in_private_fields_changes_no_result`

**Later.** [Declared derived data](../declared-derived-data.md) replaced these wrappers and their tests.
