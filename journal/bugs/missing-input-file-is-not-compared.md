# A node without a file of `make_search` was admitted

- **Found by.** A model that tested the [comparison of files](private-derived-data.md).
- **Symptom.** `make_search` kept the default of a private field on a node that lacked its file, and the result was wrong. So it was for another file with the mode `a+`.
  A node whose thread prefetched other files, or that wrote a log into an empty file, was refused.
- **Cause.** All files shared 16 bits for their names and 16 for their contents. Any other name ended the comparison, and failed lookups were not recorded.
- **Fix.** A file that two nodes both look up must be equal, or missing on both. The view and the manifest have an entry with 64-bit hashes for each name. The executable
  also wraps `stat` and `access`, since most programs test for a file before they open it. A missing or empty file that `make_search` then writes has supplied no data, and has
  no entry, even if it was also missing in another directory. Nor has one with the mode `w+`, which holds only what `make_search` has written.
- **Failed attempt.** Comparing only the final contents of a rewritten file admits a rebuilt cache, but also two different inputs that are overwritten with one text. An entry
  therefore has both hashes, and the final one counts only against a node that has read exactly that.
- **Why some equal nodes stay refused.** `if (file >> x) weight -= x;` and `if (file >> x) weight -= 0;` make the same calls. Without the file on one node, the first must be
  refused, so the second is too. Only the private fields differ, and their memory [cannot be compared](private-derived-data.md).
- **Cost.** A search with private fields and an optional file that `make_search` does not create needs that file on all nodes or none, or `get_derived_data`. Each name takes
  about 30 bytes and its length in every view, for up to 128 names. The manifest of such a job has a fifth record.
- **Test.** `test_node_without_the_file_of_its_private_fields_changes_no_result` and its neighbors. `test_node_whose_thread_reads_a_further_file_without_effect_is_admitted` is an
  expected failure.
