# A busy voter made a straggler of the second node

**Found by** CI on 8e0a7484, in `test_network_thread_never_pauses_for_long[large_table]`, at a load average of 61.

**Symptom.** One of two nodes on loopback left for a minute, "because its link to the only other node carried 4.5 Mbit/s, and its workers mostly waited".

**Cause.** A link counts as saturated if an empty echo takes 50 ms, apart from the sender's own CPU time. The time that the peer needs to read the echo was not subtracted.
Among three or more nodes the neighbors' link tests correct that. The rule for two nodes had no such evidence: one late echo, 2 s of steady traffic and workers that waited for table calls sufficed.
The rule for larger jobs also ran in a job of two, where it compared the only link with itself.

**Fix.** Before the verdict, the second node sends an empty echo and three large ones, each with the bytes of 200 ms at the measured rate. A slow link spreads the replies out, whereas a busy peer delays them together.
One gap below 50 ms refutes the verdict. A job of two nodes uses no other rule for its link.

| Other option, by reasoning | Why not |
|---|---|
| Subtract the CPU demand that the peer reports | It is a sum over the whole sample. On a loaded host the waits for a CPU would hide a slow link. |
| Time one large echo | It includes the peer's delay, like the empty one. |
| The kernel's round trip | Delayed acknowledgements add up to 40 ms, and the simulator has no model of it. |

**Cost.** A slow link is found about 1 s later. `test_joiner_behind_a_slow_link_leaves[1]` took 10 to 14 s in eight runs at a load average of 45.

**Test.** `SlowNode.LateEchoesOfABusyVoterMakeNoStragglerOfAnIdleSecondNode` failed in all three seeds without the fix.
