# Each poll visited all object shards, and each page copied its directory

**Found by** a model that reviewed 4558818.

**Symptom.** In a **simulated** table search of 100 nodes, polls of request streams that had nothing to do took 22% of the CPU time. Caching a table took time quadratic in its size.

**Cause.** While any call was pending, `CallRouter::poll` visited every route, and `HedgedReader` did so every 5 ms. `PageCache` replaced and summed a whole directory for each page.

**Fix.** The router keeps the next poll time of each stream with calls, and polls one only then, or after a call, a reply or a view. That share fell to 1%. A page replaces only its own slots.

**Cost.** A lookup in a page follows one more pointer.

**Test.** `PageCache.NewPageReplacesNoDirectory`. The router's gain has only the profile.
