# A test of `wait` and `status --watch` raced the end of its job

- **Found by.** A CI run under ASan, at a load average of 66 on 32 cores.
- **Symptom.** `test_wait_and_watch_outlive_their_seed` found no members after its second leave.
- **Cause.** Its job ended after 6 s. Starting the tools took nearly all of that, while each leave took 20 ms.
- **Fix.** The job ends only when the test releases its final task. The assertions are unchanged.
- **Cost.** None.
- **Test.** That test.
