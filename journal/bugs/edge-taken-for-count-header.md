# The first edge was taken for a count header

**Found by.** A model that tested e13a3b1.

**Symptom.** The edge `9 3` above three lines with the vertices 0 to 2 was dropped.

**Cause.** A first line counted as ambiguous only if its second number was also a vertex of another line.

**Fix.** It is also refused unless the greatest vertex is `vertex_count` or one less, and unless another line has a real edge. The
remaining case, such as `4 6` above the six edges of a clique, is the documented header. Read as an edge it would add only a leaf,
so the optimum is the same.

**Not chosen.** Refusing every such line would withdraw a documented format.

**Cost.** A counted list whose last two vertices are isolated is refused, with the remedy.

**Test.** `Parsers.TakeTheFirstLineForCountsOnlyIfTheyMatchTheVertices`
