# Suspected losses of clients' updates

Reading the code and a test with random kills gave these leads.

| Lead | Finding | Decision |
|---|---|---|
| A log has a damaged size field and a cut tail | Real. The field counted as 0, so the cut passed for a torn write, and 26 to 44 of 200 registers lost updates silently. | A named log with such a field is refused. The field lies in one sector, so no power loss damages it. |
| Operations of unknown outcome under random kills | 1 of 15 seeds had six. All were `unreachable` at the client's timeout of 10 s, after a kill of some nodes, with a recovery timeout of 6 s. None was lost or repeated. | The client's timeout must exceed the recovery timeout and the restart. Both defaulted to 30 s. A client cannot tell a stalled run from its own broken link to a home, so its default is now 60 s. |
| A false `replay_mismatch` on `add` | By reading, only if `combine` throws for one order of the operands: a task's unsaved -100 precedes a client's +100 on a sum near its limit. | Kept. It is a named error, and the alternative makes each `add` wait for a snapshot. |
| A waiting batch delays the client's later ones | Real, on one shard and for at most the snapshots that the first needs. A session's batches are ordered. | Kept, and documented. |
| A full disk makes a new client fail | Real. The reply that opens its session was held for 150 leases, so it could not renew the session. | Sessions do not expire while a reply has been held for an expiry interval. |
