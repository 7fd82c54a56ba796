# `submit` printed the result of another problem

**Found by** a model that tested 5e731dd.

**Symptom.** While the Slurm jobs were pending, a local `run` solved another problem in their directory. The submitter printed that result
and exited 0.

**Cause.** Only a submitter that had found an existing job let a node compare the fingerprints.

**Fix.** A founder records its Slurm job name in `job.json`. Unless that is the submitter's, a node compares the fingerprints. The program of
a new job need not run on the submitting machine, so there any failure but the refusal is only a warning, and the result stays unchecked.

**Failed attempt.** The check after every job. It withheld the right result if the program had been rebuilt meanwhile or loaded other
libraries on the submitting machine, as a model showed.

**Cost.** One start of the program on the submitting machine, if another process has founded the job.

**Test.** `test_result_of_another_problem_in_the_directory_is_not_printed`, `test_result_of_its_own_nodes_is_printed_after_a_rebuild`.
