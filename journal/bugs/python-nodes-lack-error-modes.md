# The nodes lacked the caller's error modes

Found by the generator of Python scripts.

- **Symptom.** After `numpy.seterr(divide="raise")`, a task that catches `FloatingPointError` computed another result.
- **Cause.** No pickle contains that mode. The same held for warning filters and for `sys.set_int_max_str_digits`.
- **Fix.** The definition has all three, and the nodes apply them. Those that raise are part of the job's identity. State inside native libraries remains open; [the journal](../python-every-task.md#state-inside-native-libraries-open) says why.
- **Cost.** None that was measured.
- **Test.** `test_tasks_raise_what_the_settings_of_the_caller_make_them`, `test_job_with_other_error_modes_is_refused`
