# Values from a changed input file reached a snapshot

## How it showed

A model that tested 0.4.0 found it. After `input_file_changed`, the operator restored the file and restarted the job, which gave 19,482 for 1,500.

## Cause

Only publications and a watcher checked the file. A task's updates of objects take effect without a publication, and a snapshot saved them before the watcher's next check.
The same updates from a node with its own copy would have outlived that node.

## Fix

A task checks the cached attributes of the files before each update or proposal. Those can miss a write on a file server, so each member also asks the server before it
answers a snapshot's wave, and fails the snapshot after a change.

## Cost

With an `InputFile`, one `statx` for each file and update. A snapshot waits for a stalled server of an input file, as checkpoints already did.

## Test

`test_value_from_a_changed_file_reaches_no_object` and `test_snapshot_awaits_the_file_server_and_fails_after_a_write`.
