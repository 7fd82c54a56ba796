# A wait for a CPU hid a slow link

- **Found by.** A model that tested [R171](link-tests-amplify-cpu-overload.md).
- **Symptom.** A node that shared its CPU with five busy processes stayed behind a link of 12 Mbit/s, and halved the job's rate.
- **Cause.** Each sample with a wait postponed the link tests again, without a bound.
- **Fix.** One overload postpones them by at most 45 samples, which outlasts the default notice.
- **Cost.** Link tests can again amplify an overload that lasts longer.
- **Test.** The second half of `SlowNode.R171NodesThatWaitForACpuStartNoLinkTest`
