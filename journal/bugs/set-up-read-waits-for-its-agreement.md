# Short rounds were 10% slower than in 0.4.0

Found by a model that ran `benchmarks/main_job.sh`.

- **Symptom.** The case `many_rounds` took 3.9 s instead of 3.6 s.
- **Cause.** By R223, each call of set-up code was sent only after its agreement had committed. A round that reads its record thus took one more commit.
- **Fix.** A `read` that follows no pending call is sent beside its agreement, and returns after both.
- **Cost.** The network thread copies the result of such a read, also a large one.
- **Tests.** `SetUpSteps.ReadIsSentBesideItsAgreementAndReturnsAfterBoth`, `SetUpSteps.ReadDoesNotOvertakeAnUpdateThatAwaitsItsAgreement`.
