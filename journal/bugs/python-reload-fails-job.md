# A node that could not load the search again failed the job

Found by a model that tested release 0.4.0.

- **Symptom.** After an edit of a module and the end of one node's template process, the job failed with "cannot load the search".
- **Cause.** The `InputError` of the new template counted as a task's exception.
- **Fix.** That node exits, and the others repeat its work. Workers that are not forked remain open. Letting their nodes exit too was tried: `report` and the status need further processes, so all three nodes exited in turn, which is no better than the error.
- **Cost.** None.
- **Test.** `test_node_that_cannot_reload_the_search_does_not_fail_the_job`, and the expected failure `test_module_may_change_during_a_job_whose_workers_are_not_forked`
