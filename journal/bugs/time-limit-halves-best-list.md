# A time limit printed half of the best solutions

Found by a model that tested 4558818.

- **Symptom.** `--time-limit-s 4 --best 100` printed 50 solutions, without a word. By reading, the halves of several nodes were also merged with holes.
- **Cause.** Each progress report halved its list until it had 256 KiB, also the last one of a run.
- **Fix.** The limit is 4 MiB, as for a single witness, and 64 MiB while a run stops. An abridged result keeps the best value that it has dropped. The printed list ends there, and has `is_truncated`.
- **Cost.** Reports keep their rate of 250 kB/s, so `status` of a list of 1 MB is up to 4 s old instead of 1 s. A suspension with such a list waits up to 5 s for the last report instead of 0.25 s.
- **Tests.** `test_suspended_job_lists_all_of_its_best_solutions`, `ResultLists.AbridgedListIsAPrefixAndSaysSo`.
