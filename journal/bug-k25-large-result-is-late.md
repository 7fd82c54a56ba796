# A large result takes over 5 s after the last task (open)

## How it showed

Two measurements of a result of 650 MB gave 3.9 and 5.7 s, and a map of 1 GiB took 5.7 to 8.8 s on about four cores.

## Attempt

One more run of the 650 MB case, with `measure_done.py` on four nodes under a load average of 67, took 3.5 s. The map was not measured again.
The time goes to merging and rebuilding the result, so it grows with the size and falls with the cores. Only tuning could lower it, and none
would bound it for every size.

## Test

None. The miss did not recur, and a run needs over 3 GiB in one process.
