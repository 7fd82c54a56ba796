# A view took two hops through saturated links

**Found by.** A model, when a change of timing made one seed of the scenario below fail. It failed in 6 of 40 seeds before that change, and in 11 after it.

**Symptom.** During a handover on links of 1 MB/s, a staying non-voter lacked a view for over 0.5 s.

**Cause.** The coordinator pushed a view to the voters and the tree's root. Each further hop waits behind the pieces that the kernel has queued, also on the control lane.

**Fix.** R53: during a large copy, the coordinator pushes each view to all of up to 32 members. All 40 seeds pass.

**Cost.** Up to 25 more messages for each such view.

**Test.** `LastCopy.R53ViewsOfALeavingCoordinatorOvertakeItsCopies`
