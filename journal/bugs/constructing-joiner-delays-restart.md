# A joiner in `make_search` delayed a restart

- **Found by.** A model that tested [R168](object-code-before-make-search.md), which caused it.
- **Symptom.** Two of three members crashed while joiners ran a `make_search` of 50 s. The job ran again after 49 s, instead of 5 s.
- **Cause.** A joiner claimed the next run, and its heartbeat kept the survivor waiting.
- **Fix.** While its `make_search` runs, a process claims no successor of a run that is dead or restarting. It discards its verdict and observes the run again, since a silent run may recover.
- **Cost.** Without a survivor, the restart can follow `make_search` by the time of one more verdict. Each discarded verdict of a failed start doubles that timeout.
  A process that starts after the crashes can still claim the run before its `make_search`: `test_node_that_starts_after_the_crashes_delays_no_restart` is an expected failure.
- **Test.** `test_joiners_in_make_search_leave_the_restart_to_a_survivor`, `test_joiner_restarts_the_job_whose_members_crash_during_its_make_search`.
