# A directory without hard links failed the job at its end

**Found by** a model that tested e13a3b1.

**Symptom.** `link` returned EPERM in the directory of `--solutions`. The whole search ran, and then had no result.

**Cause.** The publication was the first use of a link.

**Fix.** The creation of the partial file makes one, so the job fails at its start and names the cause.

**Cost.** One `link` and one `unlink` for each start without saved lines.

**Test.** `SolutionFile.DirectoryWithoutHardLinksFailsTheOpening`.
