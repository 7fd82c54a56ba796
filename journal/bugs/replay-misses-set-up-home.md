# The replay lost the updates of a set-up object with a chosen home

- **Found by.** A model that tested the [client journals](../client-journals.md) with real processes.
- **Symptom.** The first `set_up` created a counter with `this_node`, and a client incremented it 100 times. After `lifeline restart` it was 0.
- **Cause.** The journal kept the `create` of set-up code, but not the `bind` of its name. The replay restored the counter on its home shard, and the repeated set-up code bound the name to another one.
- **Fix.** The shard of the name keeps that `bind`, and moves it to the journal when a client first uses the name, if it has taken effect. A [general rule](replay-omits-home-of-task.md) has replaced this.
- **Cost.** A shard keeps up to 128 binds, [apart from its creations](binds-displace-set-up-creations.md). The format is unchanged.
- **Test.** `ClientJournalTest.RestoresTheHomeThatTheFirstSetUpCodeHasChosen`. `RestoresNoHomeForANameThatWasInUse` covers a `bind` without an effect.
