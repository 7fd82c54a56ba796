# A superseded run answers clients while its directory hangs

## How it showed

A model that tested e13a3b1 found it. A rack with all nodes and a client lost its uplink, and so the job directory. After `lifeline restart`
elsewhere, the old run acknowledged 217 increments over 23 s, until its next snapshot began. All were lost.

## Cause

A synced restart marker permits replies for any time, and a run learns of a successor only from the directory. It has all its voters, so
the [majority check](minority-answers.md) passes.

## Fix

R116, a lease on the directory. Each confirmation of R80 states the age of its sender's latest read that found no later run, and a reply
needs such a read from at most 4 s before its commit. Any one voter suffices, so one hanging mount stops no client. The member that writes
the markers is asked too, since all voters may lack the directory. An empty listing renews nothing: a mount point without its file system
has one.

If a replaced run may be alive with a marker, `lifeline restart` waits 4.5 s between its claim and its waiver. It refreshes the claimed
run's contact file meanwhile. Otherwise a waiting node would give that run up after 3 s, find no waiver, and exit 75.

## Rejected

A read of the directory after each commit needs no clock, but adds a round trip to the file server to every reply. The lease assumes that
the monotonic clocks differ in rate by less than an eighth, which does not hold across a suspend of a machine.

## Cost

Clients wait after 4 s without a readable directory. Once a run has a client, its voters read the directory every second instead of every
five. A run without any member that shares the directory cannot be fenced: see [that case](second-run-beside-seed-members.md).

## Test

`test_run_without_its_directory_answers_no_client_after_a_restart`, `test_client_waits_until_the_directory_is_readable_again`,
`test_restart_outlasts_the_directory_lease_and_keeps_a_waiting_node`, `ClientRules.R116*`.
