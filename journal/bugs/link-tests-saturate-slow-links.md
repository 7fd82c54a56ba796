# Link tests saturate slow links, and the search stalls

- **Found by.** A model that tested 58bb214 with random faults. 62769cb has it too.
- **Symptom.** A job resumed on eight nodes, five of which sent at 50 Mbit/s. Those links stayed full, and at most a few dozen tasks committed in 20 s, against about 200,000
  in runs without the stall. Echoes were 80 to 100% of the bytes that one node received. One stall lasted 70 s, with evictions of two healthy nodes. No result was wrong.
  It was not seen on faster links.
- **Cause.** Read from the code, and not confirmed by a patch. After a slow link test, `continue_comparison` starts another in every sample, and requests tests from the neighbors.
  Each sends 512 KiB to several peers. The echoes count as traffic and delay each other, so the tests stay slow. [R171](link-tests-amplify-cpu-overload.md) covers only scarce CPU time.
- **Fix.** [A loaded link is judged by the job's own traffic](../link-speed-from-traffic.md).
- **Test.** `KnownDelays.LinkTestsDoNotSaturateSlowLinks`. In the 10 s after writes of 4 MiB, echoes took about 70% of eight simulated links of 50 Mbit/s. It now requires at most 5%.
