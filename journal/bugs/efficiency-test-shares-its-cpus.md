# The test of the efficiency shared its CPUs

- **Found by.** The outage tests on 2 CPUs.
- **Symptom.** `test_seeded_run_keeps_every_promise` measured 84.4% on the healthy nodes, below its limit of 85%.
- **Cause.** Two other tests ran on the same CPUs. Alone on 2 CPUs, two runs had 89.7% and 91.6%.
- **Fix.** `make test` runs its file alone. The test is unchanged.
- **Cost.** `make test` takes about a minute longer.
