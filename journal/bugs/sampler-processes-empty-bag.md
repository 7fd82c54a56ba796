# The progress estimate processed an empty bag

**Found by.** A model that tested e13a3b1.

**Symptom.** `lifeline status --watch` crashed all nodes of a search whose root bag or keyed bags were empty.

**Cause.** The sampler called `process` without the check that the workers make.

**Fix.** It skips empty bags.

**Cost.** None.

**Test.** `TreeSamplerTest.ProcessesNoEmptyBag`
