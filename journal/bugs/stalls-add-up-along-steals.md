# Brief stalls added up along chains of steals

**Found by** a model's run of T3L on 500 machines, which did not finish in twice its limit.

**Symptom.** The machines waited for 29% of the time, although other nodes had tasks. With `--replicas 1` twice as many workers were busy.

**Cause.** Every thief could pass on work before its delivery. The commits of such a chain are serial, so each waited for all earlier stalls, until R40 stopped the nodes from giving work away.

**Fix.** A thief with a recent delivery passes on nothing until its next one. [steal-chains.md](../steal-chains.md) has the options and the figures.

**Cost.** A node that steals often refuses thieves for about two round trips after each steal.

**Test.** `SpeculationRules.R40ThiefWithARecentDeliveryPassesOnWorkOnlyAfterTheNextDelivery`, `Study.BriefStallsDoNotAddUpOnADeepTree`.
