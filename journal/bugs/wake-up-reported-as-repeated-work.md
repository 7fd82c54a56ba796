# The wake-up of workers was reported as repeated work

- **Found by.** A model that reviewed a weakened test.
- **Symptom.** A closure of 10^7 keys without any fault reported 28.6%, 30.0% and 23.6% of repeated work on a loaded host.
- **Cause.** Repeated work is the granted time that no account explains. The scheduler counts a wait until it grants a chunk, and the worker counted from
  its wake-up. Some 6,000 publications left 0.3 s between the two, beside 0.7 s in tasks.
- **Wrong guess.** That the pauses for key partitions were lost. They only make the time in tasks small.
- **Fix.** The worker adds that latency to its waiting time. Three runs then reported 0.0%.
- **Cost.** None.
- **Test.** `test_pause_for_key_partitions_is_not_reported_as_repeated_work`, which now requires under 10%.
