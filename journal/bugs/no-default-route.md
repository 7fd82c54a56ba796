# A founder advertised the address of `docker0`

**Found by** a model that tested 86cb869, as the analog of a public bug report.

**Symptom.** On hosts without a default route, every joiner exited 1 with "connection refused".

**Cause.** A founder has no peer whose route could select the interface. If neither the host's name nor a default route did, it took the
first one.

**Fix.** It now takes the bridge of a container or virtual machine manager last. It recognizes those by the prefixes of their names.

**Rejected.** Preferring an interface with a hardware device: bonds and VLANs have none. Advertising all addresses: an address identifies a
process in the whole protocol.

**Cost.** None. Among several real networks it still takes the first.

**Test.** `test_node_joins_with_docker0_and_no_default_route`.
