# A monitor hung at its second read of an object with a chosen home

## How it showed

A model that tested e13a3b1 found it. `lifeline client --monitor` read such an object once, and then gave no reply for that name, not even
`unreachable`.

## Cause

A monitor used a `read` in place of `bind`. The redirection changed the key of that read, so the calls that waited for it were never
released, and the client counted as idle.

## Fix

A monitor sends `bind` as a read-only operation, so it takes the path of any client. Calls that wait for a binding count as pending.

## Cost

None.

## Test

`ChosenHomes.MonitorReadsAnyNumberOfTimes`.
