# Link tests amplified a CPU overload

- **Found by.** A model that ran 200 joiners and 200 leavers among 400 nodes on 10 CPUs.
- **Symptom.** Loopback traffic rose from 2 MB/s to about 1 GB/s. All 200 leavers missed their notice in 5 of 5 runs, and the job restarted. Its result was exact.
- **Cause.** An echo that was late for lack of CPU time started a link test of 512 KiB to each of three peers. Those were slow too, and started more. R51 covered only CPU tests.
- **Fix.** R171. In two runs, the traffic peaked at 123 MB/s, all leavers exited 0, and the job did not restart. The slowest leaver took 4.9 and 10.3 s, with the CPUs still saturated.
- **Not chosen.** A testing model's patch ended running tests, and suppressed both kinds of test for 18 samples. One short wait would then hide a slow link for 6 s.
- **Cost.** A node whose network thread keeps waiting for a CPU finds its own slow link [45 samples later](cpu-wait-hides-slow-link.md).
- **Test.** `SlowNode.R171NodesThatWaitForACpuStartNoLinkTest`
