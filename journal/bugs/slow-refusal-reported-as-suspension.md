# A slow refusal was reported as a suspension

- **Found by** `test_each_file_in_turn_gives_the_exact_answer_or_a_named_error`, which failed once at a load of 164 on 32 cores.
- **Symptom.** `run` on a job with a damaged file exited 75 and said "the job is suspended", instead of exiting 1. Nothing was lost.
- **Cause.** The launcher took any contact file as proof that the run had a member. A founder that reads the saved work for over half a second writes one too, without addresses.
- **Fix.** Only contacts with a lease, which a member writes, count.
- **Cost.** None.
- **Test.** `test_slow_refusal_of_a_damaged_file_is_no_suspension`.
