# An upgraded job visited states with `Counter` keys twice

Found by a model that tested dc1d2e01.

- **Symptom.** 674 for 625, after 0.4.0 had saved the job.
- **Cause.** Keys now omit the zeros of a `Counter`, and the saved keys have them.
- **Fix.** A job of definition format 1 keeps the zeros, in its nodes and its clients. The other conversions were compared with 0.4.0, and give equal keys.
- **Cost.** Such a job still takes `Counter(a=0)` and `Counter()` for two keys, as 0.4.0 did.
- **Test.** `test_values_that_are_now_encoded_otherwise_match_the_saved_ones`
