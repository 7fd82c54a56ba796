# Two input files of equal contents had one path

## How it showed

A model that tested e21c171 found it. `get_path()` returned the path of the first argument for both fields. The contents were right.

## Cause

Every process decodes its problem, and the encoding of an `InputFile` is only its fingerprint.

## Failed attempt

If two mapped files had one fingerprint, `declare_arguments` ran on the decoded problem, and each bound field got the file of its argument. A model that
tested this found a regression: `declare_arguments` bound the elements of a vector, `validate` erased the unused ones, and the second call threw
`std::out_of_range`. With `operator[]` it would have written out of bounds. A wrong path to equal contents is the smaller harm, so the change was undone.

## Fix

The argument's name in every encoding would change the fingerprint of every saved problem with a file. So only a file whose contents equal those of an earlier
argument encodes its name. If a job's recorded problem equals the parsed one without those names, the node takes the recorded one. Such a job keeps the shared path
with which its saved tasks ran.

## Tests

`InputFile.KeepsItsPathBesideAFileOfEqualContents` and `test_files_of_equal_contents_keep_their_paths` cover the paths, and
`test_job_of_release_0_3_with_equal_files_resumes` the saved jobs. `InputFile.EqualContentsDeclareNoArgumentsOfTheValidatedProblem` covers the
regression.
