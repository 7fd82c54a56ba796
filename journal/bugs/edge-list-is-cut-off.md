# An edge list that was cut off was solved

Known from the manual of 4558818.

- **Symptom.** A first line `vertex_count edge_count` that counted more lines than followed was read as an edge.
- **Fix.** Such a line is refused if no other vertex exceeds its first number, and its second number exceeds the first. So is a file with fewer rows than its comment `# Nodes: N Edges: M`, as those of SNAP have.
- **What no format shows.** A cut list without counts, and a cut inside the last number, are valid files of other instances. Requiring a final line end would find the second, but refuses what many editors save.
  With at most as many edges as vertices, the counts of a cut list are also an ordinary edge.
- **Cost.** A list that starts with an edge between its two greatest vertices, the second without another edge, must repeat that line.
- **Test.** `Parsers.RejectAnEdgeListThatLacksDeclaredEdges`.
