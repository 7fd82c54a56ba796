# `leave` exited 0 for a node that came back

**Found by** a model that tested e13a3b1.

**Symptom.** The node was paused and evicted, never got the request, and rejoined.

**Cause.** Any removal from the view counted as a leave.

**Fix.** The request names the process, which also obeys it while it is no member. The tool waits until the process has confirmed it or is
gone.

**Cost.** For a node that stays silent, `leave` exits 1 at its timeout.

**Test.** `test_leave_waits_for_an_evicted_process`.
