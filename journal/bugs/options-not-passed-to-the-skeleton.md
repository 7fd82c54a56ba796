# Options that did not reach the skeleton were ignored

Found by a model in [the trial as a new user](../new-user-trial.md).

- **Symptom.** `--best 5` had no effect if `make_search` returned `BranchAndBound(space)`, unless the field was named `options` and belonged to the space.
- **Cause.** The check was a look-up of that name.
- **Fix.** If a skeleton was constructed without options, the runtime calls `declare_arguments` on a copy of the problem, and refuses the job if the declared options differ from their defaults.
- **Cost.** None for a skeleton with options.
- **Test.** `Options.OptionThatTheSkeletonDoesNotReceiveIsRefused`.
