# A burst of joiners saturates its only contact

**Found by** the runs `table-from-one-node` and `closure-from-one-node` on [300 machines](../overload-limits.md).

**Symptom.** 299 joiners took a median of 4.4 to 5.5 s to become members, and up to 15.6 s. 200 joiners with 100 contacts took 0.3 s.

**Wrong guess.** The key pool had been blamed, since it begins on the founder. But the founder's machine sent 3,000 to 6,000 packets/s for five seconds without any idle time, while it sent under 1 MB/s, and did so even in a run that had no worker yet.

**Cause.** A joiner cost that machine, which had two members, up to ten TCP connections, and its retries had fixed intervals.

- It dialed both contacts, and asked each that answered for a probe, which takes two more handshakes.
- Any connection older than 250 ms got a sentinel, and a joiner's only connections are those to its contacts.
- It repeated its summary request every 0.2 to 0.5 s, and its join request every 0.25 s. For 299 joiners that is about 1,800 requests/s.

**Fix.** A joiner's timeout is four times the reply time of its contact, between 0.2 and 2 s. Within it, the joiner asks no further contact and starts no second probe.
The join request follows that timeout up to 1 s. A process dials sentinels only as a member.

**Measured** with `closure-benchmark --sleep-period 1`. Two members were in one network namespace, behind a token bucket with a fixed cost for each packet, and the joiners in another. The runs alternated, at a load of 65 to 160 on 32 cores.
The join request's limit was still 2 s. The three changes were not measured separately.

| | Before | After |
|---|---|---|
| 80 joiners, 800 packets/s: connections of the contacts | 968, 808, 958 | 412, 424, 417 |
| Last join, s | 7.2, 7.1, 8.3 | 5.1, 6.9, 4.2 |
| Last first task, s | 11.1, 10.1, over 13 | 6.2, 7.0, 6.4 |
| 299 joiners, 3,000 packets/s: connections of the contacts | 2,931, 2,593, 2,848 | 1,337, 1,320, 1,334 |
| Median join, s | 6.7, 5.4, 6.3 | 5.2, 4.7, 4.4 |
| Last join, s | 7.6, 8.1, 7.7 | **over 13**, 7.3, **9.8** |

The last row got worse. 300 members overload this host by themselves, and a joiner that the contact had forgotten waited 2 s for its next request. That is why the limit is 1 s.
In the small runs, one or both contacts also left as stragglers, before and after, since their link really was slower than the others.

On 500 machines, the last join took 12.8, 12.2 and 7.0 s afterwards, against 19.0 and 15.1 s on machines that were faster. No joiner reached its join timeout, against 65 in one run before. The medians were 6.7, 6.3 and 3.9 s, against 18.3 and 4.5 s.
So the burst still saturates the contact's machine, with four handshakes for each joiner.

**Cost.** If a slow contact falls silent, a joiner asks another after up to 2 s instead of 0.5 s. After a slow join, a node's own sentinels open up to 0.5 s later.

**Tests.** `ContactProberTest`, and `Failure.DeferredSentinelIsDialedOnlyAfterItsStart`.
