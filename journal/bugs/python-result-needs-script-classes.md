# Other processes lacked the job's classes

## How it showed

A model that tested 4558818 found it. A later process could not read a witness, or got its fields swapped. A notebook read an old result with a redefined enum. A later client stored copies of the script's classes, and a spawned child made other keys.

## Cause

Classes were found by name in one table for each process.

## Fix

The header lists the fields, members and files of the job's definitions. A reader or a client uses a class of its own only if that matches, under any module name. Otherwise a reader gets a generated class, and a client's argument is refused.

## Cost

One more Python call for each operation on a shared object that converts a value.

## Test

tests/python/test_job_definitions.py
