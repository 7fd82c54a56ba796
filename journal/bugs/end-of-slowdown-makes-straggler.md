# The end of a slowdown of all links makes a straggler

**Found by.** The simulator: `SlowNode.NodeWithAThirdOfTheSpeedStays` failed in 6 of 60 seeds at e21c171. Seed 37 was traced.

**Symptom.** A healthy node declared itself slow 0.16 s after all links had recovered, and left for a minute.

**Cause.** It compared its last slow link test with the first fast tests of its neighbors, whose results arrived within the same sample.

**Fix.** R126: a sample is compared with the results that had arrived before it began.

**Rejected on paper.** Requiring the comparison to hold in two consecutive samples. The echo time starts at zero with each test, so a link near the threshold could pass every other sample.

**Cost.** A link verdict comes one sample later, 333 ms with the default lease, if the neighbors' results are its last missing condition.

**Test.** `SlowNode.R126EndOfASlowdownOfAllLinksMakesNoStraggler`. `LinkTestThatEndsWithAnOutageMakesNoStraggler` now delivers the results one sample earlier, since R126 alone would pass it otherwise.
