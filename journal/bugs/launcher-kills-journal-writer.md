# `run` killed a node that was writing its client journals

- **Found by.** A model that fixed [the deletion of journals](temporary-directory-with-journals-is-deleted.md).
- **Symptom.** After a cancellation on slow storage, `lifeline restart` warned of missing journals, and acknowledged updates were lost.
- **Cause.** A node has 5 s for its journals, but the launcher killed all nodes 2 s after the first exit.
- **Fix.** Unless the job has finished, the launcher adds those 5 s.
- **Cost.** With a node that does not exit, `run` reports a failure or a cancellation 5 s later.
- **Test.** `test_launcher_waits_for_the_journals_of_a_cancelled_job`.
