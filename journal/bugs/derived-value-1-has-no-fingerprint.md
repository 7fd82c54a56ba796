# A search whose only value was 1 was not compared

- **Found by.** A model that tested the comparison of derived data.
- **Symptom.** The search was `{int weight}`, with 1 on the founder and 2 on a joiner. The joiner was admitted, and the job exited 0 with 1,440 for 1,024.
- **Cause.** `add_word()` maps any sequence of ones to 0, which stands for a search without derived data.
- **Fix.** `finish_hash()` returns 1 instead of 0 if a word was added. All other fingerprints are unchanged. Earlier snapshots of such a job hold no fingerprint, so they resume.
- **Cost.** None.
- **Test.** `test_search_whose_only_value_is_1_is_compared`.
