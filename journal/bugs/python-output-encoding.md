# A letter outside ASCII stopped a job

Found by a model that tested release 0.4.0.

- **Symptom.** `run` raised `UnicodeEncodeError` when a task printed Å and the standard output was not UTF-8.
- **Cause.** The caller decoded the nodes' output as UTF-8, and could not encode the replacement character.
- **Fix.** It decodes with the encoding of the nodes, and escapes what its own stream cannot encode.
- **Cost.** None.
- **Test.** `test_task_may_print_a_letter_outside_ascii`
