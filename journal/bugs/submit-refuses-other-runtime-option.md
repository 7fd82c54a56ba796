# `lifeline submit` refused to resume a job with another time limit

**Found by** a model that tested the operator's tools on dc1d2e01.

**Symptom.** "The job was submitted with another command", although Python's manual lets the options of the runtime differ.

**Cause.** The tool compared whole command lines.

**Fix.** If they differ and the job has begun, the program compares its build and problem with the job's. Removing known options from both lines would be wrong, since a problem may declare an option with such a name.

**Cost.** The program runs once on the submitter's machine. If it cannot, or no node has started yet, the command is refused as before. Queued jobs keep their options.

**Test.** `test_submission_resumes_with_another_time_limit`.
