# An update whose log write had failed was acknowledged

**Found by** a model that read the source of BeeGFS, and confirmed it with a model of its cache.

**Symptom.** Above the quota a client got `ok`, and the record was lost.

**Cause.** BeeGFS ignores `O_DSYNC`, and reports an error at the next write. That was the write of the size, whose retry found no open file and
succeeded.

**Fix.** The log and its index call `fdatasync`. After any failure on the file, the group goes to a new one.

**Cost.** See [client-log-files.md](../client-log-files.md).

**Test.** `ClientLogFileTest.DurableRecordSurvivesAnyFailedCallOnACacheThatIgnoresTheSyncFlag`.
