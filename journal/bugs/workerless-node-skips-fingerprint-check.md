# A node without workers ran `combine` with other derived data

- **Found by.** A model that tested R168.
- **Symptom.** A joiner with `--workers 0` derived another limit for the `combine` of an accumulator. The job exited 0 with 674 for 1,024.
- **Cause.** R168 made every node run `make_search`, but only a worker compared the fingerprint. A joiner with workers also hosted objects until its refusal.
- **Fix.** The construction of a search itself gives the fingerprint to `SearchAgreement`. A founder that has one puts it into the first view. The answer that brings a joiner the
  problem also brings the job's fingerprint, and a joiner that differs exits without asking for admission.
- **Cost.** `JoinValues` has two more fields. Under R168, a founder without workers defines the job's fingerprint, and a node without workers can be refused.
- **Test.** `test_joiner_with_other_derived_data_is_never_admitted`.
