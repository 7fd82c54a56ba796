# A backup's partial solution file took back a client's write

**Found by** a model that tested 4558818.

**Symptom.** The backup of a running job was extracted over its later state. The node passed over the newer snapshots, and read 1 after an
acknowledged write of 2.

**Cause.** The older partial file made those snapshots unusable. The backup had also replaced the log index, so no log seemed to be missing.

**Fix.** To pass over a snapshot that job.json does not list, and that may have object shards, is a possible loss, which needs `lifeline
restart`.

**Cost.** A job with objects but no client needs that command too.

**Test.** `test_backup_with_an_older_partial_file_takes_back_no_reply_without_consent`.
