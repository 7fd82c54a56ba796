# An edit of a module failed a job whose workers are not forked

**Found by** a model that tested 0.4.0.

**Symptom.** With `process_state`, a comment in a module failed the job with "cannot load the search" as soon as a node needed another worker process.

**Cause.** Such a worker imports the modules itself, and its error counted as a task's exception.

**Fix.** The template process reads the user's `.py` files at its start, and a worker loads that source if the file has changed. An `InputError` from the loading in a worker ends only its node, like that of a restarted template.
The exit alone would not do: `report` needs a further process, so every node would exit in turn.

**Cost.** A template reads those files once more.

**Test.** `test_module_may_change_during_a_job_whose_workers_are_not_forked` and `test_node_that_cannot_reload_the_search_does_not_fail_the_job`.
