# A superseded founder overwrote `job.json`

**Found by** a model that tested e13a3b1.

**Symptom.** The founder of run 2 was paused before its rename, and resumed after run 3 had saved snapshots. `job.json` then listed none,
and an incomplete copy started from the root tasks.

**Cause.** A write followed a check, with no fence. `add_snapshot` and `lifeline restart` had the same window.

**Fix.** R65: the writer creates a pending file that names its run, looks for a successor, and renames. A successor creates its run and then
removes the pending files of earlier runs. So a rename precedes the successor's reads, or fails. The superseded founder joins the new run.

**Rejected.** Repairing the file afterwards, which leaves a window. A description for each run, which changes what every reader opens.

**Cost.** Two more reads of the directory for each write of `job.json`.

**Test.** `WriteFence.*` under 200 interleavings, `test_superseded_founder_replaces_no_file_and_joins`.
