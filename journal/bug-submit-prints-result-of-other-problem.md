# `submit` printed the result of another problem

**Found by** a model that tested 5e731dd.

**Symptom.** While the Slurm jobs were pending, a local `run` solved another problem in their directory. The submitter printed that result
and exited 0.

**Cause.** Only a submitter that had found an existing job let a node compare the fingerprints.

**Fix.** Every submitter does. The program of a new job need not run on the submitting machine, so there any failure but the refusal is only
a warning, and the result stays unchecked.

**Cost.** One start of the program on the submitting machine, which reads its input files.

**Test.** `test_result_of_another_problem_in_the_directory_is_not_printed`.
