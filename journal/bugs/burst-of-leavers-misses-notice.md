# A burst of leavers on saturated CPUs misses its notice (open)

- **Found by.** A model that tested e13a3b1.
- **Symptom.** Most of 200 leavers on five saturated CPUs missed their notice, which counts as a crash.
- **Cause.** Presumably the handovers need more CPU time than the leavers get within the notice. It was not profiled.
- **Attempts.** No fix was tried.
- **Test.** `test_burst_of_leavers_on_a_loaded_cpu_exits_within_the_notice`, an expected failure that is not strict. It gives 40 leavers
  about an eighth of one CPU, which needs the kernel's autogroups.
