# Usage reports move one shard over 16 times

**Found by.** The simulator, in seeds 91013008, 91024920, 91029500 and, with `--overlaps`, 92006160 at e21c171.

**Symptom.** One shard got 17 new learners or primaries within 0.05 to 3 s, while the members stayed the same.

**Cause.** By reading: each plan assigns the owners again, heaviest shard first, and also redirects a copy in progress. So a report of any other shard's size or request rate can displace a light one.

**Open.** Keeping the owner during a copy would not cure seed 91024920, whose moves were mostly complete and a quarter of a second or more apart. A limit on moves would also
delay the relief of a member that is short of memory.

Most moves are those of backups, not of owners. An overloaded member sheds the first shard that it holds, also a tiny one that does not relieve it. The most moves of one shard in the test:

| Attempt | Moves | Why it is not used |
|---|---|---|
| None | 22 to 34 in six seeds | |
| An owner sheds a shard only if that lowers the higher load | 28 | Zipf sizes were 1.8 times uneven. |
| The least recently changed shard is shed first | 26 | |
| No shard below an eighth of the mean weight is shed | 16 to 24 in six seeds | |
| The last two together | 12 to 15 in four seeds | In one seed of `MovesEndWithUnevenRacksSizesAndMemory` the moves did not end. That is not traced. |

**Test.** `PoolPlacement.FirstUsageReportsMoveAShardAtMost16Times`, an expected failure.
