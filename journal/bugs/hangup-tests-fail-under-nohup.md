# The tests of SIGHUP failed under `nohup`

- **Found by.** A CI run under `nohup`.
- **Symptom.** `test_hangups_suspend_a_launcher_with_a_snapshot` timed out, and no node had begun to leave.
- **Cause.** The programs inherited the ignored SIGHUP from the test run, and respected it as documented.
- **Fix.** The test run replaces an ignored SIGHUP by an empty handler, which its children do not inherit.
- **Cost.** None.
- **Test.** That test, under `nohup`.
