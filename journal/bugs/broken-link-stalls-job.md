# A permanently broken link stalled the job without end

**Found by.** The model that wrote the failure detector, which documented it.

**Symptom.** In simulation, a link that stayed broken caused 19 evictions in 180 s, each after a stall of about 3 s.

**Cause.** The evicted endpoint returned after at most 8 s.

**Fix.** A node that is evicted four times in a row, without an outage and with the same peer silent, is a straggler (R96). It returns after 1, 4 and then every 16 minutes, and `status` names the peer.

**Cost.** After a repair, the node can stay away for up to 16 minutes. Each return with the link still broken costs one stall.

**Test.** `MembershipRules.R96EndpointOfAPermanentlyBrokenLinkReturnsRarely`. `KnownDelays.ReturnBehindABrokenLinkStallsNoOperation` is the expected failure of the remaining stalls.
