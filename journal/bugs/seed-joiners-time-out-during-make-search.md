# `--seed` joiners timed out during the founder's `make_search`

- **Found by.** A model that tested [R168](object-code-before-make-search.md), which caused it.
- **Symptom.** With `--hosts` and a `make_search` of 65 s, every machine but the first exited 1 with "the TLS handshake timed out".
- **Cause.** The founder listened, but ran no event loop. A joiner without the directory could not tell it from a dead seed.
- **Fix.** The founder serves its connections. A process in `make_search` answers a joiner with a `ConstructionNotice`, which restarts the join timeout. The seeds of `--hosts` form
  a tree, so a waiting joiner passes the notice on. It includes the notice's age, so joiners that seed each other still time out.
- **Cost.** Each level of the tree starts its `make_search` after its parent's. Clients, tools and a launcher without a node get no notice.
- **Test.** `test_make_search_of_the_founder_extends_the_join_timeout_of_a_chain_of_seeds`, `test_joiners_that_seed_each_other_time_out_after_the_crash_of_a_constructing_founder`.
