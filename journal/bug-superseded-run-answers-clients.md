# A superseded run answers clients while its directory hangs

This bug is open.

## How it showed

A model that tested e13a3b1 found it. A rack with all nodes and a client lost its uplink, and so the job directory. After `lifeline restart`
elsewhere, the old run acknowledged 217 increments over 23 s, until its next snapshot began. All were lost.

## Cause

A synced restart marker permits replies for any time, and a run learns of a successor only from the directory. It has all its voters, so
the [majority check](bug-minority-answers.md) passes.

## A fix that is not verified on real processes

A lease on the directory passes a simulator scenario. Each voter's confirmation (R80) states the age of its latest read that found no later
run, and a reply needs one from at most 5 s before its commit. The writer of the contact file reads the directory every second anyway. If the
latest run may still hold a marker, `lifeline restart` waits 6 s between its claim and its waiver. Clients would then wait after 5 s without
a readable directory.

## Test

`test_run_without_its_directory_answers_no_client_after_a_restart`, an expected failure.
