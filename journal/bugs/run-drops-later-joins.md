# `run` dropped the later joins of its schedule

## How it showed

A model that tested e21c171 found it. One leaver missed its leave timeout and exited 1. Two seconds later the schedule crashed all nodes. `run` printed
"no node remains" and exited 1, although a `join` was pending.

## Cause

The launcher ends the schedule when no node remains and further ones would fail in the same way. It decided that by `have_nodes_succeeded`, which any
failed exit or unscheduled death cleared for good. With `--hosts`, `has_node_error_` was permanent in the same way.

## Fix

Both modes decide by the exits that left the launcher without a node. Only an error exit counts, and not that of a node which the launcher has told to leave.

## Cost

With an endless `join ... every=`, nodes that are killed from outside are replaced without end. Each death is printed.

## Tests

In `test_cli.py`: `test_launcher_awaits_a_later_join_after_a_failed_leave_and_a_crash_of_all_nodes` and
`test_launcher_runs_a_later_join_after_its_last_node_has_missed_the_leave_timeout`. `test_launcher_does_not_wait_for_a_later_join_if_its_nodes_cannot_join`
covers the case that must still end the schedule.
