# Nodes with different private data were admitted (partly open)

- **Found by.** A model that read e13a3b1.
- **Symptom.** `make_search` read a file into a private field. A node with another copy was admitted, and the result was wrong.
- **Cause.** C++20 cannot list private fields, so the search's fingerprint omits them.
- **Fix.** The executable wraps `fopen`, which `std::ifstream` uses too. If the search has a value that cannot be listed, 28 bits of its fingerprint cover
  the files that `make_search` opens for reading. A node that reads none is not compared, so one node may compute a table that the others load.
- **Open.** Private data from any other source: the environment, `open`, another thread or a static initializer. Reasoned, not built: hashing the object's
  memory, or all that it points to, includes addresses, padding and unused capacity, and would refuse equal nodes. Comparing the environment would refuse
  nodes for `TMPDIR`. `get_derived_data` covers all of these.
- **Cost.** Each such file is read once more. A program whose nodes read different files without effect needs `get_derived_data`.
- **Test.** `test_node_with_other_private_derived_data_changes_no_result`, `test_nodes_that_read_an_equal_file_or_none_are_admitted`, and the expected
  failure `test_node_with_other_environment_in_private_fields_changes_no_result`
