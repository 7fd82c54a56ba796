# One `timeout -s INT` counted as two interrupts

**Found by.** A model that tested e13a3b1.

**Symptom.** A node under `timeout -s INT` stopped without its final snapshot, in 5 of 5 runs on a busy CPU.

**Cause.** `timeout` signals its child, and then its process group. The second signal meant "exit at once".

**Fix.** A SIGINT within 0.25 s of the first interrupt is a duplicate. The test of a second Ctrl-C now waits that long.

**Cost.** A very fast double Ctrl-C needs a third.

**Test.** `test_interrupt_that_arrives_twice_saves_a_snapshot`
