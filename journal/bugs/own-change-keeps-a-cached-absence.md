# An NFS 3 client's own change kept the cached absence of a run (open)

**Found by** a model that ran fresh seeds of the succession simulator: seed 41004267 of commit c87a65d0. It was not seen on a real server.

**Symptom.** A founder was refused with "run-9/log-index is missing or damaged", although the file existed. Nothing was deleted.

**Cause.** The simulated server stores ctimes in seconds. Machine 2 cached the absence of `run-9` at 48.15 s, and machine 4 created it at 48.23 s. Both then [touched the job directory until its ctime advanced](../nfs.md#names-on-nfs-3), each for a change of its own.
Machine 2's touch was the first of the next second. A client's own change leaves its cached names valid, and machine 4 took the new ctime for the end of its task. Machine 2 then listed the run, but could open nothing in it.
It still could not at 62 s. Each of its write tests touched the directory again, which renews the cache in the same way.

**Why it is open.** The rule assumes that every other client sees a ctime that is not from its own change. A further touch in a later tick can lose the same race, so it only makes the case rarer, and costs a tick for each change. That was not built.
A tick of 4 ms allows the same race in a far shorter window. Other checks of a single name can miss it in the same way; only this refusal was seen.

**Test.** None.
