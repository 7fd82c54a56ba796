# A large result takes over 5 s after the last task (open)

## How it showed

Two measurements of a result of 650 MB gave 3.9 and 5.7 s, and a map of 1 GiB took 5.7 to 8.8 s on about four cores.

## Attempt

One more run of the 650 MB case, with `measure_done.py` on four nodes under a load average of 67, took 3.5 s. The map was not measured again.
The time goes to merging and rebuilding the result, so it grows with the size and falls with the cores. Only tuning could lower it, and none
would bound it for every size.

## Test

`test_large_map_is_reported_within_5_s_on_a_loaded_cpu`, an expected failure. The full size needs over 3 GiB in one process, so it has 2,000,000 string keys, on a CPU
that three nodes share with two busy processes. Two runs took 9.1 and 9.9 s.
