# Two input files of equal contents have one path (open)

## How it showed

A model that tested e21c171 found it. `get_path()` returned the path of the first argument for both fields. The contents were right.

## Cause

Every process decodes its problem, and the encoding of an `InputFile` is only its fingerprint.

## Failed attempt

If two mapped files had one fingerprint, `declare_arguments` ran on the decoded problem, and each bound field got the file of its argument. A model that
tested this found a regression: `declare_arguments` bound the elements of a vector, `validate` erased the unused ones, and the second call threw
`std::out_of_range`. With `operator[]` it would have written out of bounds. A wrong path to equal contents is the smaller harm, so the change was undone.

The argument's name in the encoding would fix it. It would change the problem's fingerprint, so that saved jobs would refuse their own arguments.

## Tests

`InputFile.KeepsItsPathBesideAFileOfEqualContents` is the expected failure. `InputFile.EqualContentsDeclareNoArgumentsOfTheValidatedProblem` covers the
regression.
