# Probes for commits filled the link of a slow node

**Found by** a model that tested the removal of pacing, on 72 limited links of which five had 40% of the capacity.

**Symptom.** The closure had no result after 120 s. Each slow node sent about 140 acknowledgements a second, but under 0.5 MB/s of data.

**Cause.** Every member probed its key streams twice a second while the slow node's commits took seconds. The probes and their answers delayed those commits further.

**Fix.** A stream probes a slow peer every 2 s, and the probes of a late link are at least two of its round trips apart. The closure then took 68 s, against 86 s with pacing.

**Cost.** A lost receipt of a slow peer is repaired after 2 s instead of 0.5 s.

**Test.** `BulkTraffic.StreamThatWaitsForTheCommitsOfASlowPeerProbesRarely`.
