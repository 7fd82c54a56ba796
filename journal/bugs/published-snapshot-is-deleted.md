# A member deleted a snapshot that another had just published

**Found by** the succession simulator, seed 46100421.

**Symptom.** `job.json` listed a snapshot without files, and the job needed `lifeline restart`.

**Cause.** The deletion of failed snapshots looked for the manifest, and then deleted. A slow writer could publish in between.

**Fix.** The protocol of R65. The writer creates its pending manifest, and then looks for the marker `discarded`. The deletion creates the marker, removes pending manifests, and then looks for the manifest.
It removes the marker after the node files, which the writer checks last.

The first version only looked the manifest up. Seed 38203884 with `--seed-members` deleted one that the listing showed and whose absence NFS had cached, so the listing now counts too.

Renaming the directory away does not work: an NFS client keeps its handle, and a published snapshot would be missing until it was renamed back. A later snapshot's directory cannot be the marker either, since a stray copy would then block all snapshots.

**Cost.** One empty file and one listing for each deleted snapshot.

**Limit.** If the disk has no room even for the empty marker, the deletion goes on without it, since nothing else frees space. The race then needs that space appears within it.

**Tests.** `WriteFence.DeletionOfFailedSnapshotsKeepsOneThatIsPublishedMeanwhile` and `WriteFence.PublicationAndDeletionOfASnapshotExcludeEachOther`.
