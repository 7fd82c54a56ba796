# A long `make_search` increased the start timeout

- **Found by.** A model that tested R168.
- **Symptom.** The only member was paused while a joiner ran a `make_search` of 27 s. The joiner then idled for 22 s before it founded a run.
- **Cause.** The joiner deferred its claim and observed the run again. Each verdict on that one run doubled the timeout.
- **Fix.** A verdict during `make_search` does not count as a failed start.
- **Cost.** The last observation can still end up to one timeout after `make_search`.
- **Test.** `test_make_search_does_not_increase_the_start_timeout_of_a_silent_founder`
