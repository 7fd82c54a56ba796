# A stalled neighbor without a reply made a healthy node a straggler

- **Found by.** The simulator, with seed 3039.
- **Symptom.** A node whose neighbors all lacked CPU time blamed its own link, and left the job for a while.
- **Cause.** The neighbors' stalls excused a late echo only if each had reported them. One had not replied yet, and counted as healthy.
- **Fix.** Only the neighbors whose link tests enter the comparison count.
- **Cost.** Beside two stalled neighbors, a slow link with an echo time below the lease is recognized only after a healthy third has reported its test.
- **Test.** `Blocks/RandomSeeds.PassAllChecks/7`.
