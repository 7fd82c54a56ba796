# The simple interface, and long tasks behind short ones

The goal is 1 ns per task over plain recursion. Yet a task's duration is unknown until it runs, and a worker inside a
10 s task must not hold back its other tasks or its completed work.

## Options

| Option | Verdict |
|---|---|
| Publish before every task | About 1 µs per task. |
| The same, from a credit: 1 ms at first, plus 0.5% of each task of 5 ms or more | Kept. It works for every bag and has no latency, but misses a long task that follows millions of short ones. |
| Roll the worker back, and let others repeat its last chunk | Rejected on paper. The long task runs twice, and whoever repeats it is stuck in the same way. |
| Let a monitor thread publish for the worker | Kept, for the simple interface. |

For the monitor, the worker stores the running task, its slot, the task count and a small result before each task,
and clears the slot afterwards. The monitor changes the signal and calls `membarrier`, so the worker needs no fence.

The obstacle was the result. The worker's later delta contains what the monitor saw, and `combine` has no inverse. So
the monitor publishes no delta: the held chunk carries the result, and the worker's next publication replaces that
chunk. Only after a crash is the carried result loaded. A large result cannot be copied per task, so touching it
forbids an inspection until the task ends.

## Overhead

`overhead-benchmark`, N-Queens 15, g++ 12 `-O3`, in ns per task, on a shared AMD EPYC (family 26) guest.

| Version | Recursion | Interface |
|---|---|---|
| No monitor | 8.0 to 8.6 | 7.9 to 8.1 |
| With the monitor's stores | 7.6 | 11.6 |
| One volatile load per field | 8.4 | 10.4 |
| A pointer for the index, a countdown, scalar stores, and the cold state behind one pointer | 7.7; 8.7 on a saturated host | 8.5; 10.0 |
| The same with Clang 19 | 9.0 | 9.6 |

The jump to 11.6 ns was not the stores. Copying the task made g++ merge two 4-byte loads into one of 8 bytes, which
cannot be forwarded from the two stores of the preceding `spawn`. The first fix left the compiler packing vectors and
dividing a pointer difference by 12 for each task.

On N-Queens 13 with 41 repeats, the overhead was 0.4 ns between the fastest runs and 0.9 to 1.0 ns between the
medians. Without the count store it was 0.3 to 0.5 ns, without the task copy 0.5 to 0.7, without the slot stores 0.3
to 0.5, and without all of them 0.25. Dropping the result store or aligning loops gained nothing. Each is needed.

Tasks that own a string and a vector cost 1 to 3 ns more than the 85 ns of the same recursion.

## Reflection

Boost.PFR 1.81 has no field names, and miscounts structs that contain C arrays, which tasks often do. `fields.hpp`
counts fields with `T{{}, {}, ...}`, and reads each name from `__PRETTY_FUNCTION__` of the field's address.

Bare numbers in a result struct were first going to be summed. A field such as `max_depth` would then be right in
`sequential` and silently wrong in parallel, so that is a compile error. So are a `std::vector`, which could be a
histogram or a list, and a `combine` that returns its result.
