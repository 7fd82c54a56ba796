# The simulator took the wait for the initial nodes for an idle cluster

**Found by** 500 fresh seeds of each kind. Seed 3100445 failed with `idle cluster`.

**Cause.** The key pool is created once no node has joined for 0.6 s. A sixth node joined at 0.55 s, so the first keyed task ran at 1.18 s. That wait is intended, and the checker did not know it.

**Fix.** The checker's second starts anew with each join that precedes the key pool of a search with keys. The system is unchanged.
