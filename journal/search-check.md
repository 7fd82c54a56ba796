# `APP check`

**Problem.** A check that passes although no fault hit the search is worse than none.

The faults are spread over 90% of the sequential time divided by the usable cores, which is close to a lower bound of the
parallel time. The verdict does not trust that: it counts a crash only if it came after two nodes had begun tasks and before
the last task. Without one, the exit code is 2, not 0, so that a script cannot mistake it for a pass.

A seed alone would not repeat a schedule, since the measured duration varies. Both are printed.

Crashes come one at a time, each with a replacement: three at once would test the restart, not the user's search. The
checkpoint interval shrinks with the schedule. At the default of 500 ms, a crash in a 1 s run would take back all of a
node's work, and no half-done bag would be restored.

Exact equality would reject correct searches: an optimum has several witnesses, and floating-point sums depend on the order.
So `witness` is ignored and fractions get a tolerance. Integers beyond 64 bits are compared as text, because the JSON parser
rounds them.

On a loaded machine, a first crash at 30 ms killed the founder while it was the only voter, and the job restarted from the
root after all faults. The first fault is now a leave or a pause, and faults before the last restart do not count.

## Faults wait for joins

On a machine with four runnable threads for each CPU, the test of a correct search ended `INCONCLUSIVE`. Four nodes needed about 70 ms, and
up to 100 ms, to join there, against 21 ms on an idle one. The first crash is due after about 100 ms, so it could hit a founder that was still
alone, and the restart erased every fault. A fault now waits until all started nodes have joined.

## Faults of joiners

The wait removed every fault of a node that is still joining. Now the replacement of each crashed node is itself crashed or told to leave 1 to
8 ms after its start, without a wait. The other three nodes have joined by then, so the race at start-up does not return.

The wait compared the number of joins with that of starts, which never match once a joiner is killed. It now looks at the running processes. A
fault of a joiner takes back no task, so it is counted apart and cannot turn `INCONCLUSIVE` into `PASSED`.

At first, 4 of 12 trials on a loaded machine then restarted the job, against 1 of 40 before: "joined" does not mean that the replicas are
restored, and a dead joiner presumably delays that further. A fault now also waits for a view with three voters, three replicas of every shard,
and no dead or leaving member. After that, none of 48 trials restarted. In the 12 of them that I read, every fault of a joiner preceded its join.
