# A burst of joiners with little CPU time gets work late

- **Found by.** A [run on 1,000 one-core machines](../many-machines.md).
- **Symptom.** 333 joiners had work after up to 3.07 s, instead of 2 s.
- **Attempts.** A lower priority of the workers, and reports through a tree, followed. 200 joiners among 600 machines then took 0.32 s. The larger run was not repeated.
- **Open.** A burst on one CPU still misses the bound, because it saturates that CPU. This is not known to be the cause on many machines. At 58bb214, on a loaded host,
  the slowest of 70 joiners took 8.2 s. Of 100, all were admitted, but 28 had no task after 25 s. Each ran once, and no node was evicted.
  With 60, four runs took 3.3 to 4.1 s, and alternating ones of e13a3b1 2.3 to 6.5 s.
- **Leaves.** A [burst of leavers](burst-of-leavers-misses-notice.md) can miss its notice.
- **Test.** `test_burst_of_joiners_on_one_cpu_gets_work_within_2_s`, an expected failure.
