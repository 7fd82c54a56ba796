# A pause of all nodes made stragglers

**Found by.** A model that tested e13a3b1.

**Symptom.** After a pause of 60 s of six overloaded nodes, three or four left as slow.

**Cause.** The pause was one sample, weighted by its duration. The neighbors' figures began after it.

**Fix.** A sample of the CPU share counts for at most half of the comparison period.

**Cost.** None measured.

**Test.** `test_pause_of_a_uniformly_slow_cluster_makes_no_straggler`
