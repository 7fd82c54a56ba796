# A finished job answers for a file that has been edited

Found by a model that tested 4558818.

- **Symptom.** 4096 for 31744, with no word that the result was a stored one.
- **Cause.** `result.json` did not have the fingerprint of the derived data.
- **Fix.** It has that fingerprint. A command with the problem runs `make_search` and compares. `run`, `node` and `submit` say when they print a stored result or error.
- **Cost.** Repeating the command of a finished job takes as long as `make_search`.
- **Test.** `test_finished_job_answers_only_for_its_derived_data`
