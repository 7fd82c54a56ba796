# A superseded founder replaced the token

**Found by** a model that tested e13a3b1.

**Symptom.** The first founder stalled for 3 s before it renamed its token. It then replaced that of run 2, which no new node or tool could
reach. About 1 in 1,000 starts with random pauses showed this, with the symptom of an untraced failure of
`test_running_job_survives_the_damage_of_all_its_records`.

**Cause.** As in stalled-founder-overwrites-description.md.

**Fix.** The same fence, R65.

**Cost.** The same.

**Test.** `WriteFence.*`, `test_superseded_founder_replaces_no_file_and_joins`.
