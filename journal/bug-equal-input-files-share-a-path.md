# Two input files of equal contents had one path

## How it showed

A model that tested e21c171 found it. `get_path()` returned the path of the first argument for both fields. The contents were right.

## Cause

Every process decodes its problem, and the encoding of an `InputFile` is only its fingerprint.

## Fix

If two mapped files have one fingerprint, `declare_arguments` runs on the decoded problem, and each bound field gets the file of its argument. If that changes
the problem's encoding, as when `declare_arguments` assigns defaults, the problem is decoded again and used as before.

The argument's name in the encoding would also cover that case and serialized copies. It would change the problem's fingerprint, so that saved jobs
would refuse their own arguments.

## Cost

Two more encodings of the problem in each process, only with such files.

## Tests

`InputFile.KeepsItsPathBesideAFileOfEqualContents` and `InputFile.EqualContentsResetNoFieldThatDeclareArgumentsAssigns`.
