# `--lifeline-graph` was always refused

**Found by.** A model that tested e13a3b1.

**Symptom.** Every program exited 2 for the documented option.

**Cause.** `--lifeline-` is also the prefix that tells a runtime option from a problem option of the same name, and it was
stripped.

**Fix.** A word that already names an option keeps its prefix.

**Cost.** None.

**Test.** `test_lifeline_graph_can_be_selected`. `test_options.py` runs every option that a subcommand's help lists.
