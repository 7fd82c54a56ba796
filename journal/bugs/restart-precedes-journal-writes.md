# A restart preceded the writes of the journals

- **Found by.** A model that read the code. Another showed it with paused nodes.
- **Symptom.** 165 of 200 acknowledged increments were lost silently, although all nodes wrote their journals.
- **Cause.** The founder read the records that existed by then, and ignored whether they were complete.
- **Fix.** R139. A new node that starts while the members are paused still precedes their journals, and warns. It cannot tell paused members from lost hosts, which `lifeline restart` must be able to replace. A later replay would overwrite what the new run has acknowledged.
- **Cost.** A restart takes up to 5 s longer.
- **Test.** `test_restart_waits_for_records_that_are_written_after_the_end_of_the_run`, `test_superseded_member_waits_for_the_journals_of_the_others`.
  `test_node_that_starts_beside_paused_members_restores_their_journals` is an expected failure.
