# An accepted build resumes with other derived data

It was in the list of known issues of 8e0a7484.

- **Symptom.** A weight in a file changed between two runs, and the result mixed both.
- **Cause.** A founder compared its search with the snapshot's only under the same build.
- **Fix.** The upper half of the fingerprint now omits function pointers and the mathematical library, and every build compares it. `lifeline restart --accept-derived-data` waives the comparison for the existing snapshots. See [the decision](../state-outside-the-problem.md).
- **Cost.** A fix that changes the derived data or their types needs that option. Formats 1 to 4 cannot be compared. The samples of the unreleased format 5 were recorded again.
- **Test.** `test_accepted_build_resumes_only_with_equal_or_accepted_derived_data`
