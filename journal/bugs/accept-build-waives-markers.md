# The upgrade step waived losses that came later

**Found by** a model that tested e13a3b1.

**Symptom.** `lifeline restart --accept-build` ran on a suspended job. Its final snapshot then proved damaged, and the job took back a
client's write with no request for consent.

**Cause.** Every `restart` wrote a waiver of all markers, whichever snapshot the next run would start from.

**Fix.** The waiver names a restart point, and covers no earlier one. That is the latest snapshot, unless a founder has just refused to
start from an earlier one.

**Cost.** A job whose latest snapshot is damaged may need `lifeline restart` twice. The empty waivers of earlier releases cover no marker,
and the upgrade step writes a new one.

**Test.** `test_upgrade_step_accepts_no_loss_that_was_not_reported`, `RestartPointTest.WaiverCoversNoSnapshotBeforeTheOneThatItNames`.
