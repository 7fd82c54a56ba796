# Evicted nodes with a notice exited with the last copies

Found by a model that tested e13a3b1.

**Symptom.** The three replicas of a shard were paused for 4 s, and resumed with their notice. They exited 0 after 20 ms, and 384 of 392 acknowledged
increments were lost.

**Cause.** A process with a notice took any removal from the view for the end of its leave. It could not tell an eviction from that: the rejection
that informs it carried no view.

**Fix (R56).** The rejection lists the frozen holders. A process that is among them joins again at once, revives the shard, and then leaves in order. It waits for its admission until
the end of its notice, and exits 1 if there is none.

**Cost.** Such a leave takes a join and a copy longer.

**Tests.** `LastCopy.R56FrozenHoldersWithANoticeHandOver`, `LastCopy.R56FrozenHolderThatIsNotAdmittedReportsNoSuccess`, and
`test_evicted_replicas_resume_with_their_notice`.
