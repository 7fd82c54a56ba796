# A joiner combined results before its `make_search`

- **Found by.** A model that wrote programs from the manual.
- **Symptom.** `make_search` stored the length of a list in a static variable for `combine`. After two joins and two leaves, 38 of 100 entries were missing.
- **Cause.** A worker constructs the search, and the node's replicas did not wait for that.
- **Fix.** Until the search exists, an accumulator only collects the encodings, and its own encoding is their list. The first node with a search combines them.
- **Not chosen.** Waiting at every merge would make copies, snapshots and the end of a round wait for a slow `make_search`, in every program.
- **Cost.** A snapshot can hold a result of the new kind. The list [takes memory](slow-make-search-blocks-final-snapshot.md).
- **Objects.** Their operations cannot be deferred, and have [another fix](object-code-before-make-search.md).
- **Test.** `Program.PassesResultsOnWithoutCombiningThemBeforeMakeSearch`.
