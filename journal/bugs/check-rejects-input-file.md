# `check` failed every problem with an `InputFile`

- **Found by.** A model that wrote programs from the manual.
- **Symptom.** It exited 1 with "no input file with fingerprint ... is mapped".
- **Cause.** The rollback passes are new processes, and the encoded problem has no path.
- **Fix.** The request of a pass lists the mapped files.
- **Cost.** Each pass reads them once.
- **Test.** `test_check_maps_the_file_in_its_rollback_passes`
