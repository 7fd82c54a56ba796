# Joiners that had exited before their admission lost an empty shard

Found by a model that tested e13a3b1.

**Symptom.** The only voter paused for 1.8 s, while 20 joiners got their notice and exited. It then admitted them. Their new task shards had only such
replicas, and the job restarted after 30 s.

**Cause.** A request cannot be withdrawn once it waits in a socket or a proposal. After the eviction, nothing showed that the shard had never held a task.

**Fix (R57).** A new shard without an established member or a voter among its replicas is *pending*. Its primary reports that it has the view, and serves only
after the next one. A pending shard that loses all replicas is empty for certain, so it starts again on a voter and retires as usual.
A joiner with a notice also waits for a pending admission for as long as a leaver finishes its tasks, 5 s by default, instead of for 1 s. That covers the replacement of a silent coordinator. Otherwise it uses up a tolerated crash: with pending shards alone, 3 of 8,000
simulated seeds lost a shard to a departed joiner and one crash.

**Rejected.** The longer wait alone: the notice can still end first, and a joiner can crash. A wait for the whole notice: it was built, but the reproduction, which pauses the voter until the joiners have exited, then outlasted the
start timeout of its young run. It helps only after the voters have been unavailable for over 5 s. An established replica in every new shard: in a burst, a few
nodes would commit the steals of hundreds. Deleting the shard: an outbox, a running snapshot or the start of a phase may name it.

**Limit.** A joiner that gives up, or crashes, still counts as one crash for the shards that it shares with established members, until its eviction.

**Cost.** One more view before the first task, for joiners that outnumber the established members seven to one, and for all joiners with `--replicas 1`. A joiner whose contacts are silent takes 5 s to exit.

**Tests.** `LastCopy.R57JoinersThatExitBeforeTheirAdmissionLoseNoShard` and `LastCopy.JoinersWithANoticeWaitForTheirAdmissionAndLeaveInOrder`.
